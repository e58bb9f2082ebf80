#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "runtime/event_loop.h"
#include "sql/catalog/schema.h"

namespace quorate {

// What pg_stat_activity shows of a session. Times are in the representation of timestamptz.
struct SessionActivity {
  // Points to a literal.
  std::string_view state = "idle";
  std::int64_t state_change = 0;
  std::optional<std::int64_t> transaction_start;
  std::optional<std::int64_t> query_start;
  // If not null, stands for query, which saves a copy per statement. Null outside the registry.
  std::shared_ptr<const std::string> shared_query;
  std::string query;

  std::int32_t process_id = 0;
  ObjectId role_id = 0;
  std::int64_t session_start = 0;
  std::string user_name;
  std::string client_address;
  std::string application_name;
};

enum class SessionSignal : std::uint8_t { kCancel, kTerminate };

// The sessions on all threads of a writer. Thread-safe. Statements do not take its lock.
class SessionRegistry {
  // The process id, and a serial number that is never reused.
  using Key = std::pair<std::int32_t, std::uint64_t>;

 public:
  // Registers a session for as long as it lives. Created and destroyed on the thread of its loop.
  class Entry {
   public:
    // handle_signal is called on the thread of loop, and must not suspend.
    Entry(SessionRegistry& registry, EventLoop& loop, SessionActivity activity,
          std::function<void(SessionSignal)> handle_signal);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // Only a reader of the registry can contend for the lock.
    void update_activity(const auto& update) {
      const MutexLock lock(mutex_);
      update(activity_);
    }

    [[nodiscard]] SessionActivity copy_activity() const;
    [[nodiscard]] bool has_query(std::string_view query) const;

   private:
    friend class SessionRegistry;

    mutable Mutex mutex_;
    SessionActivity activity_ ABSL_GUARDED_BY(mutex_);
    SessionRegistry& registry_;
    EventLoop& loop_;
    std::function<void(SessionSignal)> handle_signal_;
    Key key_;
  };

  [[nodiscard]] std::vector<SessionActivity> list_sessions() const;
  [[nodiscard]] std::optional<SessionActivity> find_session(std::int32_t process_id) const;

  // Does nothing if the session ends before its thread receives the signal.
  void send_signal(std::int32_t process_id, SessionSignal signal) const;

 private:
  [[nodiscard]] const Entry* find_process_entry(std::int32_t process_id) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Only the thread of the entry may use the result.
  [[nodiscard]] const Entry* find_entry(Key key) const;

  // Acquired before that of an entry.
  mutable Mutex mutex_;
  std::map<Key, const Entry*> entries_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t next_serial_number_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace quorate
