#include "sql/context/pending_notifications.h"

#include "base/codec.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxChannelBytes = 63;
constexpr std::size_t kMaxPayloadBytes = 7999;
constexpr std::size_t kMaxTotalBytes = std::size_t{64} << 20U;

}  // namespace

Result<void> PendingNotifications::add_notification(Notification notification) {
  if (notification.channel.empty() || notification.channel.size() > kMaxChannelBytes) {
    return make_error(ErrorCode::kInvalidParameterValue, "a channel name must have 1 to {} bytes",
                      kMaxChannelBytes);
  }
  if (notification.payload.size() > kMaxPayloadBytes) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "the payload has {} bytes, but the limit is {}", notification.payload.size(),
                      kMaxPayloadBytes);
  }
  std::string encoding = encode(notification);
  if (encodings_.contains(encoding)) return {};
  if (total_bytes_ + notification.get_memory_size() > kMaxTotalBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "the notifications of one transaction exceed the limit of {} bytes",
                      kMaxTotalBytes);
  }
  total_bytes_ += notification.get_memory_size();
  encodings_.insert(std::move(encoding));
  notifications_.push_back(std::move(notification));
  return {};
}

void PendingNotifications::roll_back_to(std::size_t notification_count) {
  for (; notifications_.size() > notification_count; notifications_.pop_back()) {
    total_bytes_ -= notifications_.back().get_memory_size();
    encodings_.erase(encode(notifications_.back()));
  }
}

}  // namespace quorate
