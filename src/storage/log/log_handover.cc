#include "storage/log/log_handover.h"

#include "base/probe.h"

namespace quorate {
namespace {

// Peers repeat their requests, so the oldest confirmations can be dropped.
constexpr std::size_t kMaxConfirmationCount = 256;

}  // namespace

LogHandover::LogHandover(NodeContext& context, Slot slot, std::size_t replica_index,
                         DurableLog& log, LogCopier& copier, Task on_copy)
    : context_(context),
      slot_(slot),
      replica_index_(replica_index),
      log_(log),
      copier_(copier),
      on_copy_(std::move(on_copy)),
      nonce_offset_(context.get_loop().generate_random()),
      last_reply_tick_(context.get_tick_count()) {}

const Assignment* LogHandover::find_predecessor() const {
  const Retirement* const retirement =
      context_.get_placement().get_group(slot_).find_retirement(replica_index_);
  return retirement == nullptr ? nullptr : &retirement->predecessor;
}

const HandoverReply* LogHandover::find_copied_state() const {
  return state_ && is_copied_ && find_predecessor() != nullptr ? &*state_ : nullptr;
}

void LogHandover::record_incarnations(const Incarnations& incarnations) {
  const Assignment* const predecessor = find_predecessor();
  if (predecessor != nullptr &&
      shows_takeover(incarnations.at(replica_index_), predecessor->version)) {
    has_predecessor_taken_over_ = true;
  }
}

void LogHandover::send_request() {
  if (const Assignment* const predecessor = find_predecessor()) {
    context_.send(predecessor->node, HandoverRequest{.slot = slot_,
                                                     .nonce = nonce_offset_ + ++request_count_,
                                                     .sender = context_.get_process()});
  }
}

void LogHandover::run_when_confirmed(Task task) {
  if (find_copied_state() == nullptr) return;
  if (confirmations_.size() == kMaxConfirmationCount) confirmations_.pop_front();
  send_request();
  confirmations_.push_back({request_count_, std::move(task)});
}

void LogHandover::handle(const HandoverReply& reply) {
  const std::uint64_t number = reply.nonce - nonce_offset_;
  if (number <= answered_number_ || number > request_count_) return;
  answered_number_ = number;
  last_reply_tick_ = context_.get_tick_count();
  if (!state_ || state_->sender != reply.sender) {
    state_ = reply;
    is_copied_ = false;
    confirmations_.clear();
    record_incarnations(reply.status.incarnations);
    log_.learn_incarnations(reply.status.incarnations);
    log_.merge_registry(reply.registry);
    log_.raise_promise(reply.status.promised_epoch);
  }
  check_copy();
  while (!confirmations_.empty() && confirmations_.front().request_number <= number) {
    Task task = std::move(confirmations_.front().task);
    confirmations_.pop_front();
    task();
  }
}

void LogHandover::check_copy() {
  const Assignment* const predecessor = find_predecessor();
  if (!state_ || is_copied_ || predecessor == nullptr) return;
  if (log_.get_entries().get_last() < state_->status.last) {
    copier_.request_copy_from(predecessor->node);
    return;
  }
  PROBE("handover.copied_log");
  is_copied_ = true;
  if (!state_->is_empty) log_.mark_non_empty();
  on_copy_();
}

}  // namespace quorate
