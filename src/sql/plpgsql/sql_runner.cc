#include "sql/plpgsql/sql_runner.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/parser/preprocessor.h"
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
                              return first.name == second.name && first.type == second.type;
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

// The binder would look for a table of that name.
Result<void> reject_record_expansion(const Sql& sql, const NamedParameters& names) {
  for (const NamedParameter& entry : names.entries) {
    if (entry.kind != NamedParameter::Kind::kValue &&
        sql.text.find(entry.name + ".*") != std::string::npos) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        "the expansion {}.* of a record is not supported", entry.name);
    }
  }
  return {};
}

}  // namespace

Result<NestedResult> SqlRunner::execute_query(const Query& query, RowConsumer consume_row) {
  return query.is_dynamic ? execute_dynamic_query(query, consume_row)
                          : execute_sql(query.sql, consume_row);
}

Result<TypedValue> SqlRunner::evaluate_value(const Sql& expression) {
  Value value;
  std::size_t row_count = 0;
  const NestedResult result =
      TRY(execute_sql(expression, [&](std::span<const Value> row) -> Result<bool> {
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
  return !value.is_null() && value.get_bool();
}

Result<std::optional<std::string>> SqlRunner::evaluate_text(const Sql& expression) {
  const TypedValue result = TRY(evaluate_value(expression));
  if (result.value.is_null()) return std::nullopt;
  std::string text;
  TRY(append_text(result.type.id, result.value, context_.evaluation, text));
  return text;
}

Result<NestedResult> SqlRunner::execute_sql(const Sql& sql, RowConsumer consume_row) {
  if (bound_statements_.size() > kMaxBoundStatementCount) bound_statements_.clear();
  BoundSql& bound = bound_statements_[&sql];
  if (!is_current(bound)) bound = TRY(bind_sql(sql));
  ParameterValues parameters;
  for (const auto& [variable, field_index] : bound.parameters) {
    parameters.push_back(variables_.get_variable(variable).values[field_index]);
  }
  Result<NestedResult> result =
      context_.nested->execute_statement({bound.statement, parameters, &bound.names}, consume_row);
  if (!result && result.error()->code == ErrorCode::kUndefinedTable) {
    TRY(reject_record_expansion(sql, bound.names));
  }
  return result;
}

Result<NestedResult> SqlRunner::execute_dynamic_query(const Query& query, RowConsumer consume_row) {
  std::optional<std::string> text = TRY(evaluate_text(query.sql));
  if (!text)
    return make_error(ErrorCode::kNullValueNotAllowed, "the query text of EXECUTE is NULL");
  std::vector<Type> types;
  std::vector<Value> parameters;
  for (const Sql& argument : query.arguments) {
    TypedValue parameter = TRY(evaluate_value(argument));
    types.push_back(parameter.type);
    parameters.push_back(std::move(parameter.value));
  }
  const auto source = std::make_shared<const std::string>(std::move(*text));
  const std::vector<ast::Statement> statements = TRY(parse_statements(*source));
  NestedResult result;
  for (const ast::Statement& statement : statements) {
    // Only the last statement has a result.
    result = TRY(context_.nested->execute_statement(
        {.parsed = std::make_shared<ParsedStatement>(source, statement, types),
         .parameters = parameters},
        [&](std::span<const Value> row) {
          return &statement == &statements.back() ? consume_row(row) : Result<bool>(true);
        }));
  }
  return result;
}

Result<SqlRunner::BoundSql> SqlRunner::bind_sql(const Sql& sql) const {
  using enum NamedParameter::Kind;
  BoundSql bound{.names = {.conflict_policy = program_.conflict_policy}};
  std::vector<NamedParameter>& entries = bound.names.entries;
  std::vector<Type> types;
  const WordSet words(sql.text);
  const auto add_variable = [&](VariableIndex index, const std::string& name) {
    const Variable& variable = variables_.get_variable(index);
    bound.dependencies.emplace_back(index, variable.columns);
    NamedParameter entry{.name = name,
                         .number = static_cast<int>(types.size()) + 1,
                         .has_fields = variable.has_fields()};
    if (variable.kind != Variable::Kind::kScalar)
      entry.kind = variable.columns ? kRecord : kUnassignedRecord;
    for (std::size_t field_index = 0; field_index < variable.values.size(); ++field_index) {
      const ResultColumn& field = (*variable.columns)[field_index];
      bound.parameters.push_back({index, field_index});
      // The assignment has checked the constraints of a domain.
      types.push_back(field.type.get_base_type());
      entry.field_names.push_back(field.name);
    }
    entries.push_back(std::move(entry));
  };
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
  std::vector<ast::Statement> statements = TRY(parse_statements(sql.text));
  if (statements.size() != 1)
    return make_error(ErrorCode::kSyntaxError, "expected exactly one statement");
  bound.statement =
      std::make_shared<ParsedStatement>(std::make_shared<const std::string>(sql.text),
                                        std::move(statements.front()), std::move(types));
  if (!accepts_variables(*bound.statement)) entries.clear();
  return bound;
}

bool SqlRunner::is_current(const BoundSql& bound) const {
  return bound.statement && std::ranges::all_of(bound.dependencies, [&](const auto& dependency) {
           return have_same_fields(variables_.get_variable(dependency.first).columns,
                                   dependency.second);
         });
}

}  // namespace quorate::plpgsql
