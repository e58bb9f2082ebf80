#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "sql/context/notification.h"

namespace quorate {

// The distinct notifications of one transaction, in the order of their first NOTIFY.
class PendingNotifications {
 public:
  Result<void> add_notification(Notification notification);
  // Keeps the first notification_count.
  void roll_back_to(std::size_t notification_count);

  [[nodiscard]] std::span<const Notification> get_all() const { return notifications_; }

 private:
  std::vector<Notification> notifications_;
  absl::flat_hash_set<std::string> encodings_;
  std::size_t total_bytes_ = 0;
};

}  // namespace quorate
