#include "sql/session/database.h"

#include "sql/builtins/activity_objects.h"
#include "sql/builtins/cursor_table.h"
#include "sql/builtins/lock_objects.h"
#include "sql/builtins/session_functions.h"
#include "sql/context/session_context.h"
#include "sql/ddl/table_verification.h"
#include "sql/replication/replication_objects.h"
#include "sql/system/monitoring_tables.h"
#include "sql/system/system_catalog.h"

namespace quorate {

Database::Database(EventLoop& loop, TransactionManager& transaction_manager,
                   TemporaryStorage* temporary_storage)
    : Database(loop, transaction_manager, temporary_storage,
               std::make_shared<WriterState>(loop, transaction_manager)) {}

Database::Database(EventLoop& loop, const Database& sibling, TemporaryStorage* temporary_storage)
    : Database(loop, sibling.state_->transaction_manager, temporary_storage,
               sibling.writer_state_) {}

Database::Database(EventLoop& loop, TransactionManager& transaction_manager,
                   TemporaryStorage* temporary_storage, std::shared_ptr<WriterState> writer_state)
    : writer_state_(std::move(writer_state)),
      state_(std::make_unique<SharedState>(loop, transaction_manager, temporary_storage,
                                           *writer_state_)) {
  writer_state_->threads.push_back(state_.get());
  state_->clock_step_delay.sample_clock(loop);
  state_->start_timestamp =
      make_timestamp_from_unix(loop.get_wall_time().time_since_epoch().count());
  add_system_catalog(state_->system_objects);
  add_monitoring_tables(state_->system_objects, transaction_manager);
  add_session_objects(state_->system_objects);
  add_activity_objects(state_->system_objects);
  add_cursor_table(state_->system_objects);
  add_lock_objects(state_->system_objects);
  add_replication_objects(state_->system_objects);
  add_verification_functions(state_->system_objects);
}

Database::~Database() {
  std::erase(writer_state_->threads, state_.get());
}

EventLoop& Database::get_loop() const {
  return state_->loop;
}

bool Database::is_available() const {
  return state_->transaction_manager.is_available();
}

Result<std::optional<RoleSchema>> Database::find_role(std::string_view name) {
  // A schema change is acknowledged only when every writer has applied it, so no snapshot lags.
  const std::unique_ptr<TransactionRunner> runner = state_->transaction_manager.create_runner();
  const std::unique_ptr<Transaction> transaction = TRY(runner->begin({}));
  const std::shared_ptr<const Catalog> catalog = TRY(state_->catalogs.get_catalog(*transaction));
  const RoleSchema* role = catalog->find_role(name);
  if (role == nullptr) return std::nullopt;
  return *role;
}

SystemObjects& Database::get_system_objects() {
  return state_->system_objects;
}

MemoryPool& Database::get_memory_pool() {
  return writer_state_->memory_pool;
}

const SqlMetricsRecorder& Database::get_metrics() const {
  return state_->metrics;
}

}  // namespace quorate
