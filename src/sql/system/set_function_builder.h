#pragma once

#include <functional>
#include <initializer_list>

#include "sql/spill/row_store.h"
#include "sql/system/table_builder.h"
#include "types/record.h"

namespace quorate {

// Takes one value for each output field.
using RowAppender = std::function<Result<void>(std::initializer_list<Value>)>;

// Adds a function that returns a set of rows.
inline void add_set_function(
    SystemObjects& objects, SystemFunction function, std::vector<RecordField> fields,
    std::function<Result<void>(StatementContext&, std::span<const Value>, const RowAppender&)>
        generate_rows) {
  std::vector<TypeId> types;
  types.reserve(fields.size());
  for (const RecordField& field : fields) {
    types.push_back(field.type.id);
  }
  function.result_type = {types.size() == 1 ? types.front() : TypeId::kRecord};
  function.output_fields = std::move(fields);
  function.append_rows = [types = std::move(types), generate = std::move(generate_rows)](
                             StatementContext& context, std::span<const Value> arguments,
                             RowStore& rows) {
    return generate(context, arguments, [&](std::initializer_list<Value> row) -> Result<void> {
      if (row.size() == 1) return rows.append_row(row);
      const Value record = TRY(make_record(TypeId::kRecord, types, row));
      return rows.append_row({&record, 1});
    });
  };
  objects.add_function(std::move(function));
}

}  // namespace quorate
