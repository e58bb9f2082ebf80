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
  while (
      !entries_.try_emplace(key.process_id, Entry{.secret = key.secret, .connection = &connection})
           .second) {
    key.process_id = generate_process_id();
  }
  return key;
}

void ConnectionRegistry::remove_connection(const CancelKey& key) {
  entries_.erase(key.process_id);
}

Result<void> ConnectionRegistry::reserve_session(const CancelKey& key,
                                                 const SessionOptions& options) {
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

void ConnectionRegistry::cancel_statement(const CancelKey& key) const {
  const auto entry = entries_.find(key.process_id);
  if (entry != entries_.end() && are_secrets_equal(entry->second.secret, key.secret)) {
    entry->second.connection->cancel_statement();
  }
}

void ConnectionRegistry::terminate_connections(const Error& error) const {
  for (const auto& [process_id, entry] : entries_) {
    entry.connection->terminate(error);
  }
}

void ConnectionRegistry::terminate_role_sessions(ObjectId role_id, const Error& error) const {
  for (const auto& [process_id, entry] : entries_) {
    if (entry.role_id == role_id) entry.connection->terminate(error);
  }
}

absl::btree_map<ObjectId, std::string> ConnectionRegistry::get_session_roles() const {
  absl::btree_map<ObjectId, std::string> roles;
  for (const auto& [process_id, entry] : entries_) {
    if (entry.role_id && entry.role_id != kSuperuserId) {
      roles.try_emplace(*entry.role_id, entry.role_name);
    }
  }
  return roles;
}

}  // namespace quorate::pgwire
