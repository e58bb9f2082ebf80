#include "txn/rows/plain_reads.h"

#include "base/probe.h"

namespace quorate {
namespace {

// Beyond this, waiting for the sync points costs less than the votes.
constexpr std::size_t kMaxValidatedLeafCount = 8;

}  // namespace

void PlainReads::add_statement(std::shared_ptr<PageTransaction> pages, std::uint64_t fingerprint,
                               bool has_own_commits) {
  SyncPointRef point = services_.sync_points.request_point();
  // An open cursor prevents remove_statements. A later point is a stricter check.
  if (statements_.size() > 2 * services_.limits.max_unconfirmed_statement_count &&
      statements_.back().pages == pages) {
    statements_.back().point = std::move(point);
    statements_.back().has_own_commits = false;
    return;
  }
  statements_.push_back(
      {reads_.get_next_number(), fingerprint, has_own_commits, std::move(pages), std::move(point)});
}

std::span<const KeyRead> PlainReads::get_reads(std::size_t index, std::uint64_t first_number) {
  const auto get_reads_from = [&](std::size_t statement_index) {
    return reads_.get_reads_from(
        statement_index == statements_.size()
            ? reads_.get_next_number()
            : std::max(first_number, statements_[statement_index].first_read_number));
  };
  const std::span<const KeyRead> reads = get_reads_from(index);
  return reads.first(reads.size() - get_reads_from(index + 1).size());
}

Result<bool> PlainReads::is_stale(std::size_t index, std::uint64_t first_number) {
  const std::span<const KeyRead> reads = get_reads(index, first_number);
  if (std::ranges::none_of(reads, &KeyRead::is_plain)) return false;
  const Statement& statement = statements_[index];
  PageTransaction& pages = *statement.pages;
  Writer& writer = services_.writer;
  TRY(fiber_.wait_for_round(statement.point->round));
  // A snapshot includes every commit that its own writer has acknowledged.
  Snapshot required_commits = statement.point->get_snapshot();
  if (statement.has_own_commits && !pages.has_writer_recovered()) {
    required_commits[writer.get_slot()] = 0;
  }
  if (pages.get_view().get_snapshot().includes(required_commits)) return false;

  ReadView later_view(pages.get_view(), *statement.point);
  for (const KeyRead& read : reads) {
    if (!read.is_plain) continue;
    TRY(pages.check_for_interrupt());
    // The leaves of a dropped tree do not show later writes, and may have been freed.
    const bool is_tree_changed =
        statement.point->get_schema_version() != pages.get_schema_version() &&
        writer.get_reader().has_tree_changed_since(read.tree, pages.get_schema_version());
    if (is_tree_changed || (!read.has_same_leaves(later_view) &&
                            TRY(read.find_changed_key(pages.get_view(), later_view, pages)))) {
      PROBE("txn.stale_plain_read");
      services_.sync_policy.record_stale_query(statement.fingerprint);
      return true;
    }
  }
  return false;
}

Result<bool> PlainReads::has_stale_read(std::uint64_t first_number) {
  if (statements_.empty() || has_removed_stale_statement_) return has_removed_stale_statement_;
  for (std::size_t index = 0; index < statements_.size(); ++index) {
    if (TRY(is_stale(index, first_number))) return true;
  }
  return false;
}

Result<bool> PlainReads::remove_statements(Wait wait) {
  if (statements_.empty()) return has_removed_stale_statement_;
  // Every stale statement is recorded, so that one retry suffices.
  while (!statements_.empty() && (wait == Wait::kYes || services_.sync_points.is_complete(
                                                            statements_.front().point->round))) {
    has_removed_stale_statement_ |= TRY(is_stale(0, 0));
    statements_.erase(statements_.begin());
  }
  return has_removed_stale_statement_;
}

Result<bool> PlainReads::try_validate_in(PageTransaction& target) {
  if (statements_.empty()) return true;
  return try_validate_from(statements_.front().first_read_number, target);
}

Result<bool> PlainReads::try_validate_from(std::uint64_t first_number, PageTransaction& target) {
  const std::span<const KeyRead> reads = reads_.get_reads_from(first_number);
  std::size_t leaf_count = 0;
  for (const KeyRead& read : reads) {
    if (!read.is_plain) continue;
    leaf_count += read.leaves.size();
    if (leaf_count > kMaxValidatedLeafCount || !read.has_same_leaves(target.get_view()))
      return false;
  }
  for (const KeyRead& read : reads) {
    if (read.is_plain) TRY(read.validate_in(target));
  }
  return true;
}

}  // namespace quorate
