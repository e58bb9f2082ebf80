#include "runtime/send_thread.h"

#include <sys/socket.h>

namespace quorate {

void SendThread::send(int descriptor, std::string data, SendCompletion completion) {
  if (batch_.empty()) loop_.defer_output([this] { submit_batch(); });
  batch_.push_back({descriptor, std::move(data), std::move(completion)});
}

void SendThread::submit_batch() {
  thread_.submit(
      [batch = std::exchange(batch_, {})]() mutable {
        for (Send& send : batch) {
          // An error recurs when the loop sends the remainder.
          const ssize_t byte_count = ::send(send.descriptor, send.data.data(), send.data.size(),
                                            MSG_DONTWAIT | MSG_NOSIGNAL);
          if (byte_count > 0) send.data.erase(0, byte_count);
        }
        return std::move(batch);
      },
      [](std::vector<Send> batch) {
        for (Send& send : batch) {
          send.completion(std::move(send.data));
        }
      });
}

}  // namespace quorate
