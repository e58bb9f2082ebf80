#pragma once

#include <cstdint>
#include <string>

namespace quorate {

// A stored format.
struct Notification {
  std::string channel;
  std::string payload;

  // Includes the overhead of holding it.
  [[nodiscard]] std::size_t get_memory_size() const {
    return 2 * sizeof(Notification) + channel.size() + payload.size();
  }
};

struct ReceivedNotification {
  std::int32_t sender_process_id = 0;
  Notification notification;
};

}  // namespace quorate
