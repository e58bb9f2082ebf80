#include "sql/plpgsql/interpreter.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

#include "sql/binder/binder.h"
#include "sql/catalog/row_conversion.h"
#include "sql/parser/plpgsql_parser.h"
#include "sql/plan_cache/statement_cache.h"
#include "sql/planner/planner.h"
#include "sql/plpgsql/cursors.h"
#include "sql/plpgsql/reports.h"
#include "sql/spill/row_store.h"
#include "txn/conflict_error.h"
#include "txn/waiting/row_waiter.h"

namespace quorate::plpgsql {
namespace {

// The EXIT, CONTINUE or RETURN that is leaving the current statement, or null.
using PendingJump = const Jump*;

TypedValue make_text(std::string_view text) {
  return {Value::from_string(text), {TypeId::kText}};
}

std::size_t get_report_size(const ErrorFields& fields) {
  return fields.message.size() + fields.detail.size() + fields.hint.size() + fields.context.size() +
         fields.table_name.size() + fields.column_name.size() + fields.constraint_name.size();
}

bool handles_failed_wait(const Handler& handler) {
  return handles_error(handler, ErrorCode::kLockNotAvailable) ||
         handles_error(handler, ErrorCode::kDeadlockDetected);
}

class Interpreter {
 public:
  Interpreter(SessionContext& context, CompiledProgram& compiled, Variables& variables,
              ResultBuilder& result)
      : context_(context),
        program_(compiled.program),
        variables_(variables),
        result_(result),
        sql_(context, compiled, variables) {
    visible_variables_.reserve(program_.parameter_variables.size());
    for (const VariableIndex index : program_.parameter_variables) {
      visible_variables_.push_back({program_.signature.name, index});
    }
  }

  Result<std::optional<TypedValue>> run_program() {
    TRY(variables_.define_variable(program_.found_variable,
                                   {Value::from_bool(false), {TypeId::kBool}}));
    TRY(execute_statement(program_.body));
    return std::move(returned_value_);
  }

 private:
  struct VisibleVariable {
    // That of its block or loop, or the name of the routine.
    std::string_view label;
    VariableIndex index = 0;
  };

  Result<PendingJump> execute_statement(const Statement& statement) {
    Result<PendingJump> result =
        std::visit([this](const auto& body) { return this->execute_body(body); }, statement.body);
    if (result) return result;
    Error& error = result.error();
    // The position is in the nested statement, whose text the client does not have.
    error->position = 0;
    if (!std::exchange(has_located_error_, true)) {
      if (!error->context.empty()) error->context += '\n';
      error->context += statement.line_number == 0
                            ? fmt::format(R"(SQL function "{}")", program_.signature.name)
                            : fmt::format("PL/pgSQL function {} line {}", program_.signature.name,
                                          statement.line_number);
    }
    return result;
  }

  Result<PendingJump> execute_statements(const Statements& statements) {
    TRY(context_.nested->check_for_interrupt());
    for (const Statement& statement : statements) {
      if (PendingJump jump = TRY(execute_statement(statement))) return jump;
    }
    return nullptr;
  }

  Result<void> set_found(bool is_found) {
    return variables_.assign_value({.variable = program_.found_variable},
                                   {Value::from_bool(is_found), {TypeId::kBool}});
  }

  // --- Declarations ---

  Result<Columns> get_table_columns(std::string_view table_name) {
    const std::shared_ptr<const Plan> plan =
        TRY(plan_query(*TRY(parse_query(fmt::format("TABLE {}", table_name))), context_));
    return Columns(plan, &plan->columns);
  }

  // Resolves name%TYPE.
  Result<ResultColumn> resolve_copied_type(std::string_view name) {
    const ast::Expression expression = TRY(parse_expression(name));
    const auto* reference = std::get_if<ast::ColumnReference>(&expression.node);
    for (const auto& [label, index] : std::views::reverse(visible_variables_)) {
      if (reference != nullptr && program_.variables[index].name == reference->column &&
          reference->schema.empty() && (reference->table.empty() || reference->table == label)) {
        const Variable::Kind kind = variables_.get_variable(index).kind;
        if (!reference->table.empty() && kind != Variable::Kind::kScalar) continue;
        // The type of a record's value can differ in the next call.
        if (kind == Variable::Kind::kRecord) return ResultColumn{.type = {TypeId::kRecord}};
        return ResultColumn{
            .type = TRY(variables_.get_value(index)).type,
            .has_c_collation = kind == Variable::Kind::kScalar && sql_.has_c_collation(index, 0)};
      }
    }
    if (reference != nullptr && !reference->table.empty()) {
      const Columns columns = TRY(get_table_columns(name.substr(0, name.rfind('.'))));
      const auto column = std::ranges::find(*columns, reference->column, &ResultColumn::name);
      if (column != columns->end()) return *column;
    }
    return make_error(ErrorCode::kSyntaxError, "{}%TYPE names no variable or column", name);
  }

  Result<Type> resolve_type(std::string_view name) {
    const ast::Expression expression = TRY(parse_expression(fmt::format("CAST(NULL AS {})", name)));
    const auto* cast = std::get_if<ast::Cast>(&expression.node);
    if (cast == nullptr)
      return make_error(ErrorCode::kSyntaxError, R"(invalid type name "{}")", name);
    return resolve_type_name(context_, cast->type);
  }

  Result<ResultColumn> resolve_declared_type(const std::string& text) {
    const std::size_t separator = text.rfind('%');
    const std::string name = text.substr(0, separator);
    const std::string suffix =
        separator == std::string::npos ? "" : normalize_word(text.substr(separator + 1));
    if (suffix == "type") return resolve_copied_type(name);
    Result<Type> type = resolve_type(name);
    if (suffix != "rowtype" || (type && is_composite_type(type->id)))
      return ResultColumn{.type = TRY(std::move(type))};
    TRY(get_table_columns(name));
    return make_error(ErrorCode::kFeatureNotSupported, "%ROWTYPE of {} is not supported", name);
  }

  Result<void> declare_variable(VariableIndex index, std::string_view label) {
    const Declaration& declaration = program_.variables[index];
    if (declaration.is_cursor) {
      cursors_.declare_cursor(index);
      return {};
    }
    const std::shared_ptr<TypeCache> cache = variables_.get_type_cache();
    auto entry = cache->declared_types.find(index);
    // variable%TYPE can name a polymorphic parameter.
    const std::string& name = declaration.type_name;
    if (entry == cache->declared_types.end() ||
        (program_.signature.is_polymorphic && name.find('%') != std::string::npos)) {
      entry = cache->declared_types
                  .insert_or_assign(index, TRY(resolve_declared_type(declaration.type_name)))
                  .first;
    }
    TRY(variables_.declare_variable(index, entry->second.type, entry->second.has_c_collation));
    visible_variables_.push_back({label, index});
    if (!declaration.default_value) {
      // A domain can forbid NULL.
      const Variable& variable = variables_.get_variable(index);
      if (variable.kind != Variable::Kind::kScalar) return {};
      return variables_.assign_value({.variable = index},
                                     {.type = variable.columns->front().type.get_base_type()});
    }
    return variables_.assign_value({.variable = index},
                                   TRY(sql_.evaluate_value(*declaration.default_value)));
  }

  // --- Blocks and conditions ---

  Result<PendingJump> execute_body(const Block& block) {
    const absl::Cleanup hide_variables = [this, count = visible_variables_.size()] {
      visible_variables_.resize(count);
    };
    for (const VariableIndex index : block.variables) {
      TRY(declare_variable(index, block.label));
    }
    PendingJump jump =
        TRY(block.handlers.empty() ? execute_statements(block.body) : execute_with_handlers(block));
    const bool ends_here = jump != nullptr && jump->kind == Jump::Kind::kExit &&
                           !jump->label.empty() && jump->label == block.label;
    return ends_here ? nullptr : jump;
  }

  Result<PendingJump> execute_with_handlers(const Block& block) {
    PendingJump jump = nullptr;
    const std::uint64_t opening_count = cursors_.get_opening_count();
    std::optional<Error> error;
    const std::uint64_t nested_assignment_count = variables_.get_nested_assignment_count();
    const auto execute_block = [&]() -> Result<void> {
      error = TRY(context_.nested->run_subtransaction([&]() -> Result<void> {
        jump = TRY(execute_statements(block.body));
        return {};
      }));
      return {};
    };
    TRY(context_.row_waiter != nullptr && std::ranges::any_of(block.handlers, handles_failed_wait)
            ? context_.row_waiter->run_with_wait_handler(execute_block)
            : execute_block());
    if (!error) return jump;
    cursors_.close_cursors_since(opening_count);
    const ErrorFields& fields = *error->operator->();
    const auto handler = std::ranges::find_if(block.handlers, [&](const Handler& candidate) {
      return handles_error(candidate, fields.code);
    });
    if (handler == block.handlers.end()) return Failure(std::move(*error));
    has_located_error_ = false;
    TRY(variables_.discard_undone_columns(nested_assignment_count));
    MemoryAccount memory = variables_.create_memory_account();
    TRY(memory.add_bytes(get_report_size(fields)));
    TRY(variables_.define_variable(block.code_variable,
                                   make_text(get_report_field(fields, ReportField::kCode))));
    TRY(variables_.define_variable(block.message_variable, make_text(fields.message)));
    const absl::Cleanup restore_error = [this, outer = std::exchange(handled_error_, &fields)] {
      handled_error_ = outer;
    };
    return execute_statements(handler->body);
  }

  Result<PendingJump> execute_body(const Conditional& conditional) {
    if (const std::optional<Assignment>& subject = conditional.subject) {
      TRY(variables_.define_variable(subject->target.variable,
                                     TRY(sql_.evaluate_value(subject->value))));
    }
    for (const Branch& branch : conditional.branches) {
      if (TRY(sql_.evaluate_condition(branch.condition))) return execute_statements(branch.body);
    }
    if (!conditional.else_body) return make_error(kCaseNotFound, "case not found");
    return execute_statements(*conditional.else_body);
  }

  Result<PendingJump> execute_body(const Jump& jump) {
    return !jump.condition || TRY(sql_.evaluate_condition(*jump.condition)) ? &jump : nullptr;
  }

  // --- Loops ---

  Result<PendingJump> execute_body(const Loop& loop) {
    return std::visit([&](const auto& source) { return this->execute_loop(loop, source); },
                      loop.source);
  }

  // begin_iteration gets the number of earlier iterations, and returns false at the end.
  Result<PendingJump> run_iterations(const Loop& loop,
                                     absl::FunctionRef<Result<bool>(std::size_t)> begin_iteration) {
    PendingJump jump = nullptr;
    std::size_t count = 0;
    const bool is_bounded = !std::holds_alternative<WhileCondition>(loop.source);
    const absl::Cleanup restore_hash = [this, outer_hash = sql_.exchange_condition_hash(0)] {
      sql_.exchange_condition_hash(outer_hash);
    };
    std::size_t previous_hash = 0;
    while (jump == nullptr && TRY(begin_iteration(count))) {
      ++count;
      // The conditions of a loop with a counter read other values in each iteration. The first
      // hash covers no body, so only the third is comparable with its predecessor.
      const std::size_t hash = sql_.exchange_condition_hash(0);
      const bool has_new_inputs = std::exchange(previous_hash, hash) != hash && count > 2;
      if (is_bounded || has_new_inputs) context_.nested->record_progress();
      jump = TRY(execute_statements(loop.body));
      const bool is_target = jump != nullptr && jump->kind != Jump::Kind::kReturn &&
                             (jump->label.empty() || jump->label == loop.label);
      if (is_target && std::exchange(jump, nullptr)->kind == Jump::Kind::kExit) break;
    }
    if (is_bounded) TRY(set_found(count > 0));
    return jump;
  }

  Result<PendingJump> execute_loop(const Loop& loop, const WhileCondition& source) {
    return run_iterations(loop, [&](std::size_t) {
      return source.condition ? sql_.evaluate_condition(*source.condition) : Result<bool>(true);
    });
  }

  Result<std::int64_t> evaluate_bound(const Sql& expression) {
    const Value value = TRY(sql_.evaluate_as(expression, TypeId::kInt4));
    if (!value.is_null()) return value.get_integer();
    return make_error(ErrorCode::kNullValueNotAllowed, "a bound or the step of FOR is NULL");
  }

  Result<PendingJump> execute_loop(const Loop& loop, const IntegerRange& range) {
    const std::int64_t first = TRY(evaluate_bound(range.first));
    const std::int64_t last = TRY(evaluate_bound(range.last));
    const std::int64_t step = range.step ? TRY(evaluate_bound(*range.step)) : 1;
    if (step <= 0) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "the step of FOR is {}, but must be positive", step);
    }
    TRY(variables_.declare_variable(range.variable, {TypeId::kInt4}));
    visible_variables_.push_back({loop.label, range.variable});
    const absl::Cleanup hide_variable = [this] { visible_variables_.pop_back(); };
    return run_iterations(loop, [&](std::size_t count) -> Result<bool> {
      const std::int64_t value =
          first + (static_cast<std::int64_t>(count) * (range.is_reversed ? -step : step));
      if (range.is_reversed ? value < last : value > last) return false;
      TRY(variables_.assign_value({.variable = range.variable},
                                  {Value::from_integer(value), {TypeId::kInt4}}));
      return true;
    });
  }

  // locks may be null.
  Result<NestedResult> store_rows(const Query& query, bool needs_all_rows, StoredRows& output,
                                  CollectedLocks* locks = nullptr) {
    const auto store_row = [&](std::span<const Value> row) -> Result<bool> {
      if (locks != nullptr)
        locks->result_indexes.resize(locks->rows.size(), output.get_row_count());
      if (!output.rows) output.rows = std::make_unique<RowStore>(output.memory, row.size());
      TRY(output.rows->append_row(row));
      return needs_all_rows;
    };
    NestedResult result =
        TRY(sql_.execute_query(query, store_row, needs_all_rows ? std::nullopt : std::optional(1)));
    output.columns = result.columns;
    return result;
  }

  // Stores the rows of FOR or OPEN, with their locks.
  Result<void> store_all_rows(const Query& query, StoredRows& output) {
    CollectedLocks locks;
    StatementFrame& frame = *context_.statement;
    const absl::Cleanup stop_collecting = [&frame,
                                           outer = std::exchange(frame.locked_rows, &locks.rows)] {
      frame.locked_rows = outer;
    };
    const std::shared_ptr<CachedPlan> plan =
        TRY(store_rows(query, /*needs_all_rows=*/true, output, &locks)).plan;
    output.catalog = context_.get_catalog();
    if (!output.columns) {
      return make_error(ErrorCode{pack_sqlstate("42P11")},
                        "the statement of FOR or OPEN returns no rows");
    }
    // PostgreSQL too computes all rows of a modifying statement at once.
    if (locks.rows.empty() || !plan || plan->plan->is_modifying) return {};
    output.locks = TRY(CursorLocks::create(context_, {plan, plan->plan.get()}, std::move(locks),
                                           output.get_row_count(), output.memory));
    return {};
  }

  // Assigns row, whose nested rows have the columns of catalog.
  Result<void> assign_stored_row(std::span<const Target> targets, const Columns& columns,
                                 std::span<const Value> row, const Catalog& catalog) {
    if (&catalog == context_.get_catalog().get())
      return variables_.assign_row(targets, columns, row);
    std::vector<Value> values;
    for (const Value& value : row) {
      values.push_back(TRY(convert_outdated_rows((*columns)[values.size()].type.id, value, catalog,
                                                 *context_.get_catalog())));
    }
    return variables_.assign_row(targets, columns, values);
  }

  // The rows are computed first, so that the query does not see the writes of the body.
  Result<PendingJump> execute_loop(const Loop& loop, const QueryRows& source) {
    StoredRows stored(context_.get_memory_limits(MemoryUse::kQuery));
    TRY(store_all_rows(source.query, stored));
    if (!stored.rows) TRY(variables_.assign_row(source.targets, stored.columns, {}));
    LoopRowSelector selector(stored, is_atomic_);
    return run_iterations(loop, [&](std::size_t) -> Result<bool> {
      const std::optional<std::size_t> index = TRY(selector.select_next_row(context_));
      if (!index) return false;
      TRY(assign_stored_row(source.targets, stored.columns, TRY(stored.rows->read_row(*index)),
                            *stored.catalog));
      return true;
    });
  }

  Result<PendingJump> execute_loop(const Loop& loop, const ArrayElements& source) {
    const TypedValue array = TRY(sql_.evaluate_value(source.array));
    if (array.value.is_null())
      return make_error(ErrorCode::kNullValueNotAllowed, "the array of FOREACH is NULL");
    const std::optional<TypeId> element_type = get_type_info(array.type.id).element_type;
    if (!element_type) return make_error(ErrorCode::kDatatypeMismatch, "FOREACH requires an array");
    const Type type{*element_type};
    const std::shared_ptr<const Catalog> catalog = context_.get_catalog();
    // The body can replace the variable that has the array.
    const std::shared_ptr<RoutineMemory> memory = RoutineMemory::get_instance(context_);
    TRY(memory->add_value(array.value));
    const absl::Cleanup release_array = [&] { memory->release_value(array.value); };
    return run_iterations(loop, [&](std::size_t count) -> Result<bool> {
      if (count == array.value.get_array().size()) return false;
      Value element = TRY(convert_outdated_rows(type.id, array.value.get_array()[count], *catalog,
                                                *context_.get_catalog()));
      TRY(variables_.assign_value(source.target, {std::move(element), type}));
      return true;
    });
  }

  Result<PendingJump> execute_loop(const Loop& loop, const CursorRows& source) {
    const VariableIndex cursor = source.opening.cursor;
    TRY(execute_body(source.opening));
    TRY(variables_.declare_variable(source.record, {TypeId::kRecord}));
    const FetchCursor fetch{.cursor = cursor, .targets = {{.variable = source.record}}};
    PendingJump jump = TRY(run_iterations(
        loop, [&](std::size_t) -> Result<bool> { return TRY(fetch_row(fetch)) > 0; }));
    TRY(cursors_.close_cursor(cursor));
    return jump;
  }

  // --- Cursors ---

  Result<PendingJump> execute_body(const OpenCursor& opening) {
    TRY(cursors_.check_not_open(opening.cursor));
    if (opening.arguments) {
      std::vector<Value> arguments;
      const NestedResult result =
          TRY(sql_.execute_sql(*opening.arguments, [&](std::span<const Value> row) -> Result<bool> {
            arguments.assign(row.begin(), row.end());
            return false;
          }));
      TRY(variables_.assign_row(opening.parameters, result.columns, arguments));
    }
    auto stored = std::make_unique<StoredRows>(context_.get_memory_limits(MemoryUse::kQuery));
    TRY(store_all_rows(opening.query, *stored));
    cursors_.open_cursor(opening.cursor, std::move(stored));
    return nullptr;
  }

  // Returns the value of ROW_COUNT.
  Result<std::uint64_t> fetch_row(const FetchCursor& fetch) {
    std::int64_t count = fetch.count;
    if (fetch.count_value) {
      const Value value = TRY(sql_.evaluate_as(*fetch.count_value, TypeId::kInt4));
      if (value.is_null())
        return make_error(ErrorCode::kNullValueNotAllowed, "the cursor position is NULL");
      count = value.get_integer();
    }
    const CursorSet::FetchResult result =
        TRY(cursors_.move_cursor(context_, fetch.cursor, fetch.direction, count));
    if (!fetch.targets.empty())
      TRY(assign_stored_row(fetch.targets, result.columns, result.row, *result.catalog));
    return result.row_count;
  }

  Result<PendingJump> execute_body(const FetchCursor& fetch) {
    row_count_ = TRY(fetch_row(fetch));
    TRY(set_found(row_count_ > 0));
    return nullptr;
  }

  Result<PendingJump> execute_body(const CloseCursor& closing) {
    TRY(cursors_.close_cursor(closing.cursor));
    return nullptr;
  }

  // --- Simple statements ---

  Result<PendingJump> execute_body(const Return& statement) {
    static const Jump kReturn;
    std::optional<TypedValue> value;
    if (statement.variable) value = TRY(variables_.get_value(*statement.variable));
    if (statement.value) value = TRY(sql_.evaluate_value(*statement.value));
    if (statement.is_next) {
      TRY(value ? result_.add_value(*value) : result_.add_outputs());
      return nullptr;
    }
    returned_value_ = std::move(value);
    return &kReturn;
  }

  Result<PendingJump> execute_body(const ReturnQuery& statement) {
    StoredRows stored(context_.get_memory_limits(MemoryUse::kQuery));
    const Result<NestedResult> outcome =
        store_rows(statement.query, program_.signature.returns_set, stored);
    // As in PostgreSQL, the rows before an error stay in the result if a handler catches it.
    if (!outcome) {
      if (!stored.rows || !is_data_error(outcome.error()->code)) TRY(outcome);
      stored.columns = sql_.get_last_columns();
    }
    if (!stored.columns)
      return make_error(ErrorCode::kSyntaxError, "the statement to return has no rows");
    TRY(result_.check_columns(*stored.columns));
    row_count_ = stored.get_row_count();
    for (std::size_t index = 0; index < row_count_; ++index) {
      TRY(context_.nested->check_for_interrupt());
      TRY(result_.add_row(*stored.columns, TRY(stored.rows->read_row(index))));
    }
    TRY(outcome);
    TRY(set_found(row_count_ > 0));
    return nullptr;
  }

  Result<PendingJump> execute_body(const Assignment& assignment) {
    const TypedValue index =
        assignment.index ? TRY(sql_.evaluate_value(*assignment.index)) : TypedValue();
    const TypedValue value = TRY(sql_.evaluate_value(assignment.value));
    TRY(assignment.index ? variables_.assign_element(assignment.target, index, value)
                         : variables_.assign_value(assignment.target, value));
    return nullptr;
  }

  Result<PendingJump> execute_body(const Command& command) {
    const bool has_targets = !command.targets.empty();
    std::optional<std::vector<Value>> first_row;
    std::optional<std::uint64_t> row_limit;
    if (has_targets) row_limit = command.is_strict ? 2 : 1;
    const auto keep_first_row = [&](std::span<const Value> row) -> Result<bool> {
      const bool is_first = !first_row;
      if (is_first && has_targets) first_row.emplace(row.begin(), row.end());
      return !has_targets || command.query.is_dynamic || (command.is_strict && is_first);
    };
    const NestedResult result = TRY(sql_.execute_query(command.query, keep_first_row, row_limit));
    row_count_ = result.row_count;
    const bool is_static_query = !command.query.is_dynamic && result.is_query;
    if (is_static_query) TRY(set_found(result.row_count > 0));
    if (!has_targets) {
      if (!result.columns || command.discards_rows) return nullptr;
      return make_error(ErrorCode::kSyntaxError, "the rows of a query need INTO or PERFORM");
    }
    if (!result.columns)
      return make_error(ErrorCode::kSyntaxError, "INTO requires a statement that returns rows");
    if (command.is_strict && !first_row) return make_error(kNoDataFound, "query returned no rows");
    if (result.row_count > 1 && (command.is_strict || is_static_query)) {
      return make_error(kTooManyRows, "query returned more than one row");
    }
    TRY(variables_.assign_row(command.targets, result.columns,
                              first_row.value_or(std::vector<Value>())));
    return nullptr;
  }

  Result<PendingJump> execute_body(const Raise& raise) {
    if (raise.condition_name.empty() && !raise.format && raise.options.empty()) {
      has_located_error_ = handled_error_ != nullptr;
      return Failure(Error(*TRY(get_handled_error())));
    }
    MemoryAccount memory = variables_.create_memory_account();
    ErrorFields report = TRY(build_report(raise, sql_, memory));
    if (raise.level == Raise::Level::kException) return Failure(Error(std::move(report)));
    if (context_.statement->probes_routines)
      return make_error(ErrorCode::kFeatureNotSupported, "a notice must not precede its fetch");
    // The client has received the notices of the first execution.
    if (context_.transaction_state.execution.kind == ExecutionKind::kReplay) return nullptr;
    TRY(context_.sink.flush_if_full());
    static_assert(static_cast<NoticeSeverity>(Raise::Level::kWarning) == NoticeSeverity::kWarning);
    context_.add_notice(static_cast<NoticeSeverity>(raise.level), report);
    return nullptr;
  }

  Result<PendingJump> execute_body(const Assertion& assertion) {
    if (TRY(sql_.evaluate_condition(assertion.condition))) return nullptr;
    std::optional<std::string> message;
    if (assertion.message) message = TRY(sql_.evaluate_text(*assertion.message));
    return make_error(kAssertFailure, "{}", message.value_or("assertion failed"));
  }

  Result<PendingJump> execute_body(const GetDiagnostics& diagnostics) {
    for (const GetDiagnostics::Item& item : diagnostics.items) {
      TypedValue value{Value::from_integer(static_cast<std::int64_t>(row_count_)), {TypeId::kInt8}};
      if (item.field != ReportField::kRowCount) {
        value = make_text(get_report_field(*TRY(get_handled_error()), item.field));
      }
      TRY(variables_.assign_value(item.target, value));
    }
    return nullptr;
  }

  [[nodiscard]] Result<const ErrorFields*> get_handled_error() const {
    if (handled_error_ != nullptr) return handled_error_;
    return make_error(kNoActiveHandler, "this statement can only be used in an exception handler");
  }

  SessionContext& context_;
  const Program& program_;
  Variables& variables_;
  ResultBuilder& result_;
  SqlRunner sql_;
  CursorSet cursors_{program_};
  // That of the program's start, which its own exception blocks do not affect.
  bool is_atomic_ = context_.nested->is_atomic();
  std::optional<TypedValue> returned_value_;
  // Those of the enclosing blocks, in the order of their declarations.
  std::vector<VisibleVariable> visible_variables_;
  // The context of the error that is leaving the program names its line.
  bool has_located_error_ = false;
  // That of the innermost running handler.
  const ErrorFields* handled_error_ = nullptr;
  // Of the last Command.
  std::uint64_t row_count_ = 0;
};

}  // namespace

Result<void> execute_program(std::string_view text, SessionContext& context) {
  CompiledProgram compiled{.program = TRY(parse_program(text))};
  Variables variables(context, compiled.program, compiled.types);
  MemoryAccount memory = variables.create_memory_account();
  // The limits of the parser bound a client's own block, but not a recursion.
  if (context.statement->caller != nullptr) TRY(charge_source_text(text, memory));
  const RoutineCall call{.result_type = {TypeId::kVoid}};
  ResultBuilder result(variables, call, /*rows=*/nullptr, /*converts_columns=*/false);
  // The types of variables need a catalog.
  TRY(context.nested->check_for_interrupt());
  context.nested->record_progress();
  TRY(run_program(context, compiled, variables, result));
  return {};
}

Result<std::optional<TypedValue>> run_program(SessionContext& context, CompiledProgram& compiled,
                                              Variables& variables, ResultBuilder& result) {
  return Interpreter(context, compiled, variables, result).run_program();
}

}  // namespace quorate::plpgsql
