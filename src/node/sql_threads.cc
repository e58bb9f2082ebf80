#include "node/sql_threads.h"

#include <algorithm>
#include <cstdlib>

#include "platform/disk_temporary_storage.h"

namespace quorate {
namespace {

// See journal/decisions/committer.md. Several threads take a quarter more CPU time per commit, so
// with fewer cores, one loop and its I/O threads are faster.
constexpr std::size_t kMinDefaultThreadCount = 3;
constexpr std::size_t kMaxDefaultThreadCount = 8;

// The default is not /tmp, because that is often in memory.
std::filesystem::path get_temporary_directory() {
  const char* const directory = secure_getenv("TMPDIR");
  return directory != nullptr && *directory != '\0' ? directory : "/var/tmp";
}

}  // namespace

SqlThreadPlan plan_sql_threads(std::optional<std::size_t> configured_count,
                               const NodeConfig& writer, std::span<const NodeConfig> nodes,
                               std::size_t host_core_count) {
  const auto count_nodes_on_host = [&](NodeRole role) -> std::size_t {
    return std::ranges::count_if(nodes, [&](const NodeConfig& node) {
      return node.role == role && node.address.host == writer.address.host;
    });
  };
  std::size_t core_count = host_core_count / count_nodes_on_host(NodeRole::kWriter);
  if (count_nodes_on_host(NodeRole::kStorage) > 0) core_count = core_count * 2 / 3;
  const std::size_t thread_count = configured_count.value_or(
      core_count < kMinDefaultThreadCount
          ? 1
          : std::clamp(core_count - 1, kMinDefaultThreadCount, kMaxDefaultThreadCount));
  const std::size_t max_count =
      configured_count || thread_count == 1
          ? thread_count
          : std::clamp(host_core_count / 2, thread_count, kMaxDefaultThreadCount);
  return {.thread_count = thread_count,
          .extra_thread_count = max_count - thread_count,
          .has_io_threads = core_count > 2 * thread_count};
}

SqlThreads::SqlThreads(EpollEventLoop& commit_loop, TransactionManager& transaction_manager,
                       const SqlThreadPlan& plan) {
  while (plan.thread_count > 1 && threads_.size() < plan.thread_count + plan.extra_thread_count) {
    EpollEventLoop& loop =
        threads_.emplace_back("sql", /*core_count=*/plan.has_io_threads ? 2 : 1).get_loop();
    commit_loop.add_request_loop(loop);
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
