#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/schema.h"
#include "types/value.h"

namespace quorate {

class RowStore;
class StatementContext;

// A read-only table whose rows are computed when it is scanned.
struct VirtualTable {
  ObjectId id = 0;
  std::string namespace_name;
  std::string name;
  // Only name and type are used.
  std::vector<ColumnSchema> columns;
  std::function<Result<std::vector<std::vector<Value>>>(StatementContext&)> generate_rows;
  // The columns that are too expensive to generate for every scan. Each is the result of the named
  // SystemFunction for the first column.
  std::map<std::string, std::string> functions_by_column{};
};

// A function that needs the session, the catalog or the transaction. It is never evaluated at
// planning time, and it can suspend.
struct SystemFunction {
  std::string name;
  std::vector<Type> argument_types;
  Type result_type;
  // A NULL argument gives NULL without a call.
  bool is_strict = true;
  // Two calls in one statement can differ. A volatile function cannot supply an index bound.
  bool is_volatile = false;
  // A statement that calls it counts as writing: it is never streamed from a read-only snapshot.
  bool is_writing = false;
  std::function<Result<Value>(StatementContext&, std::span<const Value>)> evaluate;
  // Set instead of evaluate for a routine of the catalog.
  std::optional<RoutineCall> routine{};
  // Set instead of evaluate for a function that returns a set. It appends a row for each result,
  // whose only value is a record of output_fields.
  std::function<Result<void>(StatementContext&, std::span<const Value>, RowStore&)> append_rows{};
  std::vector<RecordField> output_fields{};
};

// The built-in tables and functions of a database. Filled before the first statement.
class SystemObjects {
 public:
  using TableMap = std::map<std::pair<std::string, std::string>, VirtualTable>;

  void add_table(VirtualTable table);
  void add_function(SystemFunction function);

  [[nodiscard]] const VirtualTable* find_table(std::string_view namespace_name,
                                               std::string_view name) const;

  // Returns the overloads of name.
  [[nodiscard]] std::span<const SystemFunction> find_functions(std::string_view name) const;

  // Keyed by namespace and name.
  [[nodiscard]] const TableMap& get_tables() const { return tables_; }

 private:
  TableMap tables_;
  std::map<std::string, std::vector<SystemFunction>, std::less<>> functions_;
};

}  // namespace quorate
