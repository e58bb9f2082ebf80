#include "sql/executor/execution.h"

#include <absl/cleanup/cleanup.h>

#include <chrono>

#include "base/check.h"
#include "sql/executor/common_table.h"
#include "sql/executor/write_queue.h"
#include "sql/plan/partition_tree.h"
#include "sql/plan/traversal.h"

namespace quorate {

namespace {

// Returns the tables that a plan with nested writes scans or changes.
std::vector<ObjectId> list_used_table_ids(const Plan& plan) {
  std::vector<ObjectId> ids;
  if (!plan.has_nested_writes()) return ids;
  const auto add_table = [&](const auto& operation) {
    ids.push_back(operation.table->id);
    if (!operation.partitions) return;
    std::ranges::transform(operation.partitions->get_leaves(), std::back_inserter(ids),
                           &TableSchema::id);
  };
  const auto add_tables = [&](const plan::Query& query) {
    visit_nodes(query.root, [&](const plan::Node& node) {
      if (const auto* scan = node.get_if<plan::TableScan>()) add_table(*scan);
      if (const auto* modify = node.get_if<plan::Modify>()) add_table(*modify);
    });
  };
  add_tables(plan.query);
  std::ranges::for_each(plan.subqueries, add_tables);
  std::ranges::for_each(plan.common_tables, add_tables, &plan::CommonTable::query);
  return ids;
}

}  // namespace

class Execution::State {
 public:
  explicit State(std::shared_ptr<const Plan> plan)
      : plan_(std::move(plan)),
        is_buffered_(plan_->is_modifying || plan_->call_outputs ||
                     plan_->explain_mode != ExplainMode::kNone),
        frame_(*plan_),
        buffered_rows_(frame_.memory, plan_->columns.size()) {}

  // Calls run, which continues the plan, with the state that its nested statements inherit.
  template <typename Step>
  auto enter_plan(StatementContext& context, Step run) {
    if (!has_snapshot_) [[likely]] {
      return run();
    }
    StatementSnapshot& snapshot = frame_.snapshot
                                      ? *frame_.snapshot
                                      : frame_.snapshot.emplace(context, frame_.memory, table_ids_,
                                                                plan_->calls_stable_routine);
    StatementFrame& statement = *context.statement;
    const absl::Cleanup leave_plan = [&, old_state = std::tuple(statement.snapshot,
                                                                statement.has_open_scans,
                                                                statement.forbids_schema_changes)] {
      std::tie(statement.snapshot, statement.has_open_scans, statement.forbids_schema_changes) =
          old_state;
      context.active_snapshot = snapshot.enclosing;
    };
    snapshot.enclosing = std::exchange(context.active_snapshot, &snapshot);
    // The statements of a stable routine keep the snapshot of its caller.
    if (statement.snapshot == nullptr) statement.snapshot = &snapshot;
    statement.has_open_scans = true;
    statement.forbids_schema_changes |= plan_->is_modifying || plan_->calls_stable_routine;
    return run();
  }

  Result<void> run_as_one_statement(StatementContext& context,
                                    absl::FunctionRef<Result<void>()> body) {
    // The plan itself scans no table.
    if (!plan_->calls_stable_routine) return body();
    frame_.memory_limits = context.get_memory_limits(MemoryUse::kQuery);
    frame_.snapshot.emplace(context, frame_.memory, table_ids_, /*tracks_all_tables=*/true)
        .defer_new_keys();
    const absl::Cleanup end_statement = [this, had_snapshot = std::exchange(has_snapshot_, true)] {
      frame_.snapshot.reset();
      has_snapshot_ = had_snapshot;
    };
    return enter_plan(context, [&] {
      has_snapshot_ = false;
      return body();
    });
  }

  [[nodiscard]] StatementContext& get_context() const { return *frame_.context; }

  Result<void> open(StatementContext& context, std::span<const Value> parameters) {
    CHECK(frame_.context == nullptr && parameters.size() == plan_->parameter_types.size());
    frame_.context = &context;
    frame_.memory_limits = context.get_memory_limits(MemoryUse::kQuery);
    frame_.parameters.assign(parameters.begin(), parameters.end());
    if (plan_->has_virtual_scan && plan_->calls_volatile_routine)
      frame_.initial_catalog = std::make_unique<const Catalog>(*context.catalog);
    row_count_ = 0;
    next_buffered_row_ = 0;
    if (plan_->explain_mode != ExplainMode::kNone) return explain();
    executor::QueryReader& reader = get_reader();
    TRY(reader.open());
    return is_buffered_ ? run_to_end(reader, plan_->returns_rows) : Result<void>();
  }

  Result<bool> advance() {
    if (is_buffered_) {
      if (next_buffered_row_ == buffered_rows_.get_row_count()) return false;
      row_ = TRY(buffered_rows_.read_row(next_buffered_row_++));
      return true;
    }
    executor::QueryReader& reader = get_reader();
    if (!TRY(reader.advance())) return false;
    row_ = reader.get_row();
    TRY(frame_.count_row_bytes(get_memory_size(row_)));
    ++row_count_;
    return true;
  }

  [[nodiscard]] std::span<const Value> get_row() const { return row_; }
  [[nodiscard]] std::uint64_t get_row_count() const { return row_count_; }

  void close() {
    if (frame_.context == nullptr) return;
    if (reader_) reader_->close();
    buffered_rows_.clear();
    next_buffered_row_ = 0;
    frame_.reset();
    if (has_snapshot_) frame_.snapshot.reset();
    if (std::exchange(frame_.has_large_buffers, false)) reader_.reset();
    frame_.context = nullptr;
  }

 private:
  // The operators are built in the first run, because they need its catalog.
  executor::QueryReader& get_reader() {
    if (!reader_) reader_.emplace(frame_, plan_->query);
    return *reader_;
  }

  // A statement makes all its changes even if its result is never read.
  Result<void> run_to_end(executor::QueryReader& reader, bool keeps_rows) {
    Result<void> result = run_operators(reader, keeps_rows);
    // The violation of a deferred write precedes an error in a later row.
    if (result || is_row_error(result.error())) TRY(flush_write_queues(frame_));
    return result;
  }

  Result<void> run_operators(executor::QueryReader& reader, bool keeps_rows) {
    while (TRY(reader.advance())) {
      ++row_count_;
      TRY(frame_.count_row_bytes(get_memory_size(reader.get_row())));
      if (keeps_rows) TRY(buffered_rows_.append_row(reader.get_row()));
    }
    frame_.active_queries.clear();
    // As in PostgreSQL, the last common table is finished first.
    for (auto index = static_cast<std::uint32_t>(plan_->common_tables.size()); index-- > 0;) {
      if (plan_->common_tables[index].is_modifying) TRY(frame_.get_common_table(index).finish());
    }
    return {};
  }

  Result<void> explain() {
    const auto start_time = std::chrono::steady_clock::now();
    if (frame_.statistics) {
      TRY(get_reader().open());
      TRY(run_to_end(get_reader(), false));
    }
    const std::chrono::duration<double, std::milli> elapsed =
        std::chrono::steady_clock::now() - start_time;
    for (const std::string& line : format_plan(*plan_, frame_.statistics.get(), elapsed.count(),
                                               frame_.context->evaluation)) {
      TRY(buffered_rows_.append_row(std::array{Value::from_string(line)}));
    }
    return {};
  }

  std::shared_ptr<const Plan> plan_;
  bool is_buffered_;
  // Each run has a snapshot of its own.
  bool has_snapshot_ = plan_->has_nested_writes() && plan_->uses_snapshot();
  std::vector<ObjectId> table_ids_ = list_used_table_ids(*plan_);
  executor::Frame frame_;
  std::optional<executor::QueryReader> reader_;
  RowStore buffered_rows_;
  std::size_t next_buffered_row_ = 0;
  std::span<const Value> row_;
  std::uint64_t row_count_ = 0;
};

Execution::Execution(std::shared_ptr<const Plan> plan)
    : state_(std::make_unique<State>(std::move(plan))) {}

Execution::~Execution() = default;

Result<void> Execution::open(StatementContext& context, std::span<const Value> parameters) {
  return state_->enter_plan(context, [&] { return state_->open(context, parameters); });
}

Result<void> Execution::run_as_one_statement(StatementContext& context,
                                             absl::FunctionRef<Result<void>()> body) {
  return state_->run_as_one_statement(context, body);
}

Result<bool> Execution::advance() {
  return state_->enter_plan(state_->get_context(), [&] { return state_->advance(); });
}

std::span<const Value> Execution::get_row() const {
  return state_->get_row();
}

std::uint64_t Execution::get_row_count() const {
  return state_->get_row_count();
}

void Execution::close() {
  state_->close();
}

}  // namespace quorate
