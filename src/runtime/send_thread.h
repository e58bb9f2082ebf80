#pragma once

#include <string>
#include <vector>

#include "runtime/worker_pool.h"

namespace quorate {

// Makes send system calls for a busy event loop. On loopback such a call also runs the receiver's
// TCP stack and wakes its thread, and costs about as much as executing a short transaction.
class SendThread {
 public:
  // Receives the bytes that the socket did not take, on the loop.
  using SendCompletion = absl::AnyInvocable<void(std::string remainder)>;

  explicit SendThread(AsioEventLoop& loop) : loop_(loop), thread_(loop, 1, "send") {}

  // Sends data once, without blocking. descriptor must stay open until completion is called.
  void send(int descriptor, std::string data, SendCompletion completion);

 private:
  struct Send {
    int descriptor = -1;
    std::string data;
    SendCompletion completion;
  };

  void submit_batch();

  AsioEventLoop& loop_;
  std::vector<Send> batch_;
  WorkerPool thread_;
};

}  // namespace quorate
