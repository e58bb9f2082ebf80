#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>

#include "base/result.h"
#include "pgwire/startup.h"

namespace quorate::pgwire {

class Connection;

// The open connections of a server, with or without a session.
class ConnectionRegistry {
 public:
  explicit ConnectionRegistry(std::size_t max_sessions) : max_sessions_(max_sessions) {}

  // Returns a key with an unused process id and an unpredictable secret.
  CancelKey add_connection(Connection& connection);
  void remove_connection(const CancelKey& key);

  // Fails with kTooManyConnections.
  Result<void> reserve_session(const CancelKey& key, const SessionOptions& options);
  void release_session() { --session_count_; }

  // Does nothing unless key is that of an open connection.
  void cancel_statement(const CancelKey& key) const;

  void terminate_connections(const Error& error) const;
  void terminate_role_sessions(ObjectId role_id, const Error& error) const;

  // Returns the id and name of each stored role that has a session.
  [[nodiscard]] absl::btree_map<ObjectId, std::string> get_session_roles() const;

  [[nodiscard]] std::size_t get_connection_count() const { return entries_.size(); }

 private:
  struct Entry {
    std::string secret;
    Connection* connection;
    // Set by reserve_session.
    std::optional<ObjectId> role_id;
    std::string role_name;
  };

  std::size_t max_sessions_;
  std::size_t session_count_ = 0;
  absl::btree_map<std::int32_t, Entry> entries_;
};

}  // namespace quorate::pgwire
