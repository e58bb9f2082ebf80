#pragma once

#include <deque>

#include "protocol/node_context.h"
#include "storage/log/log_copier.h"

namespace quorate {

// The promoted replica's side of M3: copies the retired node's log, and confirms that the process
// from which it copied is still running. A later process might have been rolled back to the old
// membership, and have accepted entries there.
class LogHandover {
 public:
  // on_copy is called whenever the log of another process of the retired node has been copied.
  LogHandover(NodeContext& context, Slot slot, std::size_t replica_index, DurableLog& log,
              LogCopier& copier, Task on_copy);

  // Returns nullptr unless the membership lists a retired node for this replica.
  [[nodiscard]] const Assignment* find_predecessor() const;
  [[nodiscard]] std::uint64_t get_silent_ticks() const {
    return context_.get_tick_count() - last_reply_tick_;
  }

  // Returns the first reply of the retired node's latest process, once the log holds that state.
  [[nodiscard]] const HandoverReply* find_copied_state() const;

  // Runs task when that process has answered a request sent from now on. Drops task if there is no
  // copied state, or if that process does not answer.
  void run_when_confirmed(Task task);

  // A predecessor that never took over says nothing about the node before it.
  [[nodiscard]] bool has_predecessor_taken_over() const { return has_predecessor_taken_over_; }
  void record_incarnations(const Incarnations& incarnations);

  // Call these only until the replica has taken over.
  void send_request();
  void handle(const HandoverReply& reply);
  void check_copy();

 private:
  struct Confirmation {
    std::uint64_t request_number = 0;
    Task task;
  };

  NodeContext& context_;
  Slot slot_;
  std::size_t replica_index_;
  DurableLog& log_;
  LogCopier& copier_;
  Task on_copy_;

  Nonce nonce_offset_;
  std::uint64_t request_count_ = 0;
  // The highest number of an answered request.
  std::uint64_t answered_number_ = 0;
  std::uint64_t last_reply_tick_;
  std::optional<HandoverReply> state_;
  bool is_copied_ = false;
  bool has_predecessor_taken_over_ = false;
  std::deque<Confirmation> confirmations_;
};

}  // namespace quorate
