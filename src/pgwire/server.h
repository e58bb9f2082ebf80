#pragma once

#include <chrono>
#include <cstddef>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/event_loop.h"
#include "runtime/stream.h"

namespace quorate {
class Database;
class TransactionManager;
}  // namespace quorate

namespace quorate::pgwire {

struct ServerOptions {
  // The superuser. Only keys derived from password are kept.
  std::string user;
  std::string password;
  std::string database_name;
  // Determines the salts of the superuser and of unknown users. If they differed between writers or
  // restarts, the constant salt of a stored role would reveal that it exists.
  std::string cluster_secret;
  // Refuses sessions on unencrypted connections.
  bool requires_tls = false;
  // Authenticated connections beyond this count are refused with kTooManyConnections.
  std::size_t max_connections = 10'000;
  // A connection that has not authenticated within this time is closed.
  Duration startup_timeout = std::chrono::seconds(60);
  // A request that has waited longer behind those of other clients starts no transaction.
  Duration queue_timeout = std::chrono::seconds(2);
  // The threads after this many serve only a few connections each.
  std::size_t regular_thread_count = SIZE_MAX;
};

// Serves the PostgreSQL protocol 3.0 with one fiber per connection. Not thread-safe. Like every
// object that schedules tasks, it must live as long as the loops run.
class Server {
 public:
  // loop accepts connections. Each database serves a share of them, on the thread of its own loop.
  Server(EventLoop& loop, Listener& listener, TransactionManager& transaction_manager,
         const std::vector<Database*>& databases, const ServerOptions& options);
  ~Server();

  // From now on the listener is open exactly while transaction_manager is available, so that
  // clients with a host list move on to another writer. Fails if the address cannot be bound.
  Result<void> start();

  // Closes the listener and ends each connection with kAdminShutdown as soon as it is idle or its
  // statement has been interrupted. Commits that have started complete and are acknowledged.
  // Poll get_connection_count for the end.
  void shut_down();

  [[nodiscard]] std::size_t get_connection_count() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace quorate::pgwire
