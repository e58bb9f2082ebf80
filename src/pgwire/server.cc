#include "pgwire/server.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "pgwire/connection.h"
#include "pgwire/limits.h"
#include "runtime/fiber.h"
#include "sql/session/database.h"
#include "txn/transaction_manager.h"

namespace quorate::pgwire {
namespace {

// Address space for the deepest statement that the parser accepts.
constexpr std::size_t kFiberStackBytes = 8 * kMebibyte;
constexpr Duration kAvailabilityPollInterval = std::chrono::milliseconds(20);
constexpr Duration kRolePollInterval = std::chrono::seconds(1);
// Sockets accepted beyond max_connections, for cancel requests and clients that are still to be
// refused with an error message.
constexpr std::size_t kSpareConnectionCount = 5'000;

}  // namespace

class Server::State {
 public:
  State(EventLoop& loop, Listener& listener, TransactionManager& transaction_manager,
        Database& database, ServerOptions options)
      : listener_(listener),
        transaction_manager_(transaction_manager),
        max_socket_count_(options.max_connections + kSpareConnectionCount),
        environment_{.loop = &loop,
                     .database = &database,
                     .database_name = std::move(options.database_name),
                     .requires_tls = options.requires_tls,
                     .startup_timeout = options.startup_timeout,
                     .authenticator = Authenticator(database, options.user, options.password,
                                                    options.cluster_secret),
                     .registry = ConnectionRegistry(options.max_connections)},
        fibers_(loop, kFiberStackBytes) {}

  Result<void> start() {
    // Binding at once reports an unusable address at startup.
    TRY(open_listener());
    poll_availability();
    fibers_.spawn([this] { poll_roles(); });
    return {};
  }

  void shut_down() {
    is_shutting_down_ = true;
    close_listener();
    environment_.registry.terminate_connections(
        make_error(ErrorCode::kAdminShutdown,
                   "terminating connection because the writer is shutting down")
            .value());
  }

  [[nodiscard]] std::size_t get_connection_count() const {
    return environment_.registry.get_connection_count();
  }

 private:
  void poll_availability() {
    if (is_shutting_down_) return;
    if (!transaction_manager_.is_available()) {
      close_listener();
    } else if (!is_listening_) {
      const Result<void> opened = open_listener();
      if (!opened && !has_logged_open_failure_) {
        spdlog::error("cannot accept clients: {}", opened.error()->message);
      }
      has_logged_open_failure_ = !opened;
    }
    environment_.loop->schedule(kAvailabilityPollInterval, [this] { poll_availability(); });
  }

  // Ends the sessions of dropped roles, which could otherwise keep a snapshot from before the drop.
  void poll_roles() {
    while (!is_shutting_down_) {
      sleep_fiber(kRolePollInterval);
      for (const auto& [id, name] : environment_.registry.get_session_roles()) {
        const Result<std::optional<RoleSchema>> role = environment_.database->find_role(name);
        if (!role || (role->has_value() && (*role)->id == id)) continue;
        environment_.registry.terminate_role_sessions(
            id, make_error(ErrorCode::kAdminShutdown,
                           R"(terminating connection because role "{}" was dropped)", name)
                    .value());
      }
    }
  }

  Result<void> open_listener() {
    TRY(listener_.open([this](std::unique_ptr<Stream> stream) { accept(std::move(stream)); }));
    is_listening_ = true;
    return {};
  }

  void close_listener() {
    if (std::exchange(is_listening_, false)) listener_.close();
  }

  void accept(std::unique_ptr<Stream> stream) {
    if (get_connection_count() >= max_socket_count_) {
      stream->close();
      return;
    }
    fibers_.spawn([connection = std::make_unique<Connection>(environment_, std::move(stream))] {
      connection->run();
    });
  }

  Listener& listener_;
  TransactionManager& transaction_manager_;
  std::size_t max_socket_count_;
  bool is_listening_ = false;
  bool has_logged_open_failure_ = false;
  bool is_shutting_down_ = false;
  ConnectionEnvironment environment_;
  // Declared last, so that the connections are destroyed before their environment.
  FiberGroup fibers_;
};

Server::Server(EventLoop& loop, Listener& listener, TransactionManager& transaction_manager,
               Database& database, ServerOptions options)
    : state_(std::make_unique<State>(loop, listener, transaction_manager, database,
                                     std::move(options))) {}

Server::~Server() = default;

Result<void> Server::start() {
  return state_->start();
}

void Server::shut_down() {
  state_->shut_down();
}

std::size_t Server::get_connection_count() const {
  return state_->get_connection_count();
}

}  // namespace quorate::pgwire
