#include "txn/feed/lane_appender.h"

#include <bit>
#include <numeric>

#include "base/probe.h"
#include "txn/conflict_error.h"
#include "txn/runner.h"

namespace quorate {
namespace {

constexpr std::uint32_t kMinLaneCount = 8;
constexpr std::size_t kEntryOverhead = Page::kEntryOverhead + 2;
// A leaf with less free space takes no further entry. A header always fits into this.
constexpr std::size_t kMinFreeBytes = 128;
constexpr std::size_t kMaxValueBytes = kMaxEntryBytes - kEntryOverhead;

// G1: every snapshot that has a record of a lane must count that lane.
Result<void> register_lane(TransactionServices& services, std::uint32_t lane_index) {
  if (lane_index < services.feed.registered_lane_count) return {};
  PROBE("feed.registered_lanes");
  const std::string key = make_number_key(services.writer.get_slot(), 1);
  std::uint32_t lane_count = 0;
  const Result<void> result =
      Runner(services).run_prerequisite([&](PageTransaction& transaction) -> Result<void> {
        const auto stored = TRY(transaction.get(kLaneCountTree, key, ReadMode::kSnapshot));
        lane_count = stored ? TRY(decode<std::uint32_t>(*stored)) : 0;
        if (lane_index < lane_count) return {};
        lane_count = std::max(kMinLaneCount, std::bit_ceil(lane_index + 1));
        return transaction.put(kLaneCountTree, key, encode(lane_count));
      });
  if (!result) {
    return make_error(ErrorCode::kUnavailable, "could not extend the change feed: {}",
                      result.error()->message);
  }
  services.feed.registered_lane_count = lane_count;
  return {};
}

// Appends entries to the newest committed version of a lane, whatever the transaction's snapshot.
class LaneAppender {
 public:
  LaneAppender(PageTransaction& transaction, PageId root)
      : transaction_(transaction), root_id_(root) {}

  Result<LanePosition> append_record(std::string header, std::string_view bytes) {
    root_ = TRY(transaction_.read_newest_page(root_id_));
    tail_ = root_;
    if (root_.image->get_entry_count() > 0) {
      tail_ = TRY(transaction_.read_newest_page(TRY(decode<PageId>(root_.image->get_value(0)))));
    }
    // Only a commit that shares the lane can have extended it between the two reads.
    if (tail_.image->get_right_sibling() != PageId::kNone || !tail_.image->is_leaf())
      return make_conflict_error("a concurrent commit on the same lane of the change feed");
    const PageId old_tail = tail_.id;
    free_bytes_ = old_tail == root_id_ ? 0 : tail_.image->get_free_bytes();

    const std::size_t first_size = std::min(bytes.size(), reserve_entry() - header.size());
    const LanePosition position = append_entry(header.append(bytes.substr(0, first_size)), true);
    for (bytes.remove_prefix(first_size); !bytes.empty();) {
      const std::string_view part = bytes.substr(0, reserve_entry());
      append_entry(part, /*starts_record=*/false);
      bytes.remove_prefix(part.size());
    }
    if (tail_.id != old_tail) {
      PageEditor root = transaction_.edit_untracked_page(root_id_, root_);
      if (root.get_page().get_entry_count() > 0) root.apply(EraseEntry());
      root.apply(InsertEntry{.value = encode(tail_.id)});
    }
    return position;
  }

 private:
  // Returns the maximum size of the next value.
  std::size_t reserve_entry() {
    if (free_bytes_ < kMinFreeBytes) {
      PageHandle leaf = transaction_.allocate_untracked_page();
      PageEditor editor = transaction_.edit_untracked_page(root_id_, tail_);
      editor.apply(TruncatePage{
          .entry_count = static_cast<std::uint16_t>(editor.get_page().get_entry_count()),
          .right_sibling = leaf.id});
      tail_ = std::move(leaf);
      transaction_.edit_untracked_page(root_id_, tail_).apply(FormatPage());
      free_bytes_ = Page::kCapacity;
    }
    return std::min(free_bytes_ - kEntryOverhead, kMaxValueBytes);
  }

  LanePosition append_entry(std::string_view value, bool starts_record) {
    PageEditor editor = transaction_.edit_untracked_page(root_id_, tail_);
    const auto index = static_cast<std::uint16_t>(editor.get_page().get_entry_count());
    editor.apply(InsertEntry{index, make_lane_entry_key(index, starts_record), value});
    free_bytes_ = editor.get_page().get_free_bytes();
    return {tail_.id, index};
  }

  PageTransaction& transaction_;
  PageId root_id_;
  PageHandle root_;
  PageHandle tail_;
  std::size_t free_bytes_ = 0;
};

}  // namespace

Result<std::shared_ptr<const FeedState::LaneLease>> append_change_record(
    TransactionServices& services, PageTransaction& transaction, const ChangeRecord& record) {
  auto lease = std::make_shared<FeedState::LaneLease>(services.feed);
  TRY(register_lane(services, lease->get_lane_index()));
  std::string header(kOrderKeyBytes, '\0');
  encode_to(header,
            RecordHeader{record.commit_time, record.tree, record.tree_bytes, record.bytes.size()});
  LaneAppender appender(transaction,
                        get_lane_root(services.writer.get_slot(), lease->get_lane_index()));
  lease->record_position = TRY(appender.append_record(std::move(header), record.bytes));
  return lease;
}

bool may_follow_speculation(const TransactionServices& services, const WriteSet& write_set) {
  return services.writer.get_pipeline().has_speculations() &&
         std::ranges::any_of(write_set.predecessors, &Predecessor::is_voting);
}

void assign_order_key(TransactionServices& services, const FeedState::LaneLease& lease,
                      WriteSet& write_set) {
  const auto& indexes = services.writer.get_applier().get_snapshot().indexes;
  const std::string key =
      make_number_key(std::reduce(indexes.begin(), indexes.end()), kOrderKeyFieldBytes) +
      make_number_key(++services.feed.submission_count, kOrderKeyFieldBytes);
  const auto [page, index] = lease.record_position;
  PageAccess& access = *std::ranges::lower_bound(write_set.pages, page, {}, &PageAccess::page);
  PageEditor(make_exclusive(access.image), access.redo)
      .apply(PatchValue{.index = index, .bytes = key});
}

}  // namespace quorate
