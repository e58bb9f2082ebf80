#include "sql/context/notification_log.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <limits>

#include "base/codec.h"
#include "sql/catalog/system_trees.h"
#include "txn/waiting/protected_reads.h"

namespace quorate {
namespace {

constexpr std::size_t kBackgroundStackBytes = std::size_t{1} << 20U;
constexpr std::size_t kMaxErasuresPerTransaction = 256;
constexpr std::uint64_t kLastNumber = std::numeric_limits<std::uint64_t>::max();

// A key is the lane id, the batch number and a chunk number.
constexpr std::size_t kKeyBytes = 3 * sizeof(std::uint64_t);
// The last chunk of a batch is the only one that is not full, so it can be empty.
constexpr std::size_t kChunkBytes = kMaxEntryBytes - kKeyBytes;

std::string make_key(NotificationLane lane, std::uint64_t chunk_number = 0) {
  std::array<unsigned char, kKeyBytes> key{};
  boost::endian::store_big_u64(key.data(), lane.id);
  boost::endian::store_big_u64(&key[sizeof(lane.id)], lane.batch_number);
  boost::endian::store_big_u64(&key[2 * sizeof(lane.id)], chunk_number);
  return {key.begin(), key.end()};
}

NotificationLane parse_key(std::string_view key) {
  std::array<unsigned char, kKeyBytes> bytes{};
  std::ranges::copy(key.substr(0, kKeyBytes), bytes.begin());
  return {boost::endian::load_big_u64(bytes.data()),
          boost::endian::load_big_u64(&bytes[sizeof(std::uint64_t)])};
}

// Calls visit with the id of each lane of tree, and the number that follows its last batch.
Result<void> visit_lane_ends(Transaction& transaction, TreeId tree,
                             absl::FunctionRef<Result<void>(NotificationLane)> visit) {
  for (KeyRange range;;) {
    const auto cursor =
        transaction.scan(tree, range, ScanDirection::kBackward, ReadMode::kUntracked);
    if (!TRY(cursor->advance())) return {};
    const NotificationLane last = parse_key(cursor->get_key());
    TRY(visit({last.id, last.batch_number + 1}));
    range.end = make_key({.id = last.id});
  }
}

Result<void> read_lane(Transaction& transaction, TreeId tree, NotificationLane start,
                       absl::FunctionRef<bool(const Notification&)> is_needed,
                       std::vector<NotificationBatch>& batches) {
  const auto cursor = transaction.scan(tree, {make_key(start), make_key({start.id, kLastNumber})},
                                       ScanDirection::kForward, ReadMode::kUntracked);
  for (std::string encoding; TRY(cursor->advance());) {
    encoding.append(cursor->get_value());
    if (cursor->get_value().size() == kChunkBytes) continue;
    NotificationBatch batch = TRY(decode<NotificationBatch>(encoding));
    encoding.clear();
    std::erase_if(batch.notifications,
                  [&](const Notification& notification) { return !is_needed(notification); });
    if (!batch.notifications.empty()) batches.push_back(std::move(batch));
  }
  return {};
}

// Erases the batches of a lane that precede end.
Result<void> erase_batches(TransactionRunner& runner, TreeId tree, NotificationLane end) {
  while (true) {
    std::vector<std::string> keys;
    {
      const std::unique_ptr<Transaction> reader = TRY(runner.begin({}));
      const auto cursor = reader->scan(tree, {make_key({.id = end.id}), make_key(end)},
                                       ScanDirection::kForward, ReadMode::kUntracked);
      // A batch is erased as a whole.
      for (bool is_inside_batch = false;
           (is_inside_batch || keys.size() < kMaxErasuresPerTransaction) &&
           TRY(cursor->advance());) {
        keys.emplace_back(cursor->get_key());
        is_inside_batch = cursor->get_value().size() == kChunkBytes;
      }
    }
    if (keys.empty()) return {};
    TRY(runner.run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
      declare_no_row_changes(transaction);
      for (const std::string& key : keys) {
        TRY(transaction.write_derived(tree, key, std::nullopt));
      }
      return {};
    }));
  }
}

Result<std::vector<NotificationLane>> list_lane_ends(TransactionRunner& runner, std::uint8_t slot) {
  std::vector<NotificationLane> ends;
  for (const bool is_separate : {false, true}) {
    TRY(visit_lane_ends(*TRY(runner.begin({})), get_notification_tree(slot, is_separate),
                        [&](NotificationLane end) -> Result<void> {
                          ends.push_back({end.id, end.batch_number, is_separate});
                          return {};
                        }));
  }
  return ends;
}

}  // namespace

TreeId get_notification_tree(std::uint8_t slot, bool is_separate) {
  return get_system_tree(kFirstNotificationTreeIndex + std::uint64_t{2} * slot +
                         (is_separate ? 1 : 0));
}

Result<LanePositions> read_lane_ends(Transaction& transaction) {
  LanePositions positions;
  for (std::uint8_t index = 0; index < kNotificationTreeCount; ++index) {
    TRY(visit_lane_ends(transaction, get_system_tree(kFirstNotificationTreeIndex + index),
                        [&](NotificationLane end) -> Result<void> {
                          positions[end.id] = end.batch_number;
                          return {};
                        }));
  }
  return positions;
}

Result<std::vector<NotificationBatch>> read_batches(
    Transaction& transaction, LanePositions& positions,
    absl::FunctionRef<bool(const Notification&)> is_needed) {
  std::vector<NotificationBatch> batches;
  LanePositions new_positions;
  for (std::uint8_t index = 0; index < kNotificationTreeCount; ++index) {
    const TreeId tree = get_system_tree(kFirstNotificationTreeIndex + index);
    TRY(visit_lane_ends(transaction, tree, [&](NotificationLane end) -> Result<void> {
      new_positions[end.id] = end.batch_number;
      const auto position = positions.find(end.id);
      const std::uint64_t first_number = position == positions.end() ? 0 : position->second;
      if (first_number >= end.batch_number) return {};
      return read_lane(transaction, tree, {end.id, first_number}, is_needed, batches);
    }));
  }
  positions = std::move(new_positions);
  // Batches with equal timestamps keep their order.
  std::multimap<std::int64_t, NotificationBatch> batches_by_time;
  for (NotificationBatch& batch : batches) {
    const std::int64_t timestamp = batch.timestamp;
    batches_by_time.emplace(timestamp, std::move(batch));
  }
  batches.clear();
  for (auto& [timestamp, batch] : batches_by_time) {
    batches.push_back(std::move(batch));
  }
  return batches;
}

NotificationLog::NotificationLog(EventLoop& loop, TransactionManager& manager)
    : loop_(loop), manager_(manager), background_fibers_(loop, kBackgroundStackBytes) {}

NotificationLane NotificationLog::lease_lane(bool is_separate) {
  const MutexLock lock(mutex_);
  if (is_separate || free_lanes_.empty())
    return {.id = loop_.generate_random(), .is_separate = is_separate};
  const NotificationLane lane = free_lanes_.back();
  free_lanes_.pop_back();
  return lane;
}

void NotificationLog::release_lane(NotificationLane lane) {
  {
    const MutexLock lock(mutex_);
    if (!lane.is_separate) free_lanes_.push_back({lane.id, lane.batch_number + 1});
    has_new_batch_ = true;
    if (std::exchange(is_erasing_, true)) return;
  }
  loop_.dispatch([this] { background_fibers_.spawn([this] { erase_expired_batches(); }); });
}

Result<void> NotificationLog::write_batch(Transaction& transaction, NotificationLane lane,
                                          std::int32_t process_id,
                                          std::span<const Notification> notifications) {
  NotificationBatch batch{.timestamp = loop_.get_wall_time().time_since_epoch().count(),
                          .process_id = process_id,
                          .notifications = {notifications.begin(), notifications.end()}};
  {
    const MutexLock lock(mutex_);
    last_timestamp_ = batch.timestamp = std::max(batch.timestamp, last_timestamp_ + 1);
  }
  const std::string encoding = encode(batch);
  const TreeId tree = get_notification_tree(manager_.get_writer_epoch().slot, lane.is_separate);
  for (std::size_t offset = 0; offset <= encoding.size(); offset += kChunkBytes) {
    TRY(transaction.write_derived(tree, make_key(lane, offset / kChunkBytes),
                                  std::string_view(encoding).substr(offset, kChunkBytes)));
  }
  return {};
}

void NotificationLog::erase_expired_batches() {
  const std::unique_ptr<TransactionRunner> runner = manager_.create_runner();
  const std::uint8_t slot = manager_.get_writer_epoch().slot;
  while (true) {
    {
      const MutexLock lock(mutex_);
      has_new_batch_ = false;
    }
    const Result<std::vector<NotificationLane>> ends = list_lane_ends(*runner, slot);
    if (const MutexLock lock(mutex_); ends && ends->empty() && !has_new_batch_) {
      is_erasing_ = false;
      return;
    }
    sleep_fiber(kNotificationRetention);
    for (const NotificationLane end : ends.value_or(std::vector<NotificationLane>())) {
      // The next round finds what remains.
      if (!erase_batches(*runner, get_notification_tree(slot, end.is_separate), end)) break;
    }
  }
}

}  // namespace quorate
