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
  while (!entries_.try_emplace(key.process_id, Entry{key.secret, &connection}).second) {
    key.process_id = generate_process_id();
  }
  return key;
}

void ConnectionRegistry::remove_connection(const CancelKey& key) {
  entries_.erase(key.process_id);
}

Result<void> ConnectionRegistry::reserve_session() {
  if (session_count_ >= max_sessions_) {
    return make_error(ErrorCode::kTooManyConnections,
                      "this writer already has its maximum of {} connections", max_sessions_);
  }
  ++session_count_;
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

}  // namespace quorate::pgwire
