#include "storage/page_history.h"

#include <algorithm>
#include <vector>

#include "base/codec.h"
#include "page/redo.h"

namespace quorate {
namespace {

// About as many small updates as have the size of an image.
constexpr PageVersion kVersionsPerImage = 256;

using Revisions = std::span<const PageRevision>;

// Returns one revision per version, in ascending order, preferring images.
Result<std::vector<PageRevision>> decode_revisions(std::span<const std::string_view> histories) {
  std::vector<PageRevision> revisions;
  for (const std::string_view history : histories) {
    if (!for_each_revision(history, [&](const PageRevision& next) { revisions.push_back(next); })) {
      return make_error(ErrorCode::kDataCorrupted, "invalid page revision");
    }
  }
  // A long history is mostly the output of an earlier compaction, which is sorted.
  const auto get_order = [](const PageRevision& revision) {
    return std::pair(revision.version, !revision.is_image);
  };
  const auto unsorted = std::ranges::is_sorted_until(revisions, {}, get_order);
  if (unsorted != revisions.end()) {
    std::ranges::sort(unsorted, revisions.end(), {}, get_order);
    std::vector<PageRevision> merged(revisions.size());
    std::ranges::merge(revisions.begin(), unsorted, unsorted, revisions.end(), merged.begin(), {},
                       get_order, get_order);
    revisions = std::move(merged);
  }
  revisions.erase(std::ranges::unique(revisions, {}, &PageRevision::version).begin(),
                  revisions.end());
  return revisions;
}

// The indexes of the revisions that build the latest version in a snapshot from nothing.
struct Chain {
  std::size_t begin = 0;
  std::size_t end = 0;
  PageVersion version = 0;
};

Chain find_chain(Revisions revisions, const Snapshot& snapshot) {
  Chain chain;
  for (std::size_t index = 0; index < revisions.size(); ++index) {
    const PageRevision& revision = revisions[index];
    if (!snapshot.includes(revision.origin)) continue;
    if (revision.is_image) {
      chain = {.begin = index, .end = index + 1, .version = revision.version};
    } else if (revision.version == chain.version + 1) {
      chain = {.begin = chain.begin, .end = index + 1, .version = revision.version};
    }
  }
  return chain;
}

Result<MaterializedPage> build_page(Revisions revisions, Chain chain) {
  MaterializedPage result{.version = chain.version};
  if (chain.end > 0) result.origin = revisions[chain.end - 1].origin;
  if (chain.end == chain.begin + 1) {
    result.image = revisions[chain.begin].redo;
    return result;
  }
  Page page;
  for (const PageRevision& revision : revisions.subspan(chain.begin, chain.end - chain.begin)) {
    TRY(apply_redo(page, revision.redo));
  }
  result.image = encode_page_image(page);
  return result;
}

Result<std::string> try_compact(std::span<const std::string_view> histories,
                                const Snapshot& horizon) {
  const std::vector<PageRevision> revisions = TRY(decode_revisions(histories));
  const Chain chain = find_chain(revisions, horizon);
  std::string history;
  if (chain.end > 0) {
    const MaterializedPage page = TRY(build_page(revisions, chain));
    encode_to(
        history,
        PageRevision{
            .version = page.version, .origin = page.origin, .is_image = true, .redo = page.image});
  }
  for (const PageRevision& revision : Revisions(revisions).subspan(chain.end)) {
    encode_to(history, revision);
  }
  return history;
}

// Returns the histories after the last that does not decode, if they need no earlier version.
std::span<const std::string_view> find_replacement(std::span<const std::string_view> histories) {
  bool has_base = false;
  for (std::size_t count = 0; count < histories.size(); ++count) {
    const bool is_replaced = has_base;
    if (!for_each_revision(histories[histories.size() - 1 - count], [&](const PageRevision& next) {
          has_base = has_base || next.is_image || next.version == 1;
        })) {
      return histories.last(is_replaced ? count : 0);
    }
  }
  return {};
}

}  // namespace

Result<MaterializedPage> materialize_page(std::string_view history, const Snapshot& snapshot) {
  const std::vector<PageRevision> revisions = TRY(decode_revisions({&history, 1}));
  const Chain chain = find_chain(revisions, snapshot);
  // A later image may have replaced the snapshot's version, unless the chain's successor is still
  // here. Any other gap is a revision from a log that is applied beyond the snapshot only in part.
  const Revisions later = Revisions(revisions).subspan(chain.end);
  if (std::ranges::any_of(later, &PageRevision::is_image) &&
      later.front().version != chain.version + 1) {
    return make_error(ErrorCode::kSnapshotTooOld, "version {} has been collected",
                      chain.version + 1);
  }
  return build_page(revisions, chain);
}

std::string compact_histories(std::span<const std::string_view> histories,
                              const Snapshot& horizon) {
  Result<std::string> history = try_compact(histories, horizon);
  if (history) return std::move(*history);
  if (const auto replacement = find_replacement(histories); !replacement.empty()) {
    histories = replacement;
  }
  std::string concatenation;
  for (const std::string_view part : histories) {
    concatenation += part;
  }
  return concatenation;
}

bool needs_new_image(std::string_view revisions) {
  bool is_due = false;
  for_each_revision(revisions, [&](const PageRevision& revision) {
    is_due = is_due || revision.version % kVersionsPerImage == 0;
  });
  return is_due;
}

bool has_changed_since(std::string_view history, const Snapshot& snapshot) {
  bool has_changed = false;
  const bool is_valid = for_each_revision(history, [&](const PageRevision& revision) {
    has_changed = has_changed || !snapshot.includes(revision.origin);
  });
  return has_changed || !is_valid;
}

}  // namespace quorate
