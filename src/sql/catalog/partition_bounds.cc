#include "sql/catalog/partition_bounds.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "sql/catalog/object_names.h"
#include "sql/catalog/partitions.h"
#include "types/functions/string_formatting.h"
#include "types/storage_encoding.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

using Kind = BoundValue::Kind;
using Strings = std::vector<std::string>;

std::string join_conditions(const Strings& conditions, std::string_view connective) {
  if (conditions.size() == 1) return conditions.front();
  return fmt::format("({})", fmt::join(conditions, fmt::format(" {} ", connective)));
}

// Formats the bounds of the partitions of one table.
class BoundFormatter {
 public:
  BoundFormatter(const Catalog& catalog, const TableSchema& table,
                 const EvaluationContext& evaluation)
      : catalog_(catalog),
        table_(table),
        columns_(table.partitioning->column_indexes),
        is_list_(table.partitioning->strategy == Partitioning::Strategy::kList),
        evaluation_(evaluation) {}

  [[nodiscard]] Result<std::string> format_bound(std::span<const BoundValue> bound) const {
    if (bound.empty()) return "DEFAULT";
    if (is_list_) return fmt::format("FOR VALUES IN ({})", TRY(format_values(bound)));
    return fmt::format("FOR VALUES FROM ({}) TO ({})",
                       TRY(format_values(bound.first(columns_.size()))),
                       TRY(format_values(bound.last(columns_.size()))));
  }

  [[nodiscard]] Result<std::string> format_condition(std::span<const BoundValue> bound) const {
    if (!bound.empty()) return is_list_ ? format_list_test(bound) : format_range_test(bound);
    Strings conditions;
    for (const ObjectId id : list_partition_ids(table_)) {
      const std::vector<BoundValue>& other = catalog_.find_object<TableSchema>(id)->partition_bound;
      if (!other.empty()) conditions.push_back(TRY(format_condition(other)));
    }
    return conditions.empty() ? "" : fmt::format("(NOT {})", join_conditions(conditions, "OR"));
  }

 private:
  [[nodiscard]] const ColumnSchema& get_column(std::size_t position) const {
    return table_.columns[columns_[position % columns_.size()]];
  }

  [[nodiscard]] std::string format_column(std::size_t position) const {
    return quote_identifier(get_column(position).name);
  }

  [[nodiscard]] Result<std::string> format_literal(std::size_t position,
                                                   const BoundValue& value) const {
    // In the order of BoundValue::Kind.
    constexpr std::array<std::string_view, 4> kKeywords = {"", "NULL", "MINVALUE", "MAXVALUE"};
    if (value.kind != Kind::kValue)
      return std::string(kKeywords.at(static_cast<std::size_t>(value.kind)));
    const Type type = get_column(position).type;
    std::string_view encoding = value.encoding;
    std::string text = format_value(type.id, TRY(read_stored(type, encoding)), evaluation_);
    if (type.id == TypeId::kBool) return text == "t" ? "true" : "false";
    // PostgreSQL omits the quotes where the literal has the type of the column without them.
    const bool is_number =
        type.id == TypeId::kInt4 || (type.id == TypeId::kNumeric && text.find('.') < text.size());
    return is_number && !text.starts_with('-') ? text : quote_literal(text);
  }

  [[nodiscard]] Result<std::string> format_values(std::span<const BoundValue> values) const {
    Strings literals;
    for (const BoundValue& value : values) {
      literals.push_back(TRY(format_literal(literals.size(), value)));
    }
    return fmt::to_string(fmt::join(literals, ", "));
  }

  [[nodiscard]] Result<std::string> format_list_test(std::span<const BoundValue> bound) const {
    std::vector<BoundValue> values(bound.begin(), bound.end());
    const bool has_null = std::erase_if(values, [](const BoundValue& value) {
                            return value.kind == Kind::kNull;
                          }) > 0;
    Strings conditions = {fmt::format("({} IS {}NULL)", format_column(0), has_null ? "" : "NOT ")};
    if (!values.empty())
      conditions.push_back(
          fmt::format("({} IN ({}))", format_column(0), TRY(format_values(values))));
    return join_conditions(conditions, has_null ? "OR" : "AND");
  }

  [[nodiscard]] Result<std::string> format_range_test(std::span<const BoundValue> bound) const {
    Strings conditions;
    for (std::size_t position = 0; position < columns_.size(); ++position) {
      conditions.push_back(fmt::format("({} IS NOT NULL)", format_column(position)));
    }
    for (const bool is_lower : {true, false}) {
      const auto values = is_lower ? bound.first(columns_.size()) : bound.last(columns_.size());
      if (values.front().kind == Kind::kValue)
        conditions.push_back(TRY(format_comparison(values, 0, is_lower)));
    }
    return join_conditions(conditions, "AND");
  }

  // Compares the key columns from position on with those of one bound of a range.
  [[nodiscard]] Result<std::string> format_comparison(std::span<const BoundValue> values,
                                                      std::size_t position, bool is_lower) const {
    const std::string column = format_column(position);
    const std::string literal = TRY(format_literal(position, values[position]));
    const char strict = is_lower ? '>' : '<';
    // A bound without further columns compares like one whose next column is MINVALUE.
    const Kind next = position + 1 == values.size() ? Kind::kMinimum : values[position + 1].kind;
    if (next == Kind::kValue) {
      return fmt::format("(({0} {1} {2}) OR (({0} = {2}) AND {3}))", column, strict, literal,
                         TRY(format_comparison(values, position + 1, is_lower)));
    }
    const bool is_inclusive = is_lower == (next == Kind::kMinimum);
    return fmt::format("({} {}{} {})", column, strict, is_inclusive ? "=" : "", literal);
  }

  const Catalog& catalog_;
  const TableSchema& table_;
  std::span<const std::uint16_t> columns_;
  bool is_list_;
  const EvaluationContext& evaluation_;
};

}  // namespace

std::string format_partition_key(const TableSchema& table) {
  Strings names;
  for (const std::uint16_t column_index : table.partitioning->column_indexes) {
    names.push_back(quote_identifier(table.columns[column_index].name));
  }
  const bool is_list = table.partitioning->strategy == Partitioning::Strategy::kList;
  return fmt::format("{} ({})", is_list ? "LIST" : "RANGE", fmt::join(names, ", "));
}

Result<std::string> format_partition_bound(const Catalog& catalog, const TableSchema& partition,
                                           const EvaluationContext& evaluation) {
  const auto* table = catalog.find_object<TableSchema>(partition.partitioned_table_id);
  return BoundFormatter(catalog, *table, evaluation).format_bound(partition.partition_bound);
}

Result<std::string> format_partition_condition(const Catalog& catalog, const TableSchema& table,
                                               const EvaluationContext& evaluation) {
  Strings conditions;
  const TableSchema* partition = &table;
  for (const TableSchema* ancestor : list_partition_ancestors(catalog, table)) {
    std::string condition = TRY(BoundFormatter(catalog, *ancestor, evaluation)
                                    .format_condition(partition->partition_bound));
    if (!condition.empty()) conditions.insert(conditions.begin(), std::move(condition));
    partition = ancestor;
  }
  return conditions.empty() ? "" : join_conditions(conditions, "AND");
}

EvaluationContext make_portable_formats(EvaluationContext evaluation) {
  evaluation.time_zone = TimeZone();
  evaluation.interval_style = IntervalStyle::kPostgres;
  evaluation.extra_float_digits = 1;
  return evaluation;
}

}  // namespace quorate
