#include "sql/context/session_context.h"

#include "sql/catalog/database_locale.h"
#include "sql/catalog/row_conversion.h"
#include "sql/catalog/system_trees.h"
#include "sql/context/nested_executor.h"
#include "sql/context/notification_listener.h"
#include "sql/context/parallel_tasks.h"
#include "sql/context/temporary_objects.h"
#include "sql/plan/privileges.h"
#include "txn/conflict_error.h"
#include "txn/sharded_trees.h"
#include "types/formats/integer_format.h"

namespace quorate {
namespace {

constexpr std::int64_t kMaxUntrackedPollMicroseconds = 500'000;

bool shows_notice(const SettingValues& values, NoticeSeverity severity) {
  switch (severity) {
    case NoticeSeverity::kDebug:
      return values.shows_debug_messages;
    case NoticeSeverity::kLog:
      return values.shows_log_messages;
    case NoticeSeverity::kNotice:
      return values.shows_notices;
    case NoticeSeverity::kWarning:
      return values.shows_warnings;
    case NoticeSeverity::kInfo:
      break;
  }
  return true;
}

}  // namespace

SessionContext::SessionContext(SharedState& shared_state, ResultSink& result_sink,
                               const SessionOptions& options)
    : shared(shared_state),
      sink(result_sink),
      process_id(options.process_id),
      runner(shared.transaction_manager.create_runner()),
      independent_runner(runner->create_nested_runner()),
      close_connection(options.close_connection),
      announce_notifications(options.announce_notifications) {
  user_name = session_user_name = options.user_name;
  role_id = session_role_id = options.role_id;
  superuser_name = options.superuser_name;
  database_name = options.database_name;
  rows_per_scan_step = options.rows_per_scan_step.value_or(rows_per_scan_step);
  rows_per_scan_range = options.rows_per_scan_range.value_or(rows_per_scan_range);
  max_memory_run_count = options.max_memory_run_count.value_or(max_memory_run_count);
  max_locked_leaf_count = options.max_locked_leaf_count.value_or(max_locked_leaf_count);
  changes.max_memory_bytes = options.max_change_memory_bytes.value_or(changes.max_memory_bytes);
  writer_slot = shared.transaction_manager.get_writer_epoch().slot;
  evaluation.read_clock = [this, used_timestamp = std::int64_t{0}]() mutable {
    // The time must follow those of the transactions to which this one loses.
    const bool has_new_lock = transaction != nullptr && transaction->enforce_leaf_conflicts();
    // The locks of earlier statements exclude shared locks only from here on, so this statement
    // counts as starting now, unless its timestamp has been used.
    std::int64_t& timestamp = evaluation.statement_timestamp;
    if (has_new_lock && timestamp != used_timestamp &&
        timestamp != evaluation.transaction_timestamp) {
      const std::int64_t old_timestamp = std::exchange(timestamp, read_clock());
      transaction_state.replay_log.replace_timestamp(old_timestamp, timestamp);
    }
    used_timestamp = timestamp;
    return read_clock();
  };
  evaluation.random = {.seed_high = shared.loop.generate_random(),
                       .seed_low = shared.loop.generate_random()};
  evaluation.object_names = &name_resolver_;
  const auto describe_tree = [this](TreeId tree) { return shared.catalogs.describe_tree(tree); };
  runner->set_tree_describer(describe_tree);
  independent_runner->set_tree_describer(describe_tree);
}

SessionContext::~SessionContext() {
  release_temporary_objects();
}

void SessionContext::release_temporary_objects() {
  const std::unique_ptr<TemporaryObjects> objects = std::move(temporary_objects);
  if (objects && !objects->get_trees().is_empty())
    shared.background_fibers.spawn(objects->get_trees().extract_data());
}

UniqueId SessionContext::generate_unique_id() {
  return id_generator_.generate_id(shared.transaction_manager.get_writer_epoch(),
                                   shared.writer.id_block_count);
}

Result<void> SessionContext::run_scan_tasks(const ScanProgress& work, ScanTask task) {
  return run_parallel_tasks(*this, work, task);
}

void SessionContext::report_progress(const ScanProgress& progress) {
  shared.writer.scans.set_progress(this, {progress, process_id});
}

MemoryLimits SessionContext::get_memory_limits(MemoryUse use) const {
  const SettingValues& values = settings.get_values();
  const std::size_t threshold_bytes =
      use == MemoryUse::kQuery ? values.work_memory_bytes : values.maintenance_memory_bytes;
  return {.spill_threshold_bytes = threshold_bytes,
          .max_bytes = threshold_bytes + kMaxUnspillableBytes,
          .temporary_storage = shared.temporary_storage,
          .max_file_bytes = values.max_temporary_file_bytes,
          .pool = &shared.writer.memory_pool};
}

bool SessionContext::is_loading_dump() const {
  if (!get_explicit_search_path().empty()) return false;
  const Result<SettingValue> setting = settings.get_setting("check_function_bodies");
  return setting && !parse_bool(setting->value).value_or(true);
}

SearchPath SessionContext::resolve_search_path() const {
  SearchPath path = get_explicit_search_path();
  if (!catalog->has_temporary_objects() || std::ranges::count(path, kTemporaryNamespaceId) > 0)
    return path;
  // Another role must not replace the tables of a routine that runs as the superuser.
  const auto has_owner = [&](const auto& entry) {
    return catalog->find_option({entry.first}, kOwnerOptionName) != nullptr;
  };
  const bool is_last =
      definer_depth > 0 && std::ranges::any_of(catalog->list_temporary_objects(), has_owner);
  path.insert(is_last ? path.end() : path.begin(), kTemporaryNamespaceId);
  return path;
}

SearchPath SessionContext::get_explicit_search_path() const {
  SearchPath path;
  for (const std::string& name : settings.get_values().search_path) {
    const std::optional<ObjectId> id = catalog->find_namespace(name == "$user" ? user_name : name);
    if (id == kTemporaryNamespaceId && !path.empty() && !catalog->has_temporary_objects()) continue;
    if (id && std::ranges::count(path, *id) == 0 && may_use_namespace(*catalog, role_id, *id)) {
      path.push_back(*id);
    }
  }
  return path;
}

Result<RoleSwitch::Role> SessionContext::resolve_role(std::string_view name) const {
  if (has_fixed_role) {
    return make_error(ErrorCode::kInsufficientPrivilege,
                      "cannot set the role inside a SECURITY DEFINER routine, or in code that "
                      "runs as another role than the session's");
  }
  ObjectId id = name == kNoRole ? session_role_id : kSuperuserId;
  if (name != kNoRole && name != superuser_name) {
    const RoleSchema* role = catalog->find_role(name);
    if (role == nullptr || name == kPublicRoleName)
      return make_error(ErrorCode::kInvalidParameterValue, R"(role "{}" does not exist)", name);
    id = role->id;
  }
  if (id != session_role_id && !is_superuser(*catalog, session_role_id)) {
    return make_error(ErrorCode::kInsufficientPrivilege,
                      R"(permission denied to set role "{}": "{}" is not a superuser)", name,
                      session_user_name);
  }
  return Role{id, is_superuser(*catalog, id)};
}

void SessionContext::apply_role(const SettingValues& values) {
  role_id = values.role_id.value_or(session_role_id);
  user_name = values.role_id ? values.texts.at("role") : session_user_name;
  settings.set_superuser(is_superuser(*catalog, role_id));
  // A replay checks the privileges of only one role.
  transaction_state.replay_log.stop_recording();
}

Result<RowLockOutcome> SessionContext::try_lock_row(const TableSchema& table,
                                                    std::string_view row_key, ReadMode mode) {
  if (is_temporary_id(table.id)) return RowLockOutcome::kAcquired;
  return get_locks().try_lock_row(
      table, row_key, mode == ReadMode::kExclusive ? LockMode::kExclusive : LockMode::kShared);
}

// The holders of the skipped rows are about to change them, which must not fail this transaction.
// But one that keeps polling for a row must learn that its snapshot is outdated.
ReadMode SessionContext::get_skipping_read_mode() const {
  const bool is_polling = settings.get_isolation() != IsolationLevel::kReadCommitted &&
                          (!locks_ || locks_->get_transaction_lock_count() == 0) &&
                          evaluation.statement_timestamp - evaluation.transaction_timestamp >
                              kMaxUntrackedPollMicroseconds;
  return is_one_shot() || is_polling || settings.is_serializable() ? ReadMode::kSnapshot
                                                                   : ReadMode::kSkipping;
}

Result<Value> SessionContext::call_routine(const RoutineCall& call,
                                           std::span<const Value> arguments, RowStore* rows) {
  return nested->call_routine(call, arguments, rows);
}

Result<Value> SessionContext::call_trigger(const TriggerCall& call) {
  return nested->call_trigger(call);
}

SessionLocks& SessionContext::get_locks() {
  if (!locks_) locks_ = std::make_unique<SessionLocks>(*this);
  return *locks_;
}

void SessionContext::set_catalog(std::shared_ptr<const Catalog> new_catalog) {
  if (new_catalog != catalog_) {
    evaluation.character_type = get_character_type(*new_catalog);
    settings.set_superuser(is_superuser(*new_catalog, role_id));
  }
  catalog_ = std::move(new_catalog);
  catalog = catalog_.get();
}

Result<void> SessionContext::load_catalog(Transaction& source) {
  std::shared_ptr<const Catalog> loaded = TRY(shared.catalogs.get_catalog(source));
  if (temporary_objects) [[unlikely]] {
    loaded = TRY(temporary_objects->extend_catalog(loaded));
  }
  set_catalog(std::move(loaded));
  return {};
}

void SessionContext::set_transaction(Transaction* new_transaction) {
  transaction =
      temporary_objects ? temporary_objects->wrap_transaction(new_transaction) : new_transaction;
}

Transaction& SessionContext::get_shared_transaction() const {
  if (!temporary_objects) return *transaction;
  Transaction& target = temporary_objects->unwrap_transaction(*transaction);
  if (&target != transaction) return target;
  // The snapshot of a routine has a wrapper of its own.
  auto* const wrapper = dynamic_cast<TransactionWrapper*>(transaction);
  return wrapper != nullptr ? wrapper->get_target() : target;
}

Result<ObjectId> SessionContext::allocate_temporary_id() {
  if (!temporary_objects) {
    temporary_objects = std::make_unique<TemporaryObjects>(shared.writer.memory_pool);
    set_transaction(transaction);
  }
  return temporary_objects->allocate_id();
}

std::int64_t SessionContext::read_clock() const {
  return make_timestamp_from_unix(shared.loop.get_wall_time().time_since_epoch().count());
}

void SessionContext::add_notice(NoticeSeverity severity, const ErrorFields& notice) {
  if (shows_notice(settings.get_values(), severity)) sink.add_notice(severity, notice);
}

void SessionContext::add_warning(ErrorCode code, std::string message) {
  add_notice(NoticeSeverity::kWarning, {.code = code, .message = std::move(message)});
}

Result<void> SessionContext::check_catalog_age() const {
  // A routine's query may have returned rows of the transaction that has changed the schema.
  const ExecutionState& execution = transaction_state.execution;
  const auto is_outdated = [&](const Catalog& candidate) {
    return candidate.get_shared_part().get_change_count() <
           execution.nested_catalog->get_shared_part().get_change_count();
  };
  // A catalog with uncommitted changes has no change count.
  if (transaction != nullptr && execution.nested_catalog && execution.snapshot_catalog &&
      is_outdated(*execution.snapshot_catalog) && is_outdated(*catalog)) {
    return make_conflict_error("a concurrent schema change");
  }
  return {};
}

Result<void> SessionContext::check_type_age(TypeId type) const {
  Result<void> result = check_catalog_age();
  if (result) return {};
  const Catalog& newer_catalog = transaction_state.execution.nested_catalog->get_shared_part();
  std::vector<TypeId> visited_types;
  if (may_type_differ({type}, catalog->get_shared_part(), newer_catalog, visited_types))
    return result;
  return {};
}

Result<void> SessionContext::record_catalog_read() {
  TRY(check_catalog_age());
  if (transaction != nullptr && !is_one_shot() &&
      transaction_state.execution.has_writing_statement &&
      settings.get_isolation() == IsolationLevel::kReadCommitted) {
    TRY(transaction->contains(kCatalogTree, "", ReadMode::kSnapshot));
  }
  return {};
}

Result<void> SessionContext::check_writable(std::string_view command) const {
  if (!settings.is_read_only()) return {};
  return make_error(ErrorCode::kReadOnlySqlTransaction,
                    "cannot execute {} in a read-only transaction", command);
}

void SessionContext::set_interrupt(const std::optional<Error>& error) {
  interrupt_ = error;
  runner->set_interrupt(error);
  independent_runner->set_interrupt(error);
  if (error && locks_) locks_->wake_waiter();
}

Result<void> SessionContext::check_session_interrupt() const {
  if (interrupt_) return Failure(*interrupt_);
  return {};
}

}  // namespace quorate
