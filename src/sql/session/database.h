#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "runtime/event_loop.h"
#include "runtime/temporary_storage.h"
#include "sql/catalog/role.h"
#include "sql/catalog/system_objects.h"
#include "txn/transaction_manager.h"

namespace quorate {

class MemoryPool;
class SqlMetricsRecorder;
struct SharedState;
struct WriterState;

// The SQL layer of one thread of a writer: the state that its sessions share. Not thread-safe.
class Database {
 public:
  // The arguments must outlive the database, which must outlive its sessions. Without
  // temporary_storage, statements keep all their data in memory.
  Database(EventLoop& loop, TransactionManager& transaction_manager,
           TemporaryStorage* temporary_storage = nullptr);
  // For another thread of the writer to which sibling belongs.
  Database(EventLoop& loop, const Database& sibling, TemporaryStorage* temporary_storage = nullptr);
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;
  ~Database();

  [[nodiscard]] EventLoop& get_loop() const;

  // Returns whether statements can be executed now.
  [[nodiscard]] bool is_available() const;

  // Reads the newest catalog, which can suspend.
  Result<std::optional<RoleSchema>> find_role(std::string_view name);

  // For adding tables and functions before the first session is created.
  SystemObjects& get_system_objects();

  // Returns the pool of the whole writer, which initially has no limit.
  MemoryPool& get_memory_pool();

  // Thread-safe.
  [[nodiscard]] const SqlMetricsRecorder& get_metrics() const;

 private:
  friend class Session;

  Database(EventLoop& loop, TransactionManager& transaction_manager,
           TemporaryStorage* temporary_storage, std::shared_ptr<WriterState> writer_state);

  std::shared_ptr<WriterState> writer_state_;
  std::unique_ptr<SharedState> state_;
};

}  // namespace quorate
