#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <functional>

#include "base/mutex.h"
#include "base/result.h"
#include "pgwire/startup.h"

namespace quorate::pgwire {

class Connection;

// The open connections of a server, with or without a session. Thread-safe.
class ConnectionRegistry {
 public:
  explicit ConnectionRegistry(std::size_t max_sessions) : max_sessions_(max_sessions) {}

  // Returns a key with an unused process id and an unpredictable secret.
  CancelKey add_connection(Connection& connection);
  void remove_connection(const CancelKey& key);

  // Fails with kTooManyConnections.
  Result<void> reserve_session(const CancelKey& key, const SessionOptions& options);
  void release_session();

  // Does nothing unless key is that of an open connection.
  void cancel_statement(const CancelKey& key) const;

  void terminate_connections(const Error& error) const;
  void terminate_role_sessions(ObjectId role_id, const Error& error) const;

  // Returns the id and name of each stored role that has a session.
  [[nodiscard]] absl::btree_map<ObjectId, std::string> get_session_roles() const;

 private:
  struct Entry {
    std::string secret;
    Connection* connection;
    // Set by reserve_session.
    std::optional<ObjectId> role_id;
    std::string role_name;
  };

  using Action = std::function<void(Connection&)>;

  // Calls action for each selected connection, on its own thread, unless it has ended by then.
  void apply_action(absl::FunctionRef<bool(std::int32_t, const Entry&)> is_selected,
                    const Action& action) const;
  [[nodiscard]] Connection* find_connection(std::int32_t process_id, const EventLoop& loop) const;

  const std::size_t max_sessions_;
  mutable Mutex mutex_;
  std::size_t session_count_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::btree_map<std::int32_t, Entry> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace quorate::pgwire
