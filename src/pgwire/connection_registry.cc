#include "pgwire/connection_registry.h"

#include <limits>

#include "pgwire/connection.h"
#include "runtime/crypto.h"
#include "sql/copy/big_endian.h"

namespace quorate::pgwire {
namespace {

// A random id, unlike a counter, adds 31 bits to what a forged CancelRequest has to match.
std::int32_t generate_process_id() {
  const std::string bytes = generate_secret_bytes(sizeof(std::uint32_t));
  constexpr std::uint32_t kMaxProcessId = std::numeric_limits<std::int32_t>::max();
  return static_cast<std::int32_t>(1 + load_big_endian<std::uint32_t>(bytes) % kMaxProcessId);
}

}  // namespace

CancelKey ConnectionRegistry::add_connection(Connection& connection) {
  CancelKey key{.process_id = generate_process_id(),
                .secret = generate_secret_bytes(CancelKey::kSecretBytes)};
  const MutexLock lock(mutex_);
  while (
      !entries_.try_emplace(key.process_id, Entry{.secret = key.secret, .connection = &connection})
           .second) {
    key.process_id = generate_process_id();
  }
  return key;
}

void ConnectionRegistry::remove_connection(const CancelKey& key) {
  const MutexLock lock(mutex_);
  entries_.erase(key.process_id);
}

Result<void> ConnectionRegistry::reserve_session(const CancelKey& key,
                                                 const SessionOptions& options) {
  const MutexLock lock(mutex_);
  if (session_count_ >= max_sessions_) {
    return make_error(ErrorCode::kTooManyConnections,
                      "this writer already has its maximum of {} connections", max_sessions_);
  }
  ++session_count_;
  Entry& entry = entries_.at(key.process_id);
  entry.role_id = options.role_id;
  entry.role_name = options.user_name;
  return {};
}

void ConnectionRegistry::release_session() {
  const MutexLock lock(mutex_);
  --session_count_;
}

void ConnectionRegistry::cancel_statement(const CancelKey& key) const {
  const auto has_key = [&](std::int32_t process_id, const Entry& entry) {
    return process_id == key.process_id && are_secrets_equal(entry.secret, key.secret);
  };
  apply_action(has_key, &Connection::cancel_statement);
}

void ConnectionRegistry::terminate_connections(const Error& error) const {
  apply_action([](std::int32_t, const Entry&) { return true; },
               [error](Connection& connection) { connection.terminate(error); });
}

void ConnectionRegistry::terminate_role_sessions(ObjectId role_id, const Error& error) const {
  apply_action([&](std::int32_t, const Entry& entry) { return entry.role_id == role_id; },
               [error](Connection& connection) { connection.terminate(error); });
}

void ConnectionRegistry::apply_action(
    absl::FunctionRef<bool(std::int32_t, const Entry&)> is_selected, const Action& action) const {
  std::vector<std::pair<std::int32_t, EventLoop*>> targets;
  {
    const MutexLock lock(mutex_);
    for (const auto& [process_id, entry] : entries_) {
      if (is_selected(process_id, entry)) {
        targets.emplace_back(process_id, &entry.connection->get_loop());
      }
    }
  }
  for (const auto& [process_id, loop] : targets) {
    loop->dispatch([this, process_id, loop, action] {
      if (Connection* const connection = find_connection(process_id, *loop)) action(*connection);
    });
  }
}

Connection* ConnectionRegistry::find_connection(std::int32_t process_id,
                                                const EventLoop& loop) const {
  const MutexLock lock(mutex_);
  const auto entry = entries_.find(process_id);
  if (entry == entries_.end() || &entry->second.connection->get_loop() != &loop) return nullptr;
  return entry->second.connection;
}

absl::btree_map<ObjectId, std::string> ConnectionRegistry::get_session_roles() const {
  const MutexLock lock(mutex_);
  absl::btree_map<ObjectId, std::string> roles;
  for (const auto& [process_id, entry] : entries_) {
    if (entry.role_id && entry.role_id != kSuperuserId) {
      roles.try_emplace(*entry.role_id, entry.role_name);
    }
  }
  return roles;
}

}  // namespace quorate::pgwire
