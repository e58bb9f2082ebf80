#pragma once

#include <algorithm>

#include "protocol/node_context.h"

namespace quorate {

// Keeps a reader of one log from repeating a request whose reply is merely large. Every duplicate
// reply stalls a replica that commits depend on.
//
// A replica does not send an oversized reply to a request that does not expect it, but announces
// its size. The reader then gives the writer's own copy time to arrive, and asks again. A reader
// that is catching up does not wait again, because the writer has long sent those entries.
//
// Its replies also grow until it reads twice as fast as the log grows.
class TransferPacer {
 public:
  // Returns whether a replica announces a reply of reply_bytes instead of sending it.
  static bool is_oversized(std::size_t reply_bytes, std::size_t transfer_bytes,
                           const TransferLimits& limits) {
    // The log may have grown since the announcement.
    return reply_bytes > std::max(kOversizeFactor * transfer_bytes, 2 * limits.announced_bytes);
  }

  // Returns whether a request for the entries after after_index would be premature.
  [[nodiscard]] bool is_waiting(LogIndex after_index, MonotonicTime now) const {
    return after_index == after_index_ && now < ready_time_;
  }

  // Returns the limits of a request that is sent now.
  TransferLimits start_request(LogIndex after_index, MonotonicTime now) {
    if (std::exchange(after_index_, after_index) != after_index && after_index >= source_index_) {
      announced_bytes_ = 0;
    }
    if (now >= window_expiry_) window_factor_ = 1;
    ready_time_ = now + estimate_duration(std::max(announced_bytes_, get_recent_bytes(now)));
    return {window_factor_, announced_bytes_};
  }

  // Call it for a reply that has brought entry_count new entries from a log that ended at
  // source_index.
  void record_progress(LogIndex entry_count, LogIndex source_index, MonotonicTime now) {
    const LogIndex previous_index = std::exchange(source_index_, source_index);
    const bool was_behind = now < window_expiry_ && after_index_ < previous_index;
    const bool is_behind = after_index_ + entry_count < source_index;
    if (was_behind && is_behind && source_index > previous_index + entry_count / 2) {
      window_factor_ = std::min<std::uint8_t>(2 * window_factor_, kMaxWindowFactor);
    }
    window_expiry_ = now + kMaxTransferDuration;
  }

  // Returns how long an entry that is on its way from its writer may still take.
  [[nodiscard]] Duration get_grace_period(MonotonicTime now) const {
    return estimate_duration(get_recent_bytes(now)) / kGraceDivisor;
  }

  // While catching up, and during a bulk load, more replies of this size follow.
  void record_reply(const std::vector<LogEntry>& entries, MonotonicTime now) {
    std::size_t bytes = 0;
    for (const LogEntry& entry : entries) {
      bytes += entry.get_bytes();
    }
    if (bytes < get_recent_bytes(now)) return;
    recent_bytes_ = std::min(bytes, kMaxRecentBytes);
    recent_expiry_ = now + kMaxTransferDuration;
  }

  // Returns false for the announcement of an earlier request.
  bool record_announcement(const SizeAnnouncement& announcement, MonotonicTime now) {
    if (announcement.after_index != after_index_ || announcement.bytes <= announced_bytes_) {
      return false;
    }
    announced_bytes_ = announcement.bytes;
    ready_time_ = now + estimate_duration(announced_bytes_) / kGraceDivisor;
    return true;
  }

 private:
  static constexpr std::size_t kOversizeFactor = 32;
  static constexpr std::uint8_t kMaxWindowFactor = kOversizeFactor / 2;
  // A share of a link that bulk loads saturate.
  static constexpr std::size_t kSlowBytesPerSecond = std::size_t{4} << 20U;
  static constexpr std::size_t kMaxRecentBytes = std::size_t{3} << 20U;
  static constexpr int kGraceDivisor = 4;
  // Bounds the delay that a replica causes by failing during a transfer.
  static constexpr Duration kMaxTransferDuration = std::chrono::seconds(2);

  static Duration estimate_duration(std::size_t bytes) {
    return std::min<Duration>(Duration(std::chrono::seconds(1)) * bytes / kSlowBytesPerSecond,
                              kMaxTransferDuration);
  }

  [[nodiscard]] std::size_t get_recent_bytes(MonotonicTime now) const {
    return now < recent_expiry_ ? recent_bytes_ : 0;
  }

  LogIndex after_index_ = 0;
  MonotonicTime ready_time_;
  std::size_t announced_bytes_ = 0;
  // The end of the source's log at the last reply with new entries.
  LogIndex source_index_ = 0;
  std::uint8_t window_factor_ = 1;
  MonotonicTime window_expiry_;
  // The largest recent reply.
  std::size_t recent_bytes_ = 0;
  MonotonicTime recent_expiry_;
};

}  // namespace quorate
