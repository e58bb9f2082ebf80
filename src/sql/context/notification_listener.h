#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "sql/context/notification_log.h"

namespace quorate {

class NotificationListener;
class SessionContext;
struct SharedState;

using ReceivedNotifications = std::vector<std::shared_ptr<const ReceivedNotification>>;

// Reads the notifications of all writers from the page cache, for the listeners of one thread. It
// runs only while there are any.
class NotificationPoller {
 public:
  explicit NotificationPoller(SharedState& shared);

  // Passes each new notification to the listeners of its channel. runner must be unused.
  Result<void> poll_notifications(TransactionRunner& runner);

  // Must follow a successful poll_notifications without a suspension.
  void add_listener(const std::string& channel, NotificationListener& listener);
  void remove_listener(const std::string& channel, NotificationListener& listener);

 private:
  void run_polling_loop();
  void deliver_batch(NotificationBatch batch);
  // Ends all listeners if a batch may have expired unread.
  void check_continuity();

  SharedState& shared_;
  // In the order of their LISTEN.
  std::map<std::string, std::vector<NotificationListener*>> listeners_by_channel_;
  LanePositions positions_;
  // When the last successful poll started.
  MonotonicTime last_poll_time_;
  bool is_polling_ = false;
  bool has_polling_loop_ = false;
};

// The channels of one session, and the notifications that it has yet to send to its client.
class NotificationListener {
 public:
  explicit NotificationListener(SessionContext& context);
  NotificationListener(const NotificationListener&) = delete;
  NotificationListener& operator=(const NotificationListener&) = delete;
  ~NotificationListener();

  // Starts to collect the notifications of channel, until the transaction ends without a LISTEN.
  Result<void> prepare_channel(const std::string& channel);
  // Records a LISTEN, which requires prepare_channel, or an UNLISTEN. An empty name stands for all.
  void add_change(std::string channel, bool is_removal);
  [[nodiscard]] std::size_t get_change_count() const { return changes_.size(); }
  void roll_back_to(std::size_t change_count) { changes_.resize(change_count); }
  void end_transaction(bool is_committed);
  // Takes effect at once.
  void remove_all_channels();

  // Call after a commit with notifications, so that they precede the end of the response.
  void receive_own_notifications();

  void add_notification(const std::shared_ptr<const ReceivedNotification>& received);
  // Removes all channels, and closes the connection with error.
  void close_session(const Error& error);
  // Requires that no transaction is open.
  ReceivedNotifications take_notifications();

 private:
  struct Change {
    std::string channel;
    bool is_removal = false;
  };

  // Stops collecting for the channels that are not in committed_channels_.
  void drop_unused_channels();

  SessionContext& context_;
  NotificationPoller& poller_;
  std::set<std::string> committed_channels_;
  // Those for which the poller has this listener.
  std::set<std::string> collected_channels_;
  std::vector<Change> changes_;
  ReceivedNotifications queue_;
  std::size_t queued_bytes_ = 0;
};

}  // namespace quorate
