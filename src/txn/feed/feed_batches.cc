#include "txn/feed/feed_batches.h"

#include <absl/container/flat_hash_map.h>

#include "base/probe.h"
#include "btree/merge.h"
#include "txn/feed/feed_reader.h"
#include "txn/maintenance/dropped_trees.h"
#include "txn/pages/page_transaction.h"

namespace quorate {
namespace {

// Keeps a BatchChunk below kMaxEntryBytes.
constexpr std::size_t kElementsPerChunk = 96;
constexpr std::size_t kFreedPagesPerTransaction = 512;
constexpr std::size_t kErasedChunksPerTransaction = 256;
constexpr Duration kMaxBackoff = std::chrono::milliseconds(10);

struct LaneScan {
  PageId root = PageId::kNone;
  LanePosition start;
  LanePosition position;
};

std::string make_lane_key(PageId root) {
  return make_number_key(static_cast<std::uint64_t>(root));
}

Result<std::vector<LaneScan>> list_lanes(Transaction& snapshot) {
  absl::flat_hash_map<std::string, LanePosition> positions;
  auto cursor = snapshot.scan(kLanePositionTree, {}, ScanDirection::kForward, ReadMode::kUntracked);
  while (TRY(cursor->advance())) {
    positions.emplace(cursor->get_key(), TRY(decode<LanePosition>(cursor->get_value())));
  }
  std::vector<LaneScan> lanes;
  cursor = snapshot.scan(kLaneCountTree, {}, ScanDirection::kForward, ReadMode::kUntracked);
  while (TRY(cursor->advance())) {
    const auto slot = static_cast<Slot>(cursor->get_key().front());
    const std::uint32_t lane_count = TRY(decode<std::uint32_t>(cursor->get_value()));
    for (std::uint32_t index = 0; index < lane_count; ++index) {
      const PageId root = get_lane_root(slot, index);
      const auto stored = positions.find(make_lane_key(root));
      const LanePosition start = stored == positions.end() ? LanePosition{root} : stored->second;
      lanes.push_back({root, start, start});
    }
  }
  return lanes;
}

// Adds the rest of the lane's current leaf to batch. Returns whether the lane has a further leaf.
Result<bool> collect_leaf(Transaction& snapshot, LaneScan& lane, PendingBatch& batch) {
  const PageRef leaf = TRY(read_lane_page(snapshot, lane.position.page));
  const PageId next_page = leaf->get_right_sibling();
  if (lane.position.page != lane.root) {
    const LaneRange range{lane.position.page, lane.position.index,
                          static_cast<std::uint16_t>(leaf->get_entry_count()),
                          next_page != PageId::kNone};
    if (range.begin_index < range.end_index || range.ends_page) batch.ranges.push_back(range);
    for (std::size_t index = range.begin_index; index < range.end_index; ++index) {
      if (!is_record_start(leaf->get_key(index))) continue;
      std::string_view value = leaf->get_value(index);
      const RecordHeader header = TRY(take_record_header(value));
      ++batch.record_count;
      batch.end_lsn += header.get_lsn_count();
      if (header.tree != PageId::kNone) batch.trees.push_back(header.tree);
    }
    lane.position.index = range.end_index;
  }
  if (next_page != PageId::kNone) lane.position = {next_page};
  return next_page != PageId::kNone;
}

template <typename Element>
std::vector<Element> take_chunk_elements(std::span<const Element>& elements) {
  const auto taken = elements.first(std::min(elements.size(), kElementsPerChunk));
  elements = elements.subspan(taken.size());
  return {taken.begin(), taken.end()};
}

}  // namespace

Result<FeedHeader> read_feed_header(Transaction& transaction) {
  const auto stored = TRY(transaction.get(kFeedHeaderTree, "", ReadMode::kSnapshot));
  if (!stored) return FeedHeader();
  if (std::uint32_t version = 0; !Decoder(*stored).read(version) || version != kFeedFormatVersion) {
    return make_error(ErrorCode::kDataCorrupted,
                      "the change feed has format version {}, but this build reads version {}",
                      version, kFeedFormatVersion);
  }
  return decode<FeedHeader>(*stored);
}

Result<PendingBatch> collect_pending_batch(Transaction& snapshot) {
  const Lsn lsn = TRY(read_feed_header(snapshot)).end_lsn;
  PendingBatch batch{.begin_lsn = lsn, .end_lsn = lsn};
  // Each round reads one leaf of every lane, so that the waits for them overlap.
  for (std::vector<LaneScan> lanes = TRY(list_lanes(snapshot)); !lanes.empty();) {
    std::vector<PageId> pages;
    pages.reserve(lanes.size());
    for (const LaneScan& lane : lanes) {
      pages.push_back(lane.position.page);
    }
    std::vector<LaneScan> unfinished_lanes;
    for (std::size_t index = 0; index < lanes.size(); ++index) {
      TRY(prefetch_lane_pages(snapshot, pages, index));
      LaneScan& lane = lanes[index];
      if (TRY(collect_leaf(snapshot, lane, batch))) {
        unfinished_lanes.push_back(lane);
      } else if (lane.position != lane.start) {
        batch.lane_positions.emplace_back(lane.root, lane.position);
      }
    }
    lanes = std::move(unfinished_lanes);
  }
  return batch;
}

Result<bool> try_append_batch(Transaction& transaction, const PendingBatch& batch) {
  FeedHeader header = TRY(read_feed_header(transaction));
  if (batch.is_empty() ? header.begin_lsn > batch.end_lsn : header.end_lsn != batch.begin_lsn) {
    PROBE("feed.lost_batch");
    return false;
  }
  std::span<const LaneRange> ranges = batch.ranges;
  std::span<const TreeId> trees = batch.trees;
  for (std::uint32_t chunk_number = 0; !ranges.empty() || !trees.empty(); ++chunk_number) {
    const BatchChunk chunk{batch.begin_lsn, header.record_count, take_chunk_elements(ranges),
                           take_chunk_elements(trees)};
    TRY(transaction.put(kFeedBatchTree, make_batch_key(batch.end_lsn, chunk_number),
                        encode(chunk)));
  }
  for (const auto& [root, position] : batch.lane_positions) {
    TRY(transaction.put(kLanePositionTree, make_lane_key(root), encode(position)));
  }
  header.end_lsn = std::max(header.end_lsn, batch.end_lsn);
  header.record_count += batch.record_count;
  TRY(transaction.put(kFeedHeaderTree, "", encode(header)));
  return true;
}

Result<std::optional<Lsn>> try_extend_feed(TransactionRunner& runner, bool is_strong) {
  std::unique_ptr<Transaction> snapshot = TRY(runner.begin({.is_strong = is_strong}));
  const PendingBatch batch = TRY(collect_pending_batch(*snapshot));
  snapshot.reset();
  if (batch.is_empty()) return batch.end_lsn;
  bool is_appended = false;
  TRY(runner.run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
    is_appended = TRY(try_append_batch(transaction, batch));
    return {};
  }));
  return is_appended ? std::optional(batch.end_lsn) : std::nullopt;
}

Result<void> run_batch_transaction(TransactionRunner& runner, BatchBody body) {
  return runner.run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
    const std::unique_ptr<TransactionRunner> nested_runner = runner.create_nested_runner();
    const std::unique_ptr<Transaction> snapshot = TRY(nested_runner->begin({}));
    return body(transaction, *snapshot);
  });
}

Result<Lsn> flush_feed(TransactionRunner& runner) {
  std::optional<Lsn> lsn = TRY(try_extend_feed(runner, /*is_strong=*/true));
  while (!lsn) {
    wait_after_lost_batch();
    TRY(run_batch_transaction(
        runner, [&](Transaction& transaction, Transaction& snapshot) -> Result<void> {
          const PendingBatch batch = TRY(collect_pending_batch(snapshot));
          const bool is_complete = batch.is_empty() || TRY(try_append_batch(transaction, batch));
          lsn = is_complete ? std::optional(batch.end_lsn) : std::nullopt;
          return {};
        }));
  }
  return *lsn;
}

void wait_after_lost_batch() {
  if (EventLoop* const loop = find_current_loop())
    sleep_fiber(Duration(loop->generate_random() % kMaxBackoff.count()));
}

Result<bool> discard_batches(PageTransaction& transaction, Lsn lsn) {
  FeedHeader header = TRY(read_feed_header(transaction));
  // G4: the write orders this transaction and the creation of a slot that it has not seen.
  if (lsn > header.begin_lsn) {
    header.begin_lsn = lsn;
    TRY(transaction.put(kFeedHeaderTree, "", encode(header)));
  }
  std::vector<std::string> keys;
  std::vector<PageId> pages;
  std::vector<TreeId> trees;
  const auto has_capacity = [&] {
    return keys.size() < kErasedChunksPerTransaction && pages.size() < kFreedPagesPerTransaction;
  };
  for (const auto cursor =
           transaction.scan(kFeedBatchTree, {.end = make_batch_key(header.begin_lsn + 1, 0)},
                            ScanDirection::kForward, ReadMode::kSnapshot);
       has_capacity() && TRY(cursor->advance());) {
    keys.emplace_back(cursor->get_key());
    const BatchChunk chunk = TRY(decode<BatchChunk>(cursor->get_value()));
    for (const LaneRange& range : chunk.ranges) {
      if (range.ends_page) pages.push_back(range.page);
    }
    trees.insert(trees.end(), chunk.trees.begin(), chunk.trees.end());
  }
  for (const std::string& key : keys) {
    TRY(transaction.erase(kFeedBatchTree, key));
  }
  for (const TreeId tree : trees) {
    TRY(record_dropped_tree(transaction, kFeedDroppedTreeListTree, tree));
  }
  TRY(transaction.restructure(kFeedBatchTree, [&](PageSource& source) -> Result<void> {
    source.prefetch_pages(pages);
    for (const PageId page : pages) {
      PROBE("feed.freed_page");
      free_page(source, TRY(source.read_page(page)));
    }
    return {};
  }));
  return !has_capacity();
}

}  // namespace quorate
