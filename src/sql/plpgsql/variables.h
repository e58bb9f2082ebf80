#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/context/session_context.h"
#include "sql/evaluator/row_expression.h"
#include "sql/parser/plpgsql_ast.h"

namespace quorate::plpgsql {

using Columns = std::shared_ptr<const std::vector<ResultColumn>>;

struct TypedValue {
  Value value;
  Type type;
};

struct Variable {
  // A kRecord takes the columns of each row that is assigned to it, and a kRow (%ROWTYPE) does not.
  enum class Kind : std::uint8_t { kScalar, kRecord, kRow };

  Kind kind = Kind::kScalar;
  // One for a scalar. Null before the declaration, and for an unassigned record.
  Columns columns;
  std::vector<Value> values;

  [[nodiscard]] bool has_fields() const {
    return kind != Kind::kScalar || (columns && get_type_info(columns->front().type.id).category ==
                                                    TypeCategory::kComposite);
  }
};

// The variables of one run of a program.
class Variables {
 public:
  Variables(SessionContext& context, const Program& program)
      : context_(context), program_(program), variables_(program.variables.size()) {}

  [[nodiscard]] const Variable& get_variable(VariableIndex index) const {
    return variables_[index];
  }

  // Both make the variable NULL.
  void declare_scalar(VariableIndex index, Type type);
  // columns is null for the type record.
  void declare_record(VariableIndex index, Columns columns);

  // These fail with kOutOfMemory if all variables together exceed the memory of a statement.
  Result<void> assign_value(const Target& target, const TypedValue& source);
  // row is empty to assign NULLs.
  Result<void> assign_row(std::span<const Target> targets, const Columns& columns,
                          std::span<const Value> row);

  // Converts as an assignment to a column does, or else through the text format.
  Result<Value> convert_value(const TypedValue& source, Type type);

 private:
  struct Conversion {
    Type source_type;
    Type target_type;
    // Absent if there is no assignment cast.
    std::optional<RowExpression> expression;
  };

  void reset_variable(VariableIndex index, Variable::Kind kind, Columns columns);
  Result<void> store_value(VariableIndex index, std::size_t field_index, const TypedValue& source);

  SessionContext& context_;
  const Program& program_;
  std::vector<Variable> variables_;
  std::vector<Conversion> conversions_;
  std::size_t total_bytes_ = 0;
};

}  // namespace quorate::plpgsql
