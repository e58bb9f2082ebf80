#pragma once

#include <memory>
#include <thread>

#include "platform/epoll_event_loop.h"

namespace quorate {

// A thread that runs an event loop of its own.
class LoopThread {
 public:
  // name has at most 15 characters. core_count is as for EpollEventLoop.
  LoopThread(const char* name, std::size_t core_count);
  ~LoopThread() { stop(); }

  [[nodiscard]] EpollEventLoop& get_loop() { return *loop_; }

  // Ends the thread after its current iteration. The caller may then destroy the loop's objects.
  void stop();

 private:
  std::unique_ptr<EpollEventLoop> loop_;
  // Belongs to thread_.
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace quorate
