#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "runtime/loop_thread.h"
#include "sql/session/database.h"

namespace quorate {

// The threads on which a writer executes SQL, each with its own Database.
class SqlThreads {
 public:
  // commit_loop also gets a Database. If thread_count is 1, that is the only one.
  SqlThreads(EpollEventLoop& commit_loop, TransactionManager& transaction_manager,
             std::size_t thread_count);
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
