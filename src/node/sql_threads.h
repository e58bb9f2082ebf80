#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "node/cluster_config.h"
#include "platform/loop_thread.h"
#include "sql/session/database.h"

namespace quorate {

struct SqlThreadPlan {
  std::size_t thread_count = 1;
  // Further threads that each serve only a few connections. With them, a small pool can use the
  // cores of the host's other writers while those are idle.
  std::size_t extra_thread_count = 0;
  // Each of several threads passes its socket I/O to another one while it is busy.
  bool has_io_threads = false;
};

// Plans for the cores that writer, which is one of nodes, does not share with the others.
[[nodiscard]] SqlThreadPlan plan_sql_threads(std::optional<std::size_t> configured_count,
                                             const NodeConfig& writer,
                                             std::span<const NodeConfig> nodes,
                                             std::size_t host_core_count);

// The threads on which a writer executes SQL, each with its own Database.
class SqlThreads {
 public:
  // commit_loop also gets a Database. If plan.thread_count is 1, that is the only one. The
  // databases of the extra threads follow those of the others.
  SqlThreads(EpollEventLoop& commit_loop, TransactionManager& transaction_manager,
             const SqlThreadPlan& plan);
  ~SqlThreads() { stop(); }

  [[nodiscard]] std::vector<Database*> get_databases();

  // Call before destroying anything that the threads use.
  void stop();

 private:
  void add_database(EpollEventLoop& loop, TransactionManager& transaction_manager);

  std::deque<LoopThread> threads_;
  std::vector<std::unique_ptr<TemporaryStorage>> temporary_storages_;
  std::deque<Database> databases_;
};

}  // namespace quorate
