#include "sql/plpgsql/sql_runner.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/catalog/row_conversion.h"
#include "sql/evaluator/evaluator.h"
#include "sql/parser/preprocessor.h"
#include "sql/plan_cache/plan_properties.h"
#include "txn/waiting/row_waiter.h"
#include "types/wire_format.h"

namespace quorate::plpgsql {
namespace {

// A full cache is emptied, so that a long program does not retain every plan.
constexpr std::size_t kMaxBoundStatementCount = 1024;

// Limits the parameters of a statement to the variables that it may name. The binder decides which
// of those it does name.
class WordSet {
 public:
  explicit WordSet(std::string_view text) {
    while (!text.empty()) {
      const std::string word(text.begin(), std::ranges::find_if_not(text, is_name_character));
      words_.insert(absl::AsciiStrToLower(word));
      text.remove_prefix(std::max<std::size_t>(word.size(), 1));
    }
  }

  [[nodiscard]] bool may_contain(const std::string& name) const {
    return words_.contains(absl::AsciiStrToLower(name)) ||
           !std::ranges::all_of(name, is_name_character);
  }

 private:
  absl::flat_hash_set<std::string> words_;
};

bool have_same_fields(const Columns& left, const Columns& right) {
  if (left == right || !left || !right) return left == right;
  return std::ranges::equal(*left, *right,
                            [](const ResultColumn& first, const ResultColumn& second) {
                              return first.name == second.name && first.type == second.type &&
                                     first.has_c_collation == second.has_c_collation;
                            });
}

// Lets label qualify the variables from first_index on.
void add_qualified_names(const std::string& label, std::size_t first_index,
                         std::vector<NamedParameter>& entries) {
  for (std::size_t index = first_index, end = entries.size(); index < end; ++index) {
    NamedParameter entry = entries[index];
    entry.qualifier = label;
    entries.push_back(std::move(entry));
  }
}

// As in PostgreSQL, a definition such as that of a view does not see variables.
bool accepts_variables(const ParsedStatement& statement) {
  const auto* definition = statement.find_utility<ast::DdlStatement>();
  return statement.has_plan() ||
         (definition != nullptr && std::holds_alternative<ast::CreateTableAs>(definition->body));
}

// Returns the names of the old and the new transition table of the running routine, or empty ones.
std::pair<std::string_view, std::string_view> get_transition_names(const SessionContext& context) {
  const TriggerCall* const call = context.statement->trigger_call;
  if (call == nullptr) return {};
  return {call->trigger->old_table_name, call->trigger->new_table_name};
}

// Returns whether plan only computes one value, without a side effect.
bool is_plain_expression(const Plan& plan) {
  const auto* values = plan.query.root.get_if<plan::ValuesScan>();
  return values != nullptr && values->slots.empty() && values->rows.size() == 1 &&
         plan.query.outputs.size() == 1 && plan.subqueries.empty() && !plan.calls_stable_routine &&
         !plan.is_writing && !calls_volatile_system_function(plan) && !assigns_transaction_id(plan);
}

}  // namespace

struct BoundSql {
  // What a parameter takes of its variable.
  struct Source {
    enum class Part : std::uint8_t { kField, kNullFlag, kWholeValue };
    VariableIndex variable = 0;
    std::size_t field_index = 0;
    Part part = Part::kField;
  };

  std::shared_ptr<ParsedStatement> statement;
  NamedParameters names;
  bool accepts_variables = false;
  std::vector<Source> parameters;
  // The columns that the named variables had. Other ones need another plan.
  std::vector<std::tuple<VariableIndex, Columns, TypeId>> dependencies;
  // Several triggers can share a program. See get_transition_names.
  std::pair<std::string, std::string> transition_names;
  // Of the last execution.
  std::shared_ptr<PreparedStatement> prepared;
  std::shared_ptr<CachedPlan> plan;
  bool is_plain_expression = false;
};

Result<NestedResult> SqlRunner::execute_sql(const Sql& sql, RowConsumer consume_row) {
  return execute_bound_sql(*TRY(get_bound_sql(sql)), consume_row);
}

Result<NestedResult> SqlRunner::execute_query(const Query& query, RowConsumer consume_row,
                                              std::optional<std::uint64_t> row_limit) {
  return query.is_dynamic
             ? execute_dynamic_query(query, consume_row)
             : execute_bound_sql(*TRY(get_bound_sql(query.sql)), consume_row, row_limit);
}

Result<TypedValue> SqlRunner::evaluate_value(const Sql& expression) {
  if (const std::optional<VariableIndex> index = expression.variable;
      index && variables_.get_variable(*index).kind == Variable::Kind::kRecord) {
    return variables_.get_value(*index);
  }
  const std::shared_ptr<BoundSql> bound = TRY(get_bound_sql(expression));
  if (const std::shared_ptr<const plan::Expression> plain = find_expression(*bound)) {
    TRY(load_parameters(*bound));
    if (std::exchange(frame_.context, &context_) == nullptr)
      frame_.memory_limits = context_.get_memory_limits(MemoryUse::kQuery);
    const Type type = bound->plan->plan->columns.front().type;
    Result<Value> value = evaluate_expression(frame_, *plain);
    // A handler can catch the error of the memory limit and then recurse, so nothing may remain.
    frame_.release_large_values();
    return TypedValue{TRY(std::move(value)), type};
  }
  Value value;
  std::size_t row_count = 0;
  const NestedResult result =
      TRY(execute_bound_sql(*bound, [&](std::span<const Value> row) -> Result<bool> {
        if (!row.empty()) value = row.front();
        return ++row_count == 1;
      }));
  if (!result.columns || result.columns->size() != 1) {
    return make_error(ErrorCode::kSyntaxError, "an expression must have exactly one column");
  }
  if (row_count > 1) {
    return make_error(ErrorCode::kCardinalityViolation, "an expression returned more than one row");
  }
  return TypedValue{std::move(value), result.columns->front().type};
}

Result<Value> SqlRunner::evaluate_as(const Sql& expression, TypeId type) {
  return variables_.convert_value(TRY(evaluate_value(expression)), {type});
}

Result<bool> SqlRunner::evaluate_condition(const Sql& expression) {
  const Value value = TRY(evaluate_as(expression, TypeId::kBool));
  for (const Value& parameter : frame_.parameters) {
    if (parameter.is_integer())
      condition_hash_ = absl::HashOf(condition_hash_, parameter.get_integer());
  }
  return !value.is_null() && value.get_bool();
}

Result<std::optional<std::string>> SqlRunner::evaluate_text(const Sql& expression) {
  const TypedValue result = TRY(evaluate_value(expression));
  if (result.value.is_null()) return std::nullopt;
  std::string text;
  TRY(append_text(result.type.id, result.value, context_.evaluation, text));
  return text;
}

Result<std::shared_ptr<BoundSql>> SqlRunner::get_bound_sql(const Sql& sql) {
  auto& statements = compiled_.bound_statements;
  if (const auto entry = statements.find(&sql);
      entry != statements.end() && is_current(*entry->second)) {
    return entry->second;
  }
  auto bound = std::make_shared<BoundSql>(TRY(bind_sql(sql)));
  if (statements.size() > kMaxBoundStatementCount) statements.clear();
  return statements[&sql] = std::move(bound);
}

// A row variable must not show its old columns after a query of the routine has seen the new ones.
Result<void> SqlRunner::check_row_types(const BoundSql& bound) const {
  Result<void> result = context_.check_catalog_age();
  if (result) return {};
  const Catalog& newer_catalog = *context_.transaction_state.execution.nested_catalog;
  std::vector<TypeId> visited_types;
  const auto has_changed = [&](TypeId type) {
    return is_composite_type(get_scalar_type(type)) &&
           may_type_differ({type}, context_.catalog->get_shared_part(),
                           newer_catalog.get_shared_part(), visited_types);
  };
  for (const auto& [index, columns, row_type] : bound.dependencies) {
    if (has_changed(row_type) ||
        (columns && std::ranges::any_of(*columns, [&](const ResultColumn& column) {
           return has_changed(column.type.id);
         }))) {
      return result;
    }
  }
  return {};
}

Result<void> SqlRunner::load_parameters(const BoundSql& bound) {
  using enum BoundSql::Source::Part;
  if (context_.transaction_state.execution.nested_catalog) [[unlikely]]
    TRY(check_row_types(bound));
  frame_.parameters.clear();
  for (const auto& [index, field_index, part] : bound.parameters) {
    const Variable& variable = variables_.get_variable(index);
    if (part == kWholeValue) {
      frame_.parameters.push_back(TRY(variables_.get_value(index)).value);
    } else {
      frame_.parameters.push_back(part == kField
                                      ? TRY(variables_.get_current_values(index))[field_index]
                                      : Value::from_bool(variable.is_null_row));
    }
  }
  return {};
}

std::shared_ptr<const plan::Expression> SqlRunner::find_expression(const BoundSql& bound) const {
  if (!bound.is_plain_expression || bound.plan->catalog.get() != context_.catalog ||
      bound.plan->search_path != context_.get_session_search_path() ||
      context_.needs_replay_entry()) {
    return nullptr;
  }
  return {bound.plan, &bound.plan->plan->query.outputs.front()};
}

Result<std::shared_ptr<const Plan>> SqlRunner::plan_sql(const Sql& sql) {
  const BoundSql bound = TRY(bind_sql(sql));
  if (!bound.statement->is_query()) return nullptr;
  const NamedParameters*& names = context_.statement->named_parameters;
  const absl::Cleanup restore_names = [&names, old_names = std::exchange(names, &bound.names)] {
    names = old_names;
  };
  return TRY(bound.statement->get_plan(context_, context_.get_catalog()))->plan;
}

Result<NestedResult> SqlRunner::execute_statement(const NestedStatement& statement,
                                                  RowConsumer consume_row) const {
  if (context_.row_waiter == nullptr)
    return context_.nested->execute_statement(statement, consume_row);
  NestedResult result;
  TRY(context_.row_waiter->run_nested_statement([&]() -> Result<void> {
    result = TRY(context_.nested->execute_statement(statement, consume_row));
    return {};
  }));
  return result;
}

Result<NestedResult> SqlRunner::execute_bound_sql(BoundSql& bound, RowConsumer consume_row,
                                                  std::optional<std::uint64_t> row_limit) {
  TRY(load_parameters(bound));
  const bool assigns_outputs = program_.assigns_call_outputs && bound.statement->is_call();
  std::vector<Value> outputs;
  const auto keep_row = [&](std::span<const Value> row) -> Result<bool> {
    outputs.assign(row.begin(), row.end());
    return true;
  };
  NestedResult result = TRY(execute_statement(
      {bound.statement, frame_.parameters, bound.accepts_variables ? &bound.names : nullptr,
       &last_columns_, row_limit},
      assigns_outputs ? RowConsumer(keep_row) : consume_row));
  bound.prepared = std::move(result.prepared);
  if (bound.plan != result.plan) {
    bound.plan = result.plan;
    bound.is_plain_expression =
        result.plan->is_shareable && is_plain_expression(*result.plan->plan);
  }
  if (!assigns_outputs) return result;
  TRY(assign_outputs(bound, *result.plan->plan, outputs));
  return NestedResult();
}

Result<void> SqlRunner::assign_outputs(const BoundSql& bound, const Plan& plan,
                                       std::span<const Value> row) {
  for (std::size_t index = 0; plan.call_outputs && index < row.size(); ++index) {
    const std::optional<std::uint32_t> parameter_index = (*plan.call_outputs)[index];
    if (!parameter_index) {
      return make_error(ErrorCode::kSyntaxError,
                        R"(the argument for output parameter "{}" is not a variable)",
                        plan.columns[index].name);
    }
    const BoundSql::Source& source = bound.parameters[*parameter_index];
    Target target{.variable = source.variable,
                  .is_constant = program_.variables[source.variable].is_constant};
    if (source.part == BoundSql::Source::Part::kField) {
      target.field_name =
          (*variables_.get_variable(source.variable).columns)[source.field_index].name;
    }
    TRY(variables_.assign_value(target, {row[index], plan.columns[index].type}));
  }
  return {};
}

Result<void> charge_source_text(std::string_view text, MemoryAccount& memory) {
  constexpr std::size_t kTreeBytesPerToken = 256;
  const std::size_t tree_bytes = TRY(count_tokens(text)) * kTreeBytesPerToken;
  // The syntax tree and the plan each have a copy of a literal.
  return memory.add_bytes(
      text.size() + std::min(tree_bytes + (2 * text.size()), memory.get_limits().max_bytes / 2));
}

Result<NestedResult> SqlRunner::execute_dynamic_query(const Query& query, RowConsumer consume_row) {
  std::optional<std::string> text = TRY(evaluate_text(query.sql));
  if (!text)
    return make_error(ErrorCode::kNullValueNotAllowed, "the query text of EXECUTE is NULL");
  MemoryAccount memory = variables_.create_memory_account();
  TRY(charge_source_text(*text, memory));
  NamedParameters names{.argument_count = static_cast<int>(query.arguments.size())};
  std::vector<Type> types;
  std::vector<Value> parameters;
  for (const Sql& argument : query.arguments) {
    TypedValue parameter = TRY(evaluate_value(argument));
    if (!parameter.value.has_copies()) TRY(memory.add_bytes(parameter.value.get_heap_size()));
    names.declared_types.push_back(parameter.type);
    types.push_back(parameter.type.get_base_type());
    parameters.push_back(std::move(parameter.value));
  }
  const auto source = std::make_shared<const std::string>(std::move(*text));
  const std::vector<ast::Statement> statements = TRY(parse_statements(*source));
  NestedResult result;
  for (const ast::Statement& statement : statements) {
    const auto parsed = std::make_shared<ParsedStatement>(source, statement, types);
    // Only the last statement has a result.
    result = TRY(execute_statement({.parsed = parsed,
                                    .parameters = parameters,
                                    .names = accepts_variables(*parsed) ? &names : nullptr,
                                    .columns = &last_columns_},
                                   [&](std::span<const Value> row) {
                                     return &statement == &statements.back() ? consume_row(row)
                                                                             : Result<bool>(true);
                                   }));
  }
  return result;
}

bool SqlRunner::has_c_collation(VariableIndex index, std::size_t field_index) const {
  const Variable& variable = variables_.get_variable(index);
  return variable.kind != Variable::Kind::kScalar ||
                 program_.variables[index].type_name.find('%') != std::string::npos
             ? (*variable.columns)[field_index].has_c_collation
             : compiled_.has_c_collation;
}

Result<BoundSql> SqlRunner::bind_sql(const Sql& sql) const {
  using enum NamedParameter::Kind;
  BoundSql bound{.names = {.conflict_policy = program_.conflict_policy,
                           .has_c_collation = compiled_.has_c_collation}};
  std::vector<NamedParameter>& entries = bound.names.entries;
  std::vector<Type>& types = bound.names.declared_types;
  const WordSet words(sql.text);
  const auto add_variable = [&](VariableIndex index, const std::string& name) {
    if (program_.variables[index].is_cursor) {
      entries.push_back({.name = name, .kind = kCursor});
      return;
    }
    const Variable& variable = variables_.get_variable(index);
    bound.dependencies.emplace_back(index, variable.columns, variable.row_type);
    NamedParameter entry{.name = name,
                         .number = static_cast<int>(types.size()) + 1,
                         .has_fields = variable.has_fields(),
                         .row_type = variable.row_type};
    // An alias shares the number, by which the binder recognizes TG_ARGV.
    if (int& number = bound.names.trigger_arguments_number;
        program_.is_trigger_argument_array(index))
      entry.number = number = number == 0 ? entry.number : number;
    if (variable.kind != Variable::Kind::kScalar)
      entry.kind = variable.columns ? kRecord : kUnassignedRecord;
    for (std::size_t field_index = 0; field_index < variable.values.size(); ++field_index) {
      const ResultColumn& field = (*variable.columns)[field_index];
      bound.parameters.push_back({index, field_index});
      types.push_back(field.type);
      entry.field_names.push_back(field.name);
      entry.c_collation_flags.push_back(has_c_collation(index, field_index));
    }
    if (variable.row_type != TypeId::kRecord) {
      bound.parameters.push_back({index, 0, BoundSql::Source::Part::kNullFlag});
      types.push_back({TypeId::kBool});
    }
    entries.push_back(std::move(entry));
  };
  for (const VariableIndex index : program_.numbered_variables) {
    if (sql.text.find('$') == std::string::npos) break;
    const Variable& variable = variables_.get_variable(index);
    bound.dependencies.emplace_back(index, variable.columns, variable.row_type);
    bound.parameters.push_back({index, 0, BoundSql::Source::Part::kWholeValue});
    types.push_back(TRY(variables_.get_value(index)).type);
    ++bound.names.argument_count;
  }
  std::size_t block_start = 0;
  for (std::optional<std::size_t> index = sql.scope_index; index;) {
    const ScopeEntry& entry = program_.scope_entries[*index];
    if (!entry.variable) {
      if (!entry.name.empty()) add_qualified_names(entry.name, block_start, entries);
      block_start = entries.size();
    } else if (words.may_contain(entry.name)) {
      add_variable(*entry.variable, entry.name);
    }
    index = entry.previous_index;
  }
  // In an SQL function, function_name.parameter hides a field of a parameter with that name.
  if (!program_.assigns_call_outputs)
    std::ranges::stable_partition(entries,
                                  [](const auto& name) { return !name.qualifier.empty(); });
  std::vector<ast::Statement> statements = TRY(parse_statements(sql.text));
  if (statements.size() != 1)
    return make_error(ErrorCode::kSyntaxError, "expected exactly one statement");
  // The assignment has checked the constraints of a domain.
  std::vector<Type> base_types;
  std::ranges::transform(types, std::back_inserter(base_types), &Type::get_base_type);
  bound.statement =
      std::make_shared<ParsedStatement>(std::make_shared<const std::string>(sql.text),
                                        std::move(statements.front()), std::move(base_types));
  bound.transition_names = get_transition_names(context_);
  bound.accepts_variables = accepts_variables(*bound.statement);
  return bound;
}

bool SqlRunner::is_current(const BoundSql& bound) const {
  const auto [old_name, new_name] = get_transition_names(context_);
  if (bound.transition_names.first != old_name || bound.transition_names.second != new_name)
    return false;
  return std::ranges::all_of(bound.dependencies, [&](const auto& dependency) {
    const auto& [index, columns, row_type] = dependency;
    const Variable& variable = variables_.get_variable(index);
    return variable.row_type == row_type && have_same_fields(variable.columns, columns);
  });
}

}  // namespace quorate::plpgsql
