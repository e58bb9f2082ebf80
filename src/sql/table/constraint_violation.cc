#include "sql/table/constraint_violation.h"

#include <fmt/format.h>

#include <vector>

#include "base/raised_error.h"
#include "sql/catalog/object_names.h"
#include "sql/plan/privileges.h"
#include "types/utf8.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

bool may_show_values(const StatementContext& context, const TableSchema& table) {
  return has_privilege(*context.catalog, context.role_id, {table.id, Privilege::kSelect});
}

}  // namespace

std::string describe_failing_row(StatementContext& context, const TableSchema& table,
                                 std::span<const Value> row) {
  if (!may_show_values(context, table)) return "";
  constexpr std::size_t kMaxShownBytes = 64;
  std::vector<std::string> values;
  for (std::size_t column_index = 0; column_index < table.columns.size(); ++column_index) {
    const std::string text =
        format_value(table.columns[column_index].type.id, row[column_index], context.evaluation);
    values.push_back(fmt::format("{}{}", truncate_to_bytes(text, kMaxShownBytes),
                                 text.size() > kMaxShownBytes ? "..." : ""));
  }
  return fmt::format("Failing row contains ({}).", fmt::join(values, ", "));
}

bool is_row_error(const Error& error) {
  if (is_raised(error->code)) return true;
  // Cardinality violations, data exceptions and integrity constraint violations.
  const std::string error_class = get_sqlstate(error->code).substr(0, 2);
  return error_class == "21" || error_class == "22" || error_class == "23";
}

Result<void> check_not_null(StatementContext& context, const TableSchema& table,
                            std::span<const Value> row) {
  for (std::size_t column_index = 0; column_index < table.columns.size(); ++column_index) {
    if (!row[column_index].is_null() || !table.columns[column_index].is_not_null) continue;
    const std::string& column_name = table.columns[column_index].name;
    return Failure(
        Error({.code = ErrorCode::kNotNullViolation,
               .message = fmt::format(
                   R"(null value in column "{}" of relation "{}" violates not-null constraint)",
                   column_name, table.name),
               .detail = describe_failing_row(context, table, row),
               .table_name = format_qualified_name(*context.catalog, &table),
               .column_name = column_name}));
  }
  return {};
}

Failure make_check_violation(StatementContext& context, const TableSchema& table,
                             const CheckConstraint& check, std::span<const Value> row) {
  return Failure(
      Error({.code = ErrorCode::kCheckViolation,
             .message = fmt::format(R"(new row for relation "{}" violates check constraint "{}")",
                                    table.name, check.name),
             .detail = describe_failing_row(context, table, row),
             .table_name = format_qualified_name(*context.catalog, &table),
             .constraint_name = check.name}));
}

Failure make_unique_violation(const StatementContext& context, const TableSchema& table,
                              const IndexSchema& index, std::string_view key) {
  return Failure(Error(
      {.code = ErrorCode::kUniqueViolation,
       .message = fmt::format(R"(duplicate key value violates unique constraint "{}")", index.name),
       .detail = may_show_values(context, table) ? fmt::format("Key {} already exists.", key) : "",
       .table_name = format_qualified_name(*context.catalog, &table),
       .constraint_name = index.name}));
}

std::string describe_key(StatementContext& context, const TableSchema& table,
                         std::span<const std::uint16_t> column_indexes,
                         std::span<const Value> key) {
  if (!may_show_values(context, table)) return "Key";
  std::vector<std::string_view> names;
  std::vector<std::string> values;
  for (std::size_t position = 0; position < key.size(); ++position) {
    const ColumnSchema& column = table.columns[column_indexes[position]];
    names.emplace_back(column.name);
    values.push_back(format_value(column.type.id, key[position], context.evaluation));
  }
  return fmt::format("Key ({})=({})", fmt::join(names, ", "), fmt::join(values, ", "));
}

}  // namespace quorate
