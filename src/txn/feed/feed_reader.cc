#include "txn/feed/feed_reader.h"

#include <algorithm>
#include <array>

#include "txn/feed/feed_batches.h"
#include "txn/pages/read_view.h"
#include "txn/transaction_internals.h"

namespace quorate {
namespace {

constexpr std::size_t kPrefetchedPageCount = 256;

struct OrderedRecord {
  std::array<unsigned char, kOrderKeyBytes> order_key{};
  // Orders the records of different writers whose keys are equal.
  LanePosition position;
  RecordHeader header;
};

// Returns the first batch that ends after lsn as one chunk, or an empty one.
Result<BatchChunk> read_batch(Transaction& snapshot, Lsn lsn) {
  const auto cursor = snapshot.scan(kFeedBatchTree, {.begin = make_batch_key(lsn + 1, 0)},
                                    ScanDirection::kForward, ReadMode::kUntracked);
  BatchChunk batch;
  while (TRY(cursor->advance())) {
    const BatchChunk chunk = TRY(decode<BatchChunk>(cursor->get_value()));
    if (chunk.begin_lsn > lsn) break;
    batch.begin_lsn = chunk.begin_lsn;
    batch.first_record_number = chunk.first_record_number;
    batch.ranges.insert(batch.ranges.end(), chunk.ranges.begin(), chunk.ranges.end());
  }
  return batch;
}

Result<std::vector<OrderedRecord>> sort_records(Transaction& snapshot, const BatchChunk& batch) {
  std::vector<PageId> pages;
  pages.reserve(batch.ranges.size());
  for (const LaneRange& range : batch.ranges) {
    pages.push_back(range.page);
  }
  std::vector<OrderedRecord> records;
  for (std::size_t range_index = 0; range_index < pages.size(); ++range_index) {
    TRY(prefetch_lane_pages(snapshot, pages, range_index));
    const LaneRange& range = batch.ranges[range_index];
    const PageRef leaf = TRY(read_lane_page(snapshot, range.page));
    if (range.end_index > leaf->get_entry_count()) {
      return make_error(ErrorCode::kDataCorrupted, "page {:x} of the change feed lacks entry {}",
                        static_cast<std::uint64_t>(range.page), range.end_index - 1);
    }
    for (std::uint16_t index = range.begin_index; index < range.end_index; ++index) {
      if (!is_record_start(leaf->get_key(index))) continue;
      std::string_view value = leaf->get_value(index);
      OrderedRecord& record = records.emplace_back();
      std::ranges::copy(value.substr(0, kOrderKeyBytes), record.order_key.begin());
      record.position = {range.page, index};
      record.header = TRY(take_record_header(value));
    }
  }
  std::ranges::sort(records, {}, [](const OrderedRecord& record) {
    return std::tie(record.order_key, record.position);
  });
  return records;
}

Failure make_truncated_record_error(const FeedRecord& record) {
  return make_error(ErrorCode::kDataCorrupted, "the change record at LSN {} is incomplete",
                    record.begin_lsn);
}

}  // namespace

Result<Lsn> read_feed_batch(Transaction& snapshot, Lsn lsn,
                            absl::FunctionRef<Result<bool>(const FeedRecord&)> visit) {
  const FeedHeader header = TRY(read_feed_header(snapshot));
  if (lsn < header.begin_lsn) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "the change feed has discarded {} bytes after the requested position",
                      header.begin_lsn - lsn);
  }
  if (lsn >= header.end_lsn) return lsn;
  const BatchChunk batch = TRY(read_batch(snapshot, lsn));
  FeedRecord record{.end_lsn = batch.begin_lsn};
  std::uint64_t number = batch.first_record_number;
  for (const OrderedRecord& ordered : TRY(sort_records(snapshot, batch))) {
    record = {record.end_lsn, record.end_lsn + ordered.header.get_lsn_count(), number++,
              ordered.header, ordered.position};
    if (record.end_lsn > lsn && !TRY(visit(record))) break;
  }
  if (record.end_lsn > lsn) return record.end_lsn;
  return make_error(ErrorCode::kDataCorrupted, "no batch of the change feed has LSN {}", lsn);
}

Result<void> read_record_bytes(Transaction& snapshot, const FeedRecord& record,
                               absl::FunctionRef<Result<void>(std::string_view)> visit) {
  if (record.header.tree != PageId::kNone) {
    std::uint64_t byte_count = 0;
    const auto cursor =
        snapshot.scan(record.header.tree, {}, ScanDirection::kForward, ReadMode::kUntracked);
    while (TRY(cursor->advance())) {
      byte_count += cursor->get_value().size();
      TRY(visit(cursor->get_value()));
    }
    if (byte_count != record.header.tree_bytes) return make_truncated_record_error(record);
  }
  PageRef leaf = TRY(read_lane_page(snapshot, record.position.page));
  std::size_t index = record.position.index;
  std::string_view part = leaf->get_value(index);
  TRY(take_record_header(part));
  for (std::uint64_t byte_count = part.size();; byte_count += part.size()) {
    TRY(visit(part));
    if (byte_count >= record.header.inline_bytes) return {};
    if (++index == leaf->get_entry_count() && leaf->get_right_sibling() != PageId::kNone) {
      leaf = TRY(read_lane_page(snapshot, leaf->get_right_sibling()));
      index = 0;
    }
    if (index == leaf->get_entry_count() || is_record_start(leaf->get_key(index)))
      return make_truncated_record_error(record);
    part = leaf->get_value(index);
  }
}

Result<PageRef> read_lane_page(Transaction& snapshot, PageId page) {
  TRY(snapshot.check_for_interrupt());
  PageRef leaf;
  TRY(read_snapshot(snapshot, [&](ReadView& view) -> Result<bool> {
    leaf = TRY(view.read_page(page)).image;
    return true;
  }));
  if (leaf->is_leaf()) return leaf;
  return make_error(ErrorCode::kDataCorrupted, "page {:x} of the change feed has level {}",
                    static_cast<std::uint64_t>(page), leaf->get_level());
}

Result<void> prefetch_lane_pages(Transaction& snapshot, std::span<const PageId> pages,
                                 std::size_t index) {
  if (index % kPrefetchedPageCount != 0) return {};
  TRY(read_snapshot(snapshot, [&](ReadView& view) -> Result<bool> {
    view.prefetch_pages(pages.subspan(index, std::min(kPrefetchedPageCount, pages.size() - index)));
    return true;
  }));
  return {};
}

Result<RecordHeader> take_record_header(std::string_view& value) {
  Decoder decoder(value.substr(std::min(value.size(), kOrderKeyBytes)));
  RecordHeader header;
  if (!decoder.read(header))
    return make_error(ErrorCode::kDataCorrupted, "a change record has a malformed header");
  value = decoder.get_remainder();
  return header;
}

}  // namespace quorate
