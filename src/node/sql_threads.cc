#include "node/sql_threads.h"

#include <algorithm>
#include <cstdlib>

#include "runtime/disk_temporary_storage.h"

namespace quorate {
namespace {

// The default is not /tmp, because that is often in memory.
std::filesystem::path get_temporary_directory() {
  const char* const directory = secure_getenv("TMPDIR");
  return directory != nullptr && *directory != '\0' ? directory : "/var/tmp";
}

}  // namespace

SqlThreads::SqlThreads(EpollEventLoop& commit_loop, TransactionManager& transaction_manager,
                       std::size_t thread_count) {
  std::size_t cores_per_thread = 1;
  if (getenv("X_IO")) cores_per_thread = 2;
  while (thread_count > 1 && threads_.size() < thread_count) {
    EpollEventLoop& loop = threads_.emplace_back("sql", cores_per_thread).get_loop();
    if (!getenv("X_NODELAY")) commit_loop.add_request_loop(loop);
    add_database(loop, transaction_manager);
  }
  add_database(commit_loop, transaction_manager);
}

void SqlThreads::add_database(EpollEventLoop& loop, TransactionManager& transaction_manager) {
  TemporaryStorage* const storage =
      temporary_storages_
          .emplace_back(create_disk_temporary_storage(loop, get_temporary_directory()))
          .get();
  if (databases_.empty()) {
    databases_.emplace_back(loop, transaction_manager, storage);
  } else {
    databases_.emplace_back(loop, databases_.front(), storage);
  }
}

std::vector<Database*> SqlThreads::get_databases() {
  std::vector<Database*> databases;
  databases.reserve(databases_.size());
  for (Database& database : databases_) {
    databases.push_back(&database);
  }
  return databases;
}

void SqlThreads::stop() {
  std::ranges::for_each(threads_, &LoopThread::stop);
}

}  // namespace quorate
