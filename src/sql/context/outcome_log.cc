#include "sql/context/outcome_log.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <string>

#include "base/codec.h"
#include "sql/catalog/system_trees.h"
#include "txn/waiting/protected_reads.h"

namespace quorate {
namespace {

// A packed id holds, from its high bits to its low ones: epoch, slot, lane index and counter.
constexpr std::int64_t kEpochCount = 1 << 18;
constexpr std::int64_t kSlotCount = 1 << 6;
constexpr std::int64_t kLaneCount = 1 << 12;
constexpr std::int64_t kCounterCount = 1 << 27;

constexpr std::size_t kBackgroundStackBytes = std::size_t{1} << 20U;
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

Result<TransactionOutcome> read_recorded_outcome(Transaction& transaction, TransactionId id) {
  const std::uint32_t epoch = id.writer_epoch.epoch;
  const std::string boundary = make_run_key(epoch, id.counter + 1);
  const std::unique_ptr<Cursor> earlier_runs =
      transaction.scan(get_lane_tree(id), {make_run_key(epoch, 0), boundary},
                       ScanDirection::kBackward, ReadMode::kSnapshot);
  if (TRY(earlier_runs->advance()) &&
      id.counter < TRY(decode<std::uint32_t>(earlier_runs->get_value()))) {
    return TransactionOutcome::kCommitted;
  }
  const std::unique_ptr<Cursor> later_runs =
      transaction.scan(get_lane_tree(id), {boundary, make_run_key(epoch + 1, 0)},
                       ScanDirection::kForward, ReadMode::kSnapshot);
  return TRY(later_runs->advance()) ? TransactionOutcome::kAborted
                                    : TransactionOutcome::kInProgress;
}

}  // namespace

TreeId get_lane_tree(TransactionId id) {
  return get_system_tree(kFirstOutcomeTreeIndex + id.writer_epoch.slot * kLaneCount +
                         id.lane_index);
}

std::string make_run_key(std::uint32_t epoch, std::uint32_t run_start) {
  std::array<unsigned char, sizeof(epoch) + sizeof(run_start)> key{};
  boost::endian::store_big_u32(key.data(), epoch);
  boost::endian::store_big_u32(key.data() + sizeof(epoch), run_start);
  return {key.begin(), key.end()};
}

std::string make_run_value(std::uint32_t run_end) {
  return encode(run_end);
}

std::int64_t TransactionId::pack() const {
  return ((writer_epoch.epoch * kSlotCount + writer_epoch.slot) * kLaneCount + lane_index) *
             kCounterCount +
         counter;
}

TransactionId TransactionId::unpack(std::int64_t packed) {
  const auto take_field = [&](std::int64_t count) {
    return static_cast<std::uint32_t>(std::exchange(packed, packed / count) % count);
  };
  TransactionId id;
  id.counter = take_field(kCounterCount);
  id.lane_index = take_field(kLaneCount);
  id.writer_epoch.slot = take_field(kSlotCount);
  id.writer_epoch.epoch = take_field(kEpochCount);
  return id;
}

OutcomeLog::OutcomeLog(EventLoop& loop, TransactionManager& manager)
    : loop_(loop), manager_(manager), background_fibers_(loop, kBackgroundStackBytes) {}

std::uint64_t OutcomeLog::find_release_count(MonotonicTime snapshot_time) {
  const MutexLock lock(mutex_);
  const auto first_later = std::ranges::find_if(
      free_lanes_, [&](const FreeLane& lane) { return lane.release_time >= snapshot_time; });
  return first_later == free_lanes_.begin() ? 0 : std::prev(first_later)->release_count;
}

Result<TransactionId> OutcomeLog::allocate_id(std::uint64_t release_count_at_start) {
  const WriterEpoch writer_epoch = manager_.get_writer_epoch();
  const MutexLock lock(mutex_);
  if (writer_epoch_ < writer_epoch) {
    writer_epoch_ = writer_epoch;
    lanes_.clear();
    free_lanes_.clear();
  }
  // A write to a lane that was released after the snapshot would conflict. Taking the most recent
  // of the others keeps old lanes for transactions with old snapshots.
  const auto first_too_recent =
      std::ranges::upper_bound(free_lanes_, release_count_at_start, {}, &FreeLane::release_count);
  const bool needs_new_lane = first_too_recent == free_lanes_.begin();
  if (writer_epoch_.slot >= kSlotCount || writer_epoch_.epoch >= kEpochCount ||
      (needs_new_lane && std::ssize(lanes_) == kLaneCount)) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "no transaction id is available in slot {}, epoch {}, with {} lanes in use",
                      writer_epoch_.slot, writer_epoch_.epoch, lanes_.size());
  }
  auto lane_index = static_cast<std::uint32_t>(lanes_.size());
  if (needs_new_lane) {
    lanes_.emplace_back();
  } else {
    lane_index = std::prev(first_too_recent)->lane_index;
    free_lanes_.erase(std::prev(first_too_recent));
  }
  return TransactionId{writer_epoch_, lane_index, lanes_[lane_index].counter};
}

bool OutcomeLog::is_current(TransactionId id) const {
  return id.writer_epoch == manager_.get_writer_epoch();
}

OutcomeLog::Lane* OutcomeLog::find_lane(TransactionId id) {
  return id.writer_epoch == writer_epoch_ && id.lane_index < lanes_.size() ? &lanes_[id.lane_index]
                                                                           : nullptr;
}

std::optional<std::string> OutcomeLog::find_run_key(TransactionId id) {
  if (!is_current(id)) return std::nullopt;
  const MutexLock lock(mutex_);
  const Lane* const lane = find_lane(id);
  if (lane == nullptr) return std::nullopt;
  return make_run_key(id.writer_epoch.epoch, lane->run_start);
}

Result<void> OutcomeLog::record_commit(Transaction& transaction, TransactionId id) {
  const std::optional<std::string> run_key = find_run_key(id);
  // Other writers may already have reported the id as aborted.
  if (!run_key) {
    return make_error(ErrorCode::kSerializationFailure,
                      "transaction id {} belongs to epoch {} of this writer, which has ended",
                      id.pack(), id.writer_epoch.epoch);
  }
  return transaction.put(get_lane_tree(id), *run_key, make_run_value(id.counter + 1));
}

void OutcomeLog::release_id(TransactionId id, TransactionOutcome outcome) {
  if (!is_current(id)) return;
  if (outcome == TransactionOutcome::kCommitted) {
    free_lane(id, /*starts_run=*/false);
    return;
  }
  if (outcome == TransactionOutcome::kAborted) {
    const MutexLock lock(mutex_);
    if (Lane* const lane = find_lane(id)) lane->is_aborting = true;
  }
  loop_.dispatch([this, id] { background_fibers_.spawn([this, id] { end_run(id); }); });
}

Result<TransactionOutcome> OutcomeLog::read_outcome(TransactionRunner& runner, TransactionId id) {
  {
    const MutexLock lock(mutex_);
    const Lane* const lane = find_lane(id);
    if (lane != nullptr && lane->is_aborting && lane->counter == id.counter) {
      return TransactionOutcome::kAborted;
    }
  }
  // Asked before the snapshot is taken, so that the snapshot has every commit of the epoch.
  const bool has_ended = manager_.has_ended(id.writer_epoch);
  const std::unique_ptr<Transaction> transaction = TRY(runner.begin({.is_strong = true}));
  const TransactionOutcome outcome = TRY(read_recorded_outcome(*transaction, id));
  return outcome == TransactionOutcome::kInProgress && has_ended ? TransactionOutcome::kAborted
                                                                 : outcome;
}

void OutcomeLog::end_run(TransactionId id) {
  const std::unique_ptr<TransactionRunner> runner = manager_.create_runner();
  const std::uint32_t next_counter = id.counter + 1;
  const auto start_empty_run = [&](Transaction& transaction) -> Result<void> {
    const std::optional<std::string> run_key = find_run_key(id);
    if (!run_key) return {};
    declare_no_row_changes(transaction);
    // If the outcome of id is unknown, its commit record now precedes this one or never appears.
    TRY(transaction.get(get_lane_tree(id), *run_key, ReadMode::kExclusive));
    return transaction.put(get_lane_tree(id), make_run_key(id.writer_epoch.epoch, next_counter),
                           make_run_value(next_counter));
  };
  while (!runner->run_one_shot({}, start_empty_run)) {
    sleep_fiber(kRetryDelay);
  }
  free_lane(id, /*starts_run=*/true);
}

void OutcomeLog::free_lane(TransactionId id, bool starts_run) {
  const MutexLock lock(mutex_);
  Lane* const lane = find_lane(id);
  if (lane == nullptr) return;
  lane->is_aborting = false;
  ++lane->counter;
  if (starts_run) lane->run_start = lane->counter;
  if (lane->counter < kCounterCount)
    free_lanes_.push_back({++release_count_, id.lane_index, loop_.get_time()});
}

}  // namespace quorate
