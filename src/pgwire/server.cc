#include "pgwire/server.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <deque>
#include <list>
#include <numeric>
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
// A large pool takes less CPU time on fewer threads. See journal/decisions/committer.md.
constexpr std::size_t kConnectionsPerExtraThread = 2;

Error make_shutdown_error() {
  return make_error(ErrorCode::kAdminShutdown,
                    "terminating connection because the writer is shutting down")
      .value();
}

// What the server keeps for each thread that serves connections.
struct ConnectionThread {
  ConnectionThread(Database& database, ConnectionRegistry& registry,
                   const AdmissionPolicy& admission, const ServerOptions& options)
      : environment{.loop = &database.get_loop(),
                    .database = &database,
                    .database_name = options.database_name,
                    .requires_tls = options.requires_tls,
                    .startup_timeout = options.startup_timeout,
                    .authenticator = Authenticator(database, options.user, options.password,
                                                   options.cluster_secret),
                    .registry = registry,
                    .admission = admission,
                    .fibers = &fibers},
        fibers(database.get_loop(), kFiberStackBytes) {}

  [[nodiscard]] std::size_t get_connection_count() const { return connection_count; }

  // Thread-safe.
  void spawn_fiber(Task body) {
    environment.loop->dispatch(
        [this, body = std::move(body)]() mutable { fibers.spawn(std::move(body)); });
  }

  // An idle connection has no fiber. Its next request gets the most recently used stack, which is
  // still in the processor's cache.
  void serve_connection(std::list<Connection>::iterator connection) {
    if (connection->run() == ConnectionState::kEnded) {
      remove_connection(connection);
      return;
    }
    connection->call_when_runnable(
        [this, connection] { fibers.spawn([this, connection] { serve_connection(connection); }); });
  }

  void remove_connection(std::list<Connection>::iterator connection) {
    connections.erase(connection);
    --connection_count;
  }

  [[nodiscard]] bool is_full() const {
    return is_extra && connection_count >= kConnectionsPerExtraThread;
  }

  bool is_extra = false;
  std::atomic<std::size_t> connection_count = 0;
  ConnectionEnvironment environment;
  std::list<Connection> connections;
  // Declared last, because the fibers use the connections.
  FiberGroup fibers;
};

}  // namespace

class Server::State {
 public:
  State(EventLoop& loop, Listener& listener, TransactionManager& transaction_manager,
        const std::vector<Database*>& databases, const ServerOptions& options)
      : listener_(listener),
        transaction_manager_(transaction_manager),
        max_socket_count_(options.max_connections + kSpareConnectionCount),
        loop_(loop),
        registry_(options.max_connections),
        admission_{.queue_timeout = options.queue_timeout},
        last_available_time_(loop.get_time()) {
    for (Database* const database : databases) {
      const bool is_extra =
          threads_.size() >= options.regular_thread_count && &database->get_loop() != &loop;
      threads_.emplace_back(*database, registry_, admission_, options).is_extra = is_extra;
    }
  }

  Result<void> start() {
    // Binding at once reports an unusable address at startup.
    TRY(open_listener());
    poll_availability();
    threads_.front().spawn_fiber([this] { poll_roles(); });
    return {};
  }

  void shut_down() {
    is_shutting_down_ = true;
    close_listener();
    registry_.terminate_connections(make_shutdown_error());
  }

  [[nodiscard]] std::size_t get_connection_count() const {
    return std::transform_reduce(threads_.begin(), threads_.end(), std::size_t{0}, std::plus(),
                                 std::mem_fn(&ConnectionThread::get_connection_count));
  }

 private:
  void poll_availability() {
    if (is_shutting_down_) return;
    const bool is_available = transaction_manager_.can_commit();
    if (is_available) last_available_time_ = loop_.get_time();
    admission_.outage_duration = loop_.get_time() - last_available_time_;
    if (!is_available) {
      close_listener();
    } else if (!is_listening_) {
      const Result<void> opened = open_listener();
      if (!opened && !has_logged_open_failure_) {
        spdlog::error("cannot accept clients: {}", opened.error()->message);
      }
      has_logged_open_failure_ = !opened;
    }
    loop_.schedule(kAvailabilityPollInterval, [this] { poll_availability(); });
  }

  // Ends the sessions of dropped roles, which could otherwise keep a snapshot from before the drop.
  void poll_roles() {
    while (!is_shutting_down_) {
      sleep_fiber(kRolePollInterval);
      for (const auto& [id, name] : registry_.get_session_roles()) {
        const Result<std::optional<RoleSchema>> role =
            threads_.front().environment.database->find_role(name);
        if (!role || (role->has_value() && (*role)->id == id)) continue;
        registry_.terminate_role_sessions(
            id, make_error(ErrorCode::kAdminShutdown,
                           R"(terminating connection because role "{}" was dropped)", name)
                    .value());
      }
    }
  }

  Result<void> open_listener() {
    TRY(listener_.open_for_any_loop(std::bind_front(&State::accept, this)));
    is_listening_ = true;
    return {};
  }

  void close_listener() {
    if (std::exchange(is_listening_, false)) listener_.close();
  }

  // The only connection is served by loop_, which saves each commit two wake-ups of a thread. Any
  // other one avoids loop_. A connection never moves, because its plans belong to its thread.
  ConnectionThread& choose_thread() {
    const bool is_only_connection = get_connection_count() == 0;
    return *std::ranges::min_element(threads_, {}, [&](const ConnectionThread& thread) {
      return std::tuple((thread.environment.loop == &loop_) != is_only_connection, thread.is_full(),
                        thread.get_connection_count());
    });
  }

  void accept(Listener::StreamFactory create_stream) {
    if (get_connection_count() >= max_socket_count_) {
      create_stream(loop_)->close();
      return;
    }
    ConnectionThread& thread = choose_thread();
    ++thread.connection_count;
    thread.spawn_fiber([this, &thread, create_stream = std::move(create_stream)]() mutable {
      const auto connection = thread.connections.emplace(
          thread.connections.end(), thread.environment, create_stream(*thread.environment.loop));
      // A shutdown that began before the connection was registered has not terminated it.
      if (is_shutting_down_) connection->terminate(make_shutdown_error());
      thread.serve_connection(connection);
    });
  }

  Listener& listener_;
  TransactionManager& transaction_manager_;
  std::size_t max_socket_count_;
  bool is_listening_ = false;
  bool has_logged_open_failure_ = false;
  std::atomic<bool> is_shutting_down_ = false;
  EventLoop& loop_;
  ConnectionRegistry registry_;
  AdmissionPolicy admission_;
  MonotonicTime last_available_time_;
  std::deque<ConnectionThread> threads_;
};

Server::Server(EventLoop& loop, Listener& listener, TransactionManager& transaction_manager,
               const std::vector<Database*>& databases, const ServerOptions& options)
    : state_(std::make_unique<State>(loop, listener, transaction_manager, databases, options)) {}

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
