#pragma once

#include <concepts>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "runtime/time_slice.h"
#include "sql/catalog/statement_context.h"
#include "sql/catalog/system_objects.h"

namespace quorate {

// make_value converts a C++ value to the Value of the corresponding SQL type.

inline Value make_value(std::nullopt_t /*null*/) {
  return {};
}
inline Value make_value(std::string_view text) {
  return Value::from_string(text);
}
inline Value make_value(double number) {
  return Value::from_float(number);
}

template <std::integral Integer>
Value make_value(Integer integer) {
  if constexpr (std::same_as<Integer, char>) {
    return Value::from_string({&integer, integer == '\0' ? 0U : 1U});
  } else {
    return Value::from_integer(static_cast<std::int64_t>(integer));
  }
}

template <typename Element>
Value make_value(const std::vector<Element>& elements) {
  std::vector<Value> values;
  values.reserve(elements.size());
  for (const Element& element : elements) {
    values.push_back(make_value(element));
  }
  return Value::from_array(std::move(values));
}

template <typename Content>
Value make_value(const std::optional<Content>& content) {
  return content ? make_value(*content) : Value();
}

// Returns content if condition holds, and otherwise what make_value converts to NULL.
template <typename Content>
std::optional<Content> make_optional_if(bool condition, Content content) {
  if (!condition) return std::nullopt;
  return content;
}

// A column of a virtual table that has one row for each Item.
template <typename Item>
struct VirtualColumn {
  // source is a constant, a member pointer, or a function of the item, the context or both.
  template <typename Source>
  VirtualColumn(std::string column_name, TypeId type, Source source)
      : schema{.name = std::move(column_name), .type = {type}},
        get_value([source](const Item& item, const StatementContext& context) {
          if constexpr (std::invocable<Source, const Item&>) {
            return make_value(std::invoke(source, item));
          } else if constexpr (std::invocable<Source, const StatementContext&>) {
            return make_value(std::invoke(source, context));
          } else if constexpr (std::invocable<Source, const Item&, const StatementContext&>) {
            return make_value(source(item, context));
          } else {
            return make_value(source);
          }
        }) {}

  ColumnSchema schema;
  std::function<Value(const Item&, const StatementContext&)> get_value;
};

template <typename Item>
using ItemLister = std::function<Result<std::vector<Item>>(StatementContext&)>;

struct VirtualTableName {
  // The OID of the same table in PostgreSQL, where it is fixed.
  ObjectId id;
  std::string name;
  std::string_view namespace_name = kSystemNamespace;
};

template <typename Item>
void add_virtual_table(SystemObjects& objects, VirtualTableName name, ItemLister<Item> list_items,
                       std::vector<VirtualColumn<Item>> columns,
                       std::map<std::string, std::string> functions_by_column = {}) {
  VirtualTable table{.id = name.id,
                     .namespace_name = std::string(name.namespace_name),
                     .name = std::move(name.name),
                     .functions_by_column = std::move(functions_by_column)};
  for (const VirtualColumn<Item>& column : columns) {
    table.columns.push_back(column.schema);
    table.columns.back().id = static_cast<std::uint16_t>(table.columns.size() - 1);
  }
  table.generate_rows = [list_items = std::move(list_items), columns = std::move(columns)](
                            StatementContext& context) -> Result<std::vector<std::vector<Value>>> {
    std::vector<std::vector<Value>> rows;
    for (const Item& item : TRY(list_items(context))) {
      yield_if_slice_expired();
      std::vector<Value>& row = rows.emplace_back();
      row.reserve(columns.size());
      for (const VirtualColumn<Item>& column : columns) {
        row.push_back(column.get_value(item, context));
      }
    }
    return rows;
  };
  objects.add_table(std::move(table));
}

}  // namespace quorate
