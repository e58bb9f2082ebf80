#pragma once

// An event loop and a network as the logic inside a Monitor sees them: any thread that holds the
// monitor may use them, and they call back on the loop's thread, holding it.

#include <string>
#include <utility>
#include <vector>

#include "runtime/monitor.h"
#include "runtime/network.h"

namespace quorate {

class MonitoredLoop final : public EventLoop {
 public:
  MonitoredLoop(Monitor& monitor, EventLoop& target) : monitor_(monitor), target_(target) {}

  [[nodiscard]] MonotonicTime get_time() const override { return target_.get_time(); }
  [[nodiscard]] WallTime get_wall_time() const override { return target_.get_wall_time(); }
  void advance_wall_time(WallTime time) override { target_.advance_wall_time(time); }
  [[nodiscard]] WallTime get_system_time() const override { return target_.get_system_time(); }
  void set_reference_time(WallTime time, MonotonicTime read_time) override {
    target_.set_reference_time(time, read_time);
  }
  std::uint64_t generate_random() override { return target_.generate_random(); }
  [[nodiscard]] bool is_current_thread() const override { return target_.is_current_thread(); }
  void post(Task task) override;
  void defer(Task task) override;
  void defer_until_idle(Task task) override;
  void schedule(Duration delay, Task task) override;
  void run_in_background(Task job, Task completion) override;

 private:
  Task wrap_task(Task task);

  template <typename Call>
  void forward_call(Call call) {
    is_current_thread() ? call() : Monitor::post_task(target_, std::move(call));
  }

  Monitor& monitor_;
  EventLoop& target_;
};

class MonitoredNetwork final : public Network, private MessageReceiver {
 public:
  // target belongs to the thread of loop.
  MonitoredNetwork(Monitor& monitor, MonitoredLoop& loop, Network& target)
      : monitor_(monitor), loop_(loop), target_(target) {}

  void set_receiver(MessageReceiver& receiver) override;
  void send(NodeId destination, std::string_view message) override;

 private:
  void handle_message(NodeId sender, std::string_view message) override;
  void handle_disconnect(NodeId peer) override;
  void handle_long_transfer(NodeId peer) override;

  void send_queued_messages();

  Monitor& monitor_;
  MonitoredLoop& loop_;
  Network& target_;
  MessageReceiver* receiver_ = nullptr;
  // From other threads.
  std::vector<std::pair<NodeId, std::string>> queued_messages_;
};

}  // namespace quorate
