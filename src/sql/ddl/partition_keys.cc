#include "sql/ddl/partition_keys.h"

#include <algorithm>

#include "sql/catalog/object_names.h"
#include "sql/catalog/partitions.h"
#include "sql/evaluator/row_expression.h"
#include "types/comparison.h"
#include "types/key_encoding.h"
#include "types/storage_encoding.h"

namespace quorate {
namespace {

using Kind = BoundValue::Kind;

constexpr std::size_t kMaxKeyColumnCount = 32;

// Converts the bound of one partition.
class BoundBuilder {
 public:
  BoundBuilder(CatalogEditor& editor, TableSchema& table, TableSchema& partition)
      : editor_(editor), table_(table), partitioning_(*table.partitioning), partition_(partition) {}

  Result<void> add_default() {
    if (const ObjectId other_id = partitioning_.default_table_id; other_id != 0) {
      return make_error(ErrorCode::kInvalidObjectDefinition,
                        R"(partition "{}" conflicts with existing default partition "{}")",
                        partition_.name, editor_.get_table(other_id).name);
    }
    partitioning_.default_table_id = partition_.id;
    return {};
  }

  Result<void> add_list(std::span<const ast::Expression> expressions) {
    for (const ast::Expression& expression : expressions) {
      std::string key;
      BoundValue value = TRY(evaluate_value(expression, 0, key));
      const std::string end_key = get_partition_prefix_end(key);
      const auto overlaps = find_intervals(partitioning_, key, end_key);
      if (!overlaps.empty() && overlaps.front().table_id == partition_.id) continue;
      TRY(add_interval({key, end_key, partition_.id}));
      partition_.partition_bound.push_back(std::move(value));
    }
    return {};
  }

  Result<void> add_range(const ast::PartitionBound& bound) {
    PartitionInterval interval{TRY(add_range_bound(bound.lower_values, "FROM")),
                               TRY(add_range_bound(bound.upper_values, "TO")), partition_.id};
    if (interval.lower_key < interval.upper_key) return add_interval(std::move(interval));
    return make_error(ErrorCode::kInvalidObjectDefinition,
                      R"(empty range bound specified for partition "{}")", partition_.name);
  }

 private:
  // Also appends the value to key.
  Result<BoundValue> evaluate_value(const ast::Expression& expression, std::size_t position,
                                    std::string& key) {
    StatementContext& context = editor_.get_context();
    // A later constraint of a domain can exclude a bound, which a restore must still accept.
    const Type type = table_.columns[partitioning_.column_indexes[position]].type.get_base_type();
    const Value value =
        TRY(TRY(RowExpression::create(expression, context, nullptr, type, "partition bounds"))
                .evaluate(context));
    append_partition_key(table_, position, value, key);
    BoundValue result{.kind = value.is_null() ? Kind::kNull : Kind::kValue};
    if (!value.is_null()) append_stored(type, value, result.encoding);
    return result;
  }

  static Kind classify_range_value(const ast::Expression& expression) {
    const auto* reference = std::get_if<ast::ColumnReference>(&expression.node);
    if (reference == nullptr || !reference->table.empty()) return Kind::kValue;
    if (reference->column == "minvalue") return Kind::kMinimum;
    return reference->column == "maxvalue" ? Kind::kMaximum : Kind::kValue;
  }

  // Returns the key of the bound. No value starts with the byte of MINVALUE or MAXVALUE.
  Result<std::string> add_range_bound(std::span<const ast::Expression> expressions,
                                      std::string_view keyword) {
    if (expressions.size() != partitioning_.column_indexes.size()) {
      return make_error(ErrorCode::kInvalidTableDefinition,
                        "{} must specify exactly one value per partitioning column", keyword);
    }
    std::string key;
    Kind previous_kind = Kind::kValue;
    for (std::size_t position = 0; position < expressions.size(); ++position) {
      const Kind kind = classify_range_value(expressions[position]);
      if (previous_kind != Kind::kValue && kind != previous_kind) {
        return make_error(ErrorCode::kDatatypeMismatch,
                          "every bound that follows MINVALUE or MAXVALUE must repeat it");
      }
      BoundValue value{.kind = kind};
      if (kind == Kind::kValue) {
        value = TRY(evaluate_value(expressions[position], position, key));
      } else if (previous_kind == Kind::kValue) {
        key += kind == Kind::kMinimum ? '\0' : kNullsLastKey.front();
      }
      if (value.kind == Kind::kNull)
        return make_error(ErrorCode::kInvalidObjectDefinition, "a range bound cannot be NULL");
      partition_.partition_bound.push_back(std::move(value));
      previous_kind = kind;
    }
    return key;
  }

  Result<void> add_interval(PartitionInterval interval) {
    std::vector<PartitionInterval>& intervals = partitioning_.intervals;
    const auto overlaps = find_intervals(partitioning_, interval.lower_key, interval.upper_key);
    if (!overlaps.empty()) {
      return make_error(ErrorCode::kInvalidObjectDefinition,
                        R"(partition "{}" would overlap partition "{}")", partition_.name,
                        editor_.get_table(overlaps.front().table_id).name);
    }
    if (intervals.size() == kMaxPartitionIntervalCount) {
      return make_error(ErrorCode::kProgramLimitExceeded,
                        R"(the partitions of table "{}" can have at most {} ranges or list values)",
                        table_.name, kMaxPartitionIntervalCount);
    }
    const auto position =
        std::ranges::lower_bound(intervals, interval.lower_key, {}, &PartitionInterval::lower_key);
    intervals.insert(position, std::move(interval));
    return {};
  }

  CatalogEditor& editor_;
  TableSchema& table_;
  Partitioning& partitioning_;
  TableSchema& partition_;
};

Result<std::uint16_t> resolve_key_column(const TableSchema& table,
                                         const ast::CreateTable& statement,
                                         const std::string& name) {
  const std::uint16_t column_index = TRY(resolve_column(table, name));
  const ColumnSchema& column = table.columns[column_index];
  const auto is_generation = [&](const ast::ColumnDefinition& definition) {
    return definition.name == name && definition.generation;
  };
  if (column.is_generated() || std::ranges::any_of(statement.elements.columns, is_generation)) {
    return make_error(ErrorCode::kInvalidObjectDefinition,
                      R"(cannot use generated column "{}" in a partition key)", name);
  }
  const TypeId type = get_scalar_type(column.type.id);
  if (!is_comparable(column.type.id)) {
    return make_error(ErrorCode::kUndefinedObject,
                      "data type {} has no ordering and cannot be in a partition key",
                      format_type(column.type));
  }
  // The values of these types change with the objects that they name, or with their fields.
  if (is_record_type(type) ||
      (!is_user_type(type) && get_type_info(type).name.starts_with("reg"))) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "a partition key of type {} is not supported", format_type(column.type));
  }
  return column_index;
}

}  // namespace

Result<void> define_partition_key(TableSchema& table, const ast::CreateTable& statement) {
  const auto& [strategy, names] = *statement.partition_key;
  if (names.size() > kMaxKeyColumnCount) {
    return make_error(ErrorCode::kTooManyColumns, "cannot partition using more than {} columns",
                      kMaxKeyColumnCount);
  }
  if (strategy == Partitioning::Strategy::kList && names.size() > 1) {
    return make_error(ErrorCode::kInvalidObjectDefinition,
                      "list partitioning cannot use more than one column");
  }
  Partitioning partitioning{.strategy = strategy};
  for (const std::string& name : names) {
    partitioning.column_indexes.push_back(TRY(resolve_key_column(table, statement, name)));
  }
  table.partitioning = std::move(partitioning);
  return {};
}

Result<void> add_partition(CatalogEditor& editor, TableSchema& table, TableSchema& partition,
                           const ast::PartitionBound& bound) {
  partition.partitioned_table_id = table.id;
  BoundBuilder builder(editor, table, partition);
  if (bound.list_values.empty() && bound.lower_values.empty()) return builder.add_default();
  const bool is_list = table.partitioning->strategy == Partitioning::Strategy::kList;
  if (is_list == bound.list_values.empty()) {
    return make_error(ErrorCode::kInvalidTableDefinition,
                      "invalid bound specification for a {} partition", is_list ? "list" : "range");
  }
  return is_list ? builder.add_list(bound.list_values) : builder.add_range(bound);
}

void remove_partition(TableSchema& table, ObjectId partition_id) {
  Partitioning& partitioning = *table.partitioning;
  std::erase_if(partitioning.intervals, [&](const PartitionInterval& interval) {
    return interval.table_id == partition_id;
  });
  if (partitioning.default_table_id == partition_id) partitioning.default_table_id = 0;
}

Result<void> check_partitioned_index(const TableSchema& table, const IndexSchema& index) {
  if (!table.partitioning || !index.is_unique()) return {};
  for (const std::uint16_t column_index : table.partitioning->column_indexes) {
    if (std::ranges::count(index.columns, column_index, &IndexColumn::column_index) > 0) continue;
    return make_error(ErrorCode::kFeatureNotSupported,
                      R"(a unique key of table "{}" must include its partition key column "{}")",
                      table.name, table.columns[column_index].name);
  }
  return {};
}

Result<void> check_not_partition_key(const TableSchema& table, std::uint16_t column_index,
                                     std::string_view action) {
  if (!table.partitioning ||
      std::ranges::count(table.partitioning->column_indexes, column_index) == 0) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidTableDefinition,
      R"(cannot {} column "{}" because it is part of the partition key of relation "{}")", action,
      table.columns[column_index].name, table.name);
}

}  // namespace quorate
