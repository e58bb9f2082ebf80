#include "sql/session/row_stream.h"

#include <absl/cleanup/cleanup.h>
#include <absl/hash/hash.h>

#include <functional>
#include <string>

#include "base/check.h"
#include "base/codec.h"
#include "base/raised_error.h"
#include "runtime/time_slice.h"
#include "sql/context/role_scope.h"
#include "sql/foreign_key/after_triggers.h"
#include "sql/plan/privileges.h"
#include "sql/plan_cache/output_split.h"
#include "sql/plan_cache/plan_properties.h"
#include "txn/conflict_error.h"
#include "txn/waiting/waiting_statement.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

ObjectId get_table_id(std::span<const TableSchema* const> tables, TreeId tree) {
  const auto table = std::ranges::find_if(tables, [&](const TableSchema* candidate) {
    return candidate->get_clustered_index().tree == tree;
  });
  CHECK(table != tables.end(), "a query has locked a row of a table that it does not scan");
  return (*table)->id;
}

// Returns whether a failure with code leaves the transaction usable. The SQLSTATE classes are those
// of resources, limits and internal errors.
bool is_query_error(ErrorCode code) {
  if (is_raised(code)) return true;
  const std::string error_class = get_sqlstate(code).substr(0, 2);
  return is_data_error(code) && error_class != "53" && error_class != "54" && error_class != "XX";
}

}  // namespace

bool is_computed_by_fetch(const Plan& plan) {
  return !plan.is_modifying && !plan.call_outputs && plan.explain_mode == ExplainMode::kNone;
}

std::optional<ObjectId> find_required_role_id(const SessionContext& context, const Plan& plan) {
  if (is_superuser(*context.catalog, context.role_id) || !depends_on_role(plan))
    return std::nullopt;
  return context.role_id;
}

Result<void> check_fetching_role(const SessionContext& context,
                                 std::optional<ObjectId> required_role_id) {
  if (required_role_id.value_or(context.role_id) == context.role_id) return {};
  return make_error(ErrorCode::kFeatureNotSupported,
                    R"(fetching as role "{}" from a cursor that another role has opened or )"
                    "computed is not supported",
                    context.user_name);
}

auto RowStream::enter_plan() {
  StatementFrame& frame = *context_->statement;
  is_computing_ = true;
  return absl::Cleanup([this, &frame,
                        old_access = std::exchange(frame.nested_access, TableAccess::kFull),
                        was_running = std::exchange(frame.is_running_plan, true)] {
    frame.nested_access = old_access;
    frame.is_running_plan = was_running;
    is_computing_ = false;
  });
}

void RowStream::assign_plan(SessionContext& context, std::shared_ptr<CachedPlan> plan,
                            std::shared_ptr<ResultDigest> digest) {
  close();
  context_ = &context;
  const Plan& query = execution_.emplace(std::move(plan)).get_plan();
  has_protected_snapshot_ =
      context.row_waiter != nullptr && !query.calls_volatile_routine &&
      !calls_volatile_system_function(query) && context.transaction != nullptr &&
      WaitingStatement::has_protected_snapshot(context.get_shared_transaction());
  digest_ = std::move(digest);
  if (!digest_) return;
  column_types_.clear();
  for (const ResultColumn& column : query.columns) {
    column_types_.push_back(column.type.id);
  }
}

Result<void> RowStream::start_execution(std::span<const Value> parameters) {
  const ExecutionLease& execution = *execution_;
  const Plan& query = execution.get_plan();
  const Settings::Snapshot settings =
      digest_ ? context_->settings.get_snapshot() : Settings::Snapshot();
  const auto leave_plan = enter_plan();
  const auto open_execution = [&] { return execution->open(*context_, parameters); };
  TRY(query.is_modifying ? run_modifying_statement(*context_, open_execution) : open_execution());
  if (query.command != QueryCommand::kSelect) changed_row_count_ = execution->get_row_count();
  if (digest_) {
    digest_->changed_row_count = changed_row_count_;
    add_settings_to_digest(settings);
  }
  return {};
}

Result<void> RowStream::open(SessionContext& context, std::shared_ptr<CachedPlan> plan,
                             std::span<const Value> parameters,
                             std::shared_ptr<ResultDigest> digest) {
  assign_plan(context, std::move(plan), std::move(digest));
  return start_execution(parameters);
}

void RowStream::open_lazily(SessionContext& context, std::shared_ptr<CachedPlan> plan,
                            std::span<const Value> parameters,
                            std::shared_ptr<ResultDigest> digest) {
  CHECK(is_computed_by_fetch(*plan->plan));
  assign_plan(context, plan, std::move(digest));
  pending_plan_ = {std::move(plan), {parameters.begin(), parameters.end()}};
}

Result<void> RowStream::add_row(SessionContext& context, std::span<const Value> row) {
  context_ = &context;
  if (!buffer_) {
    buffer_ = std::make_unique<Buffer>(context.get_memory_limits(MemoryUse::kQuery), row.size());
  }
  TRY(count_buffered_bytes(sizeof(std::vector<Value>) + get_memory_size(row)));
  return buffer_->rows.append_row(row);
}

Result<std::optional<std::span<const Value>>> RowStream::read_row() {
  if (setting_dependencies_ || opening_dependencies_ || required_role_id_) [[unlikely]] {
    TRY(check_settings());
  }
  has_started_ = true;
  std::optional<std::span<const Value>> row;
  if (!execution_ || has_buffered_row()) {
    row = TRY(read_buffered_row());
  } else if (const ExecutionLease& execution = *execution_; TRY(advance_execution(execution))) {
    row = execution->get_row();
  } else {
    execution_.reset();
  }
  if (row) {
    TRY(check_for_interrupt());
  } else {
    setting_dependencies_.reset();
    required_role_id_.reset();
  }
  if (digest_) add_to_digest(row);
  return row;
}

Result<void> RowStream::check_settings() {
  if (required_role_id_) TRY(check_fetching_role(*context_, required_role_id_));
  if (opening_dependencies_) TRY(opening_dependencies_->check_unchanged(context_->settings));
  opening_dependencies_.reset();
  if (setting_dependencies_) TRY(setting_dependencies_->check_unchanged(context_->settings));
  return {};
}

void RowStream::suspend_execution() {
  if (!execution_ || !is_computed_by_fetch(execution_->get_plan())) return;
  const Plan& plan = execution_->get_plan();
  if (digest_ && calls_volatile_system_function(plan))
    suspended_settings_ = context_->settings.get_snapshot().current;
  if (!std::exchange(was_suspended_, true))
    required_role_id_ = find_required_role_id(*context_, plan);
  auto& dependencies = has_started_ ? setting_dependencies_ : opening_dependencies_;
  if (dependencies || is_pending()) return;
  dependencies = std::make_unique<SettingDependencies>();
  dependencies->add_reads(
      has_started_ ? list_cached_setting_reads(plan) : list_opening_setting_reads(plan),
      context_->settings);
}

Result<void> RowStream::buffer_remaining_rows() {
  if (!execution_ || is_computing_) return {};
  TRY(read_ahead());
  // A fetch from the buffer confirms nothing, and the caller may not confirm its own reads.
  return context_->transaction->confirm_result(/*is_row_count=*/false);
}

Result<void> RowStream::read_ahead() {
  const Plan& plan = execution_->get_plan();
  if (!is_computed_by_fetch(plan)) return fill_buffer();
  // The caller can be a routine or a deferred trigger, whose role and settings the query must not
  // get. The outer scope restores that role, because a change of the settings can replace it.
  Settings& settings = context_->settings;
  const RoleScope caller_role(*context_, context_->role_id);
  const absl::Cleanup restore_caller = [&, caller_settings = settings.get_snapshot(),
                                        definer_depth = std::exchange(context_->definer_depth, 0)] {
    settings.roll_back_to(caller_settings);
    context_->definer_depth = definer_depth;
    context_->statement->is_reading_ahead = false;
  };
  if (context_->client_settings != nullptr) settings.roll_back_to(*context_->client_settings);
  const RoleScope fetching_role(
      *context_, required_role_id_.value_or(
                     settings.get_values().role_id.value_or(context_->session_role_id)));
  if (depends_on_role(plan)) required_role_id_ = context_->role_id;
  if (!setting_dependencies_) setting_dependencies_ = std::make_unique<SettingDependencies>();
  setting_dependencies_->add_reads(list_setting_reads(plan), settings);
  context_->statement->is_reading_ahead = true;
  return fill_buffer();
}

Result<bool> RowStream::try_buffer_without_side_effects() {
  CHECK(pending_plan_.has_value());
  BoundPlan query = *pending_plan_;
  if (TRY(probe_remaining_rows())) return true;
  const std::optional<OutputSplit> split = split_volatile_outputs(*query.plan);
  if (!split) return false;
  open_lazily(*context_, split->input_plan, query.parameters, /*digest=*/nullptr);
  if (!TRY(probe_remaining_rows())) return false;
  if (!required_role_id_) required_role_id_ = find_required_role_id(*context_, *query.plan->plan);
  output_plan_ = std::make_unique<BoundPlan>(split->output_plan, std::move(query.parameters));
  return true;
}

Result<void> RowStream::compute_output_row(std::span<const Value> input_row) {
  std::vector<Value> parameters = output_plan_->parameters;
  parameters.insert(parameters.end(), input_row.begin(), input_row.end());
  // The locks of the routines do not belong to this row.
  const absl::Cleanup restore_rows = [&frame = *context_->statement,
                                      rows = std::exchange(context_->statement->locked_rows,
                                                           nullptr)] { frame.locked_rows = rows; };
  const auto leave_plan = enter_plan();
  const ExecutionLease execution(output_plan_->plan);
  TRY(execution->open(*context_, parameters));
  const bool has_row = TRY(execution->advance());
  CHECK(has_row, "an output plan has returned no row");
  output_row_.assign(execution->get_row().begin(), execution->get_row().end());
  return {};
}

Result<bool> RowStream::probe_remaining_rows() {
  context_->statement->probes_routines = true;
  Result<void> result = buffer_remaining_rows();
  context_->statement->probes_routines = false;
  TRY(std::move(result));
  if (!buffered_error_ || (*buffered_error_)->code != ErrorCode::kFeatureNotSupported) return true;
  close();
  return false;
}

bool RowStream::has_buffered_row() const {
  return buffer_ && next_row_index_ < buffer_->rows.get_row_count();
}

Result<void> RowStream::fill_buffer(std::uint64_t row_limit) {
  if (!has_buffered_row()) {
    buffer_.reset();
    buffered_locks_.clear();
    next_row_index_ = 0;
  }
  const ExecutionLease& execution = *execution_;
  const std::size_t final_lock_count = count_final_locks(execution.get_plan());
  const std::vector<const TableSchema*> tables = list_scanned_tables(execution.get_plan());
  std::vector<LockedRow> locked_rows;
  std::vector<LockedRow>* const outer_rows =
      std::exchange(context_->statement->locked_rows, &locked_rows);
  const absl::Cleanup stop_collecting = [&] { context_->statement->locked_rows = outer_rows; };
  Result<bool> has_row = true;
  for (; row_limit > 0 && (has_row = advance_execution(execution)) == true; --row_limit) {
    TRY(add_row(*context_, execution->get_row()));
    for (std::size_t index = 0; index < locked_rows.size(); ++index) {
      LockedRow& row = locked_rows[index];
      const std::size_t byte_count = sizeof(BufferedLock) + row.key.size();
      TRY(count_buffered_bytes(byte_count));
      TRY(buffer_->account.add_bytes(byte_count));
      const ObjectId table_id = get_table_id(tables, row.tree);
      buffered_locks_.push_back({.row_index = buffer_->rows.get_row_count() - 1,
                                 .version = {table_id, std::move(row)},
                                 .is_skippable = index + final_lock_count >= locked_rows.size()});
    }
    locked_rows.clear();
    TRY(check_for_interrupt());
  }
  if (!has_row) {
    if (!is_query_error(has_row.error()->code)) return Failure(std::move(has_row.error()));
    buffered_error_ = std::move(has_row.error());
  }
  if (row_limit > 0) execution_.reset();
  // A routine of the query can have changed a row that it has already returned.
  for (BufferedLock& lock : buffered_locks_) {
    TRY(lock.version.record_version(*context_));
  }
  return {};
}

Result<void> RowStream::compute_rows(std::uint64_t row_limit) {
  TRY(check_settings());
  if (execution_) TRY(fill_buffer(row_limit));
  if (buffered_error_) return Failure(*buffered_error_);
  if (execution_) return {};
  setting_dependencies_.reset();
  required_role_id_.reset();
  return {};
}

Result<void> RowStream::hold_remaining_rows() {
  if (output_plan_) {
    RowStream results;
    while (const std::optional<std::span<const Value>> row = TRY(read_row())) {
      TRY(results.add_row(*context_, *row));
    }
    close();
    buffer_ = std::move(results.buffer_);
  }
  TRY(compute_rows(kNoRowLimit));
  buffered_locks_.clear();
  return {};
}

void RowStream::close() {
  pending_plan_.reset();
  output_plan_.reset();
  output_row_.clear();
  required_role_id_.reset();
  suspended_settings_.reset();
  was_suspended_ = false;
  execution_.reset();
  digest_.reset();
  changed_row_count_ = 0;
  next_row_index_ = 0;
  buffered_error_.reset();
  buffer_.reset();
  has_started_ = false;
  opening_dependencies_.reset();
  setting_dependencies_.reset();
  buffered_locks_ = std::vector<BufferedLock>();
}

void RowStream::close_with_error(Error error) {
  close();
  buffered_error_ = std::move(error);
}

// Rows that come from memory involve no tree operation, which would do this.
Result<void> RowStream::check_for_interrupt() {
  if (context_->transaction != nullptr) return context_->transaction->check_for_interrupt();
  yield_if_slice_expired();
  return {};
}

Result<void> RowStream::count_buffered_bytes(std::size_t byte_count) {
  buffer_->total_bytes += byte_count;
  if (buffer_->total_bytes <= kMaxBufferedRowBytes) return {};
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "the unread rows of a cursor or portal exceed the limit of {} bytes",
                    kMaxBufferedRowBytes);
}

// A replay computes all rows of a query together, with the settings of its start. Side effects
// would then precede the statements between the fetches.
void RowStream::check_replay_order() {
  ReplayLog& log = context_->transaction_state.replay_log;
  const std::shared_ptr<const SettingValues> settings = std::exchange(suspended_settings_, nullptr);
  if (log.is_recording() && !context_->statement->is_reading_ahead &&
      (log.get_entries().back().digest != digest_ ||
       settings != context_->settings.get_snapshot().current)) {
    log.stop_recording();
  }
}

Result<bool> RowStream::advance_execution(const ExecutionLease& execution) {
  if (suspended_settings_) [[unlikely]] {
    check_replay_order();
  }
  if (pending_plan_) [[unlikely]] {
    TRY(start_execution(std::exchange(pending_plan_, std::nullopt)->parameters));
  }
  const auto leave_plan = enter_plan();
  if (has_protected_snapshot_ && was_suspended_ && !digest_) [[unlikely]] {
    return WaitingStatement::resume_protected_query(context_->get_shared_transaction(),
                                                    [&] { return execution->advance(); });
  }
  if (!digest_) return execution->advance();
  const Settings::Snapshot settings = context_->settings.get_snapshot();
  const bool has_row = TRY(execution->advance());
  add_settings_to_digest(settings);
  return has_row;
}

// PostgreSQL locks a row when it is fetched, and skips it if the transaction has changed it by
// then.
Result<std::optional<std::span<const Value>>> RowStream::read_buffered_row() {
  while (buffer_ && next_row_index_ < buffer_->rows.get_row_count()) {
    if (output_plan_) [[unlikely]] {
      if (is_computing_)
        return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                          "a cursor cannot fetch from itself");
      if (Result<void> result = compute_output_row(TRY(buffer_->rows.read_row(next_row_index_)));
          !result) {
        close_with_error(result.error());
        break;
      }
    }
    bool is_skipped = false;
    for (const BufferedLock& lock :
         std::ranges::equal_range(buffered_locks_, next_row_index_, {}, &BufferedLock::row_index)) {
      if (std::vector<LockedRow>* rows = context_->statement->locked_rows)
        rows->push_back(lock.version.get_row());
      if (!TRY(lock.version.has_changed(*context_))) continue;
      if (!lock.is_skippable) {
        return make_error(
            ErrorCode::kFeatureNotSupported,
            "fetching a row that the transaction has changed since DECLARE is not "
            "supported if the cursor locks it under LIMIT or OFFSET, or in a subquery");
      }
      is_skipped = true;
    }
    const std::size_t row_index = next_row_index_++;
    if (is_skipped) continue;
    if (output_plan_) return std::span<const Value>(output_row_);
    return TRY(buffer_->rows.read_row(row_index));
  }
  if (buffered_error_) return Failure(*buffered_error_);
  return std::nullopt;
}

// A replay gives each query the settings of its first execution. That is right only if every
// earlier set_config has had the same effect.
void RowStream::add_settings_to_digest(const Settings::Snapshot& previous_settings) {
  const Settings::Snapshot& settings = context_->settings.get_snapshot();
  if (settings.current == previous_settings.current) return;
  digest_->settings_hash =
      absl::HashOf(digest_->settings_hash, settings.current->texts, settings.persistent->texts);
}

void RowStream::add_to_digest(std::optional<std::span<const Value>> row) {
  if (!row) {
    digest_->has_reached_end = true;
    return;
  }
  // The binary format distinguishes values that compare equal, such as 1.0 and 1.00.
  std::string encoding = encode(digest_->row_hash);
  for (std::size_t column_index = 0; column_index < row->size(); ++column_index) {
    std::optional<std::string> bytes;
    if (const Value& value = (*row)[column_index]; !value.is_null()) {
      append_binary(column_types_[column_index], value, bytes.emplace());
    }
    encode_to(encoding, bytes);
  }
  digest_->row_hash = std::hash<std::string>()(encoding);
  ++digest_->read_row_count;
}

}  // namespace quorate
