#include "sql/context/notification_listener.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/context/session_context.h"

namespace quorate {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(5);
// The margin covers the staleness of a snapshot.
constexpr Duration kMaxPollGap = kNotificationRetention - std::chrono::seconds(10);
constexpr std::size_t kMaxQueuedBytes = std::size_t{256} << 20U;

NotificationPoller& get_poller(SharedState& shared) {
  if (!shared.notification_poller)
    shared.notification_poller = std::make_shared<NotificationPoller>(shared);
  return *shared.notification_poller;
}

}  // namespace

NotificationPoller::NotificationPoller(SharedState& shared) : shared_(shared) {}

Result<void> NotificationPoller::poll_notifications(TransactionRunner& runner) {
  // positions_ must follow ascending snapshots.
  while (is_polling_) {
    sleep_fiber(std::chrono::milliseconds(1));
  }
  is_polling_ = true;
  const absl::Cleanup end_poll = [this] { is_polling_ = false; };
  const MonotonicTime start_time = shared_.loop.get_time();
  const Result<std::unique_ptr<Transaction>> transaction = runner.begin({});
  check_continuity();
  if (!transaction) return Failure(transaction.error());
  const auto has_listener = [this](const Notification& notification) {
    return listeners_by_channel_.contains(notification.channel);
  };
  if (listeners_by_channel_.empty()) {
    positions_ = TRY(read_lane_ends(**transaction));
  } else {
    for (NotificationBatch& batch : TRY(read_batches(**transaction, positions_, has_listener))) {
      deliver_batch(std::move(batch));
    }
  }
  last_poll_time_ = start_time;
  return {};
}

void NotificationPoller::add_listener(const std::string& channel, NotificationListener& listener) {
  listeners_by_channel_[channel].push_back(&listener);
  if (!std::exchange(has_polling_loop_, true))
    shared_.background_fibers.spawn([this] { run_polling_loop(); });
}

void NotificationPoller::remove_listener(const std::string& channel,
                                         NotificationListener& listener) {
  std::vector<NotificationListener*>& listeners = listeners_by_channel_.at(channel);
  std::erase(listeners, &listener);
  if (listeners.empty()) listeners_by_channel_.erase(channel);
}

void NotificationPoller::run_polling_loop() {
  const std::unique_ptr<TransactionRunner> runner = shared_.transaction_manager.create_runner();
  for (sleep_fiber(kPollInterval); !listeners_by_channel_.empty(); sleep_fiber(kPollInterval)) {
    // check_continuity handles a lasting failure.
    std::ignore = poll_notifications(*runner);
  }
  has_polling_loop_ = false;
}

void NotificationPoller::deliver_batch(NotificationBatch batch) {
  for (Notification& notification : batch.notifications) {
    const auto entry = listeners_by_channel_.find(notification.channel);
    if (entry == listeners_by_channel_.end()) continue;
    const auto received = std::make_shared<const ReceivedNotification>(
        ReceivedNotification{batch.process_id, std::move(notification)});
    // A listener whose queue is full removes itself.
    for (NotificationListener* listener : std::vector(entry->second)) {
      listener->add_notification(received);
    }
  }
}

void NotificationPoller::check_continuity() {
  if (shared_.loop.get_time() - last_poll_time_ < kMaxPollGap) return;
  while (!listeners_by_channel_.empty()) {
    listeners_by_channel_.begin()->second.back()->close_session(
        make_error(ErrorCode::kAdminShutdown,
                   "terminating connection because it may have missed notifications while this "
                   "writer was paused or cut off")
            .value());
  }
}

NotificationListener::NotificationListener(SessionContext& context)
    : context_(context), poller_(get_poller(context.shared)) {}

NotificationListener::~NotificationListener() {
  remove_all_channels();
}

Result<void> NotificationListener::prepare_channel(const std::string& channel) {
  if (collected_channels_.contains(channel)) return {};
  // The notifications that have been acknowledged must not reach this listener.
  TRY(context_.independent_runner->synchronize());
  TRY(poller_.poll_notifications(*context_.independent_runner));
  collected_channels_.insert(channel);
  poller_.add_listener(channel, *this);
  return {};
}

void NotificationListener::add_change(std::string channel, bool is_removal) {
  changes_.push_back({std::move(channel), is_removal});
}

void NotificationListener::end_transaction(bool is_committed) {
  if (!is_committed) changes_.clear();
  for (auto& [channel, is_removal] : changes_) {
    if (channel.empty()) {
      committed_channels_.clear();
    } else if (is_removal) {
      committed_channels_.erase(channel);
    } else if (collected_channels_.contains(channel)) {
      committed_channels_.insert(std::move(channel));
    }
  }
  changes_.clear();
  drop_unused_channels();
}

void NotificationListener::remove_all_channels() {
  committed_channels_.clear();
  drop_unused_channels();
}

void NotificationListener::drop_unused_channels() {
  if (collected_channels_.size() == committed_channels_.size()) return;
  for (const std::string& channel : collected_channels_) {
    if (!committed_channels_.contains(channel)) poller_.remove_listener(channel, *this);
  }
  collected_channels_ = committed_channels_;
  std::erase_if(queue_, [&](const std::shared_ptr<const ReceivedNotification>& received) {
    if (committed_channels_.contains(received->notification.channel)) return false;
    queued_bytes_ -= received->notification.get_memory_size();
    return true;
  });
}

void NotificationListener::receive_own_notifications() {
  // After a failure, the polling loop delivers them.
  if (!committed_channels_.empty())
    std::ignore = poller_.poll_notifications(*context_.independent_runner);
}

void NotificationListener::add_notification(
    const std::shared_ptr<const ReceivedNotification>& received) {
  queue_.push_back(received);
  queued_bytes_ += received->notification.get_memory_size();
  if (queued_bytes_ > kMaxQueuedBytes) {
    close_session(make_error(ErrorCode::kProgramLimitExceeded,
                             "terminating connection because its unsent notifications exceed the "
                             "limit of {} bytes",
                             kMaxQueuedBytes)
                      .value());
  } else if (queue_.size() == 1 && context_.announce_notifications) {
    context_.announce_notifications();
  }
}

void NotificationListener::close_session(const Error& error) {
  remove_all_channels();
  if (context_.close_connection) context_.close_connection(error);
}

ReceivedNotifications NotificationListener::take_notifications() {
  queued_bytes_ = 0;
  return std::exchange(queue_, {});
}

}  // namespace quorate
