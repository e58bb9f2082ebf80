#pragma once

// Orders the change records of all writers, and discards them. Any writer may do either at any
// time: each step is an ordinary transaction that writes the FeedHeader.

#include <optional>
#include <utility>
#include <vector>

#include "txn/feed/feed_format.h"
#include "txn/transaction_manager.h"

namespace quorate {

class PageTransaction;

Result<FeedHeader> read_feed_header(Transaction& transaction);

// The records of one snapshot that are in none of its batches.
struct PendingBatch {
  Lsn begin_lsn = 0;
  Lsn end_lsn = 0;
  std::uint64_t record_count = 0;
  std::vector<LaneRange> ranges;
  std::vector<TreeId> trees;
  // By the root of each lane that has such records.
  std::vector<std::pair<PageId, LanePosition>> lane_positions;

  [[nodiscard]] bool is_empty() const { return record_count == 0; }
};

// snapshot must see only committed data. The feed up to the end_lsn of the result has exactly the
// changes of snapshot, once try_append_batch has committed.
Result<PendingBatch> collect_pending_batch(Transaction& snapshot);

// Returns false if another batch has been appended since the snapshot of batch, or, for an empty
// one, if its position has been discarded. Otherwise it always writes the header.
Result<bool> try_append_batch(Transaction& transaction, const PendingBatch& batch);

// Appends a batch at a new snapshot. Returns the end of the feed, or nullopt if another writer
// appended a batch first.
Result<std::optional<Lsn>> try_extend_feed(TransactionRunner& runner, bool is_strong = false);

using BatchBody = absl::FunctionRef<Result<void>(Transaction& transaction, Transaction& snapshot)>;

// Like run_one_shot, but each execution gets a new snapshot from which to collect its batch. So a
// writer that loses to faster ones uses its turn on the header, and does not starve.
Result<void> run_batch_transaction(TransactionRunner& runner, BatchBody body);

// Returns an end of the feed that follows every commit acknowledged before the call.
Result<Lsn> flush_feed(TransactionRunner& runner);

// Suspends for a random time, after a batch has lost to that of another writer.
void wait_after_lost_batch();

// Raises FeedHeader::begin_lsn to lsn, and frees some of the batches up to there. Returns whether
// more remain.
Result<bool> discard_batches(PageTransaction& transaction, Lsn lsn);

}  // namespace quorate
