#include "txn/locks/redo_history.h"

namespace quorate {
namespace {

// A larger entry is not retained.
constexpr std::size_t kChunkBytes = std::size_t{1} << 20U;
constexpr std::size_t kMaxChunkCount = 16;

}  // namespace

std::vector<PageChange> list_page_changes(const AttemptRecords& attempt) {
  std::vector<PageChange> changes;
  changes.reserve(attempt.records.size());
  for (const Record& record : attempt.records) {
    changes.push_back({record.page, record.base_version, record.redo});
  }
  return changes;
}

void RedoHistory::add_entry(std::string_view encoded_attempts) {
  if (encoded_attempts.size() > kChunkBytes) return;
  if (chunks_.empty() ||
      chunks_.front().encoded_attempts.size() + encoded_attempts.size() > kChunkBytes) {
    std::string& buffer = chunks_.emplace_front().encoded_attempts;
    if (chunks_.size() > kMaxChunkCount) {
      buffer.swap(chunks_.back().encoded_attempts);
      buffer.clear();
      chunks_.pop_back();
    }
    buffer.reserve(kChunkBytes);
  }
  chunks_.front().encoded_attempts += encoded_attempts;
}

void RedoHistory::Chunk::index_new_attempts() {
  AttemptRecords attempt;
  for (Decoder decoder(std::string_view(encoded_attempts).substr(indexed_bytes));
       !decoder.is_at_end();) {
    CHECK(decoder.read(attempt));
    for (const Record& record : attempt.records) {
      offsets[{record.page, record.base_version}] = indexed_bytes;
    }
    indexed_bytes = encoded_attempts.size() - decoder.get_remainder().size();
  }
}

std::vector<PageChange> RedoHistory::find_changes(PageId page, PageVersion version) {
  const CommittedPage* const committed = writer_.get_reader().find_version(page);
  for (const UndecidedAccess& undecided :
       writer_.get_pipeline().get_undecided().find_accesses(page)) {
    // An undecided attempt on a replaced version has lost.
    if (committed != nullptr && committed->version > version) break;
    if (!undecided.is_write || undecided.page->base_version != version) continue;
    std::vector<PageChange> changes;
    for (const PageAccess& access : undecided.attempt->pages) {
      if (access.kind == RecordKind::kWrite) {
        changes.push_back({access.page, access.base_version, access.redo});
      }
    }
    return changes;
  }
  for (Chunk& chunk : chunks_) {
    chunk.index_new_attempts();
    const auto offset = chunk.offsets.find({page, version});
    if (offset == chunk.offsets.end()) continue;
    AttemptRecords attempt;
    CHECK(Decoder(std::string_view(chunk.encoded_attempts).substr(offset->second)).read(attempt));
    return list_page_changes(attempt);
  }
  return {};
}

bool RedoHistory::matches_all_redo(PageId page, PageVersion base_version, PageVersion end_version,
                                   absl::FunctionRef<bool(std::string_view)> predicate) {
  if (end_version < base_version || end_version - base_version > kMaxTracedVersionCount)
    return false;
  for (PageVersion version = base_version; version < end_version; ++version) {
    const std::vector<PageChange> changes = find_changes(page, version);
    const auto change = std::ranges::find(changes, page, &PageChange::page);
    if (change == changes.end() || change->redo.empty() || !predicate(change->redo)) return false;
  }
  return true;
}

}  // namespace quorate
