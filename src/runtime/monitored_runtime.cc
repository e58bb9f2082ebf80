#include "runtime/monitored_runtime.h"

namespace quorate {

Task MonitoredLoop::wrap_task(Task task) {
  return [&monitor = monitor_, task = std::move(task)]() mutable {
    const MonitorScope lock(&monitor);
    // The task is also destroyed inside the monitor.
    std::exchange(task, nullptr)();
  };
}

void MonitoredLoop::post(Task task) {
  Monitor::post_task(target_, wrap_task(std::move(task)));
}

void MonitoredLoop::defer(Task task) {
  forward_call(
      [this, task = wrap_task(std::move(task))]() mutable { target_.defer(std::move(task)); });
}

void MonitoredLoop::defer_until_idle(Task task) {
  forward_call([this, task = wrap_task(std::move(task))]() mutable {
    target_.defer_until_idle(std::move(task));
  });
}

void MonitoredLoop::schedule(Duration delay, Task task) {
  forward_call([this, delay, task = wrap_task(std::move(task))]() mutable {
    target_.schedule(delay, std::move(task));
  });
}

void MonitoredLoop::run_in_background(Task job, Task completion) {
  forward_call([this, job = std::move(job), task = wrap_task(std::move(completion))]() mutable {
    target_.run_in_background(std::move(job), std::move(task));
  });
}

void MonitoredNetwork::set_receiver(MessageReceiver& receiver) {
  receiver_ = &receiver;
  target_.set_receiver(*this);
}

void MonitoredNetwork::send(NodeId destination, std::string_view message) {
  monitor_.check_held();
  if (loop_.is_current_thread()) {
    send_queued_messages();
    target_.send(destination, message);
    return;
  }
  if (queued_messages_.empty()) loop_.post([this] { send_queued_messages(); });
  queued_messages_.emplace_back(destination, message);
}

void MonitoredNetwork::send_queued_messages() {
  for (const auto& [destination, message] : queued_messages_) {
    target_.send(destination, message);
  }
  queued_messages_.clear();
}

void MonitoredNetwork::handle_message(NodeId sender, std::string_view message) {
  const MonitorScope lock(&monitor_);
  receiver_->handle_message(sender, message);
}

void MonitoredNetwork::handle_disconnect(NodeId peer) {
  const MonitorScope lock(&monitor_);
  receiver_->handle_disconnect(peer);
}

void MonitoredNetwork::handle_long_transfer(NodeId peer) {
  const MonitorScope lock(&monitor_);
  receiver_->handle_long_transfer(peer);
}

}  // namespace quorate
