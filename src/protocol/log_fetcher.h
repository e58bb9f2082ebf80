#pragma once

#include <array>

#include "protocol/node_context.h"
#include "protocol/replica_ranking.h"
#include "protocol/transfer_pacer.h"

namespace quorate {

// Receives the chosen entries of every log, in index order.
class LogConsumer {
 public:
  virtual ~LogConsumer() = default;

  // Returns the position of the last entry received or skipped.
  [[nodiscard]] virtual LogPosition get_received(Slot slot) const = 0;
  // Returns the low-water mark of that entry.
  [[nodiscard]] virtual LowWaterMark get_low_water_mark(Slot slot) const = 0;

  [[nodiscard]] LogHistory get_received_history(Slot slot) const {
    return make_entry_history(get_received(slot), get_low_water_mark(slot));
  }

  // Returns whether the last entry received is of the epoch that has the attempt `sequence`.
  [[nodiscard]] bool is_in_epoch(Slot slot, Epoch epoch, LowWaterMark mark) const {
    return get_received(slot).epoch == epoch &&
           get_epoch_id(get_low_water_mark(slot)) == get_epoch_id(mark);
  }

  // Returns the index of the last entry that the faster path (see LogFetcher) is known to have
  // brought.
  [[nodiscard]] virtual LogIndex get_delivered_index(Slot slot) const {
    return get_received(slot).index;
  }

  // Returns false if the consumer has no state that older entries could change, so that it can
  // start at the end of each log.
  [[nodiscard]] virtual bool needs_history() const = 0;

  // entry directly follows get_received(slot). A consumer that has no room ignores it.
  virtual void receive_entry(Slot slot, LogEntry entry) = 0;

  // The entries after get_received(slot), up to and including header, will not be delivered.
  virtual void skip_through(Slot slot, const EntryHeader& header) = 0;
};

// Reads chosen entries from log replicas when they do not arrive by the faster path: the stream at
// a writer, commit notices at a storage node. It keeps a request open for as long as replies bring
// entries before that path does, which amounts to a subscription while that path lags.
class LogFetcher {
 public:
  LogFetcher(NodeContext& context, const ReplicaRanking& ranking, LogConsumer& consumer)
      : context_(context), ranking_(ranking), consumer_(consumer) {
    context.get_history_guard().attach_consumer(consumer);
  }

  // Fetches until the consumer has received position or a higher one, or the given entry.
  void fetch_entries_through(Slot slot, LogPosition position);
  void fetch_entries_through(EntryId entry);

  // Asks once for the next entry of slot, which may not exist yet.
  void poll(Slot slot);

  void handle(FetchReply reply);

  // Passes the chosen entry to the consumer, if it is the next one of its log.
  void deliver_entry(Slot slot, LogEntry entry);

 private:
  struct LogState {
    LogPosition required_position;
    LogIndex required_index = 0;
    bool is_request_open = false;
    bool is_timer_set = false;
    // Consecutive timeouts, which lengthen the next one.
    std::uint32_t timeout_count = 0;
    std::size_t rank = 0;
    MonotonicTime last_timeout;
    TransferPacer pacer;
  };

  [[nodiscard]] bool is_behind(Slot slot) const;
  [[nodiscard]] bool is_waiting(Slot slot) const;
  void start_timer(Slot slot);
  void schedule_check(Slot slot, Duration delay, std::optional<LogIndex> stalled_index);
  void send_request(Slot slot);

  NodeContext& context_;
  const ReplicaRanking& ranking_;
  LogConsumer& consumer_;

  std::array<LogState, kSlotCount> logs_{};
};

}  // namespace quorate
