#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/context/session_context.h"
#include "sql/evaluator/row_expression.h"
#include "sql/parser/plpgsql_ast.h"
#include "sql/plpgsql/routine_memory.h"
#include "types/user_type.h"

namespace quorate::plpgsql {

using Columns = std::shared_ptr<const std::vector<ResultColumn>>;

struct TypedValue {
  Value value;
  Type type;
  // Set for the value of a record variable, because a Value has no typmod or domain of a field.
  Columns columns{};
};

// Returns a record of type whose fields are row.
Result<Value> make_row_value(TypeId type, std::span<const ResultColumn> columns,
                             std::span<const Value> row);

struct Variable {
  // A kRecord takes the columns of each row that is assigned to it, and a kRow has those of its
  // composite type.
  enum class Kind : std::uint8_t { kScalar, kRecord, kRow };

  Kind kind = Kind::kScalar;
  // One for a scalar. Null before the declaration, and for an unassigned record.
  Columns columns;
  std::vector<Value> values;
  // The composite type of a kRow, or of the value that a kRecord holds.
  TypeId row_type = TypeId::kRecord;
  // With such a type, the catalog whose definition of it columns follows.
  std::shared_ptr<const Catalog> catalog;
  // By ColumnSchema::id, the values of dropped columns, which an exception handler can restore.
  std::vector<std::pair<std::uint16_t, TypedValue>> dropped_fields;
  // If there can be rows inside values, the catalog that defines their columns.
  std::shared_ptr<const Catalog> nested_catalog;
  // The value of Variables::get_nested_assignment_count after nested_catalog was set.
  std::uint64_t nested_assignment_number = 0;
  // values with the columns of converted_catalog. The originals remain, because an exception
  // handler can restore a dropped column.
  std::vector<Value> converted_values;
  std::shared_ptr<const Catalog> converted_catalog;
  // A kRow is NULL as a whole.
  bool is_null_row = false;
  // The default of an added column could not be assigned, for example at the memory limit.
  bool has_unknown_field = false;

  [[nodiscard]] bool has_fields() const {
    return kind != Kind::kScalar || (columns && is_composite_type(columns->front().type.id));
  }
};

// What the runs of one program have resolved with one catalog and search path.
struct TypeCache {
  struct Conversion {
    Type source_type;
    Type target_type;
    // Absent if there is no assignment cast.
    std::optional<RowExpression> expression;
  };

  std::shared_ptr<const Catalog> catalog;
  SearchPath search_path;
  absl::flat_hash_map<VariableIndex, ResultColumn> declared_types;
  // The fields of a composite type, or else the one column of a scalar.
  std::vector<std::pair<Type, Columns>> columns_by_type;
  // Another fiber can add one while one is evaluated.
  std::deque<Conversion> conversions;
};

// The variables of one run of a program.
class Variables {
 public:
  Variables(SessionContext& context, const Program& program,
            std::shared_ptr<TypeCache>& shared_cache)
      : context_(context),
        program_(program),
        shared_cache_(shared_cache),
        variables_(program.variables.size()) {}
  Variables(const Variables&) = delete;
  Variables& operator=(const Variables&) = delete;
  ~Variables();

  // For what a statement holds besides variables while it runs others. Counts against the same
  // limit.
  [[nodiscard]] MemoryAccount create_memory_account() { return memory_->create_account(); }

  // The result is valid for the current catalog and search path.
  std::shared_ptr<TypeCache> get_type_cache();

  // The fields of a row are those that its table has now.
  const Variable& get_variable(VariableIndex index) {
    Variable& variable = variables_[index];
    if (variable.catalog && variable.catalog != context_.get_catalog()) [[unlikely]]
      update_fields(variable);
    return variable;
  }

  // Returns Variable::values, in which nested rows have the columns that their types have now.
  Result<std::span<const Value>> get_current_values(VariableIndex index);

  // Counts the assignments of values that can contain rows.
  [[nodiscard]] std::uint64_t get_nested_assignment_count() const {
    return nested_assignment_count_;
  }
  // Call after a rollback to the time of nested_assignment_count. Converts the nested rows that
  // have been assigned since, because the id of an undone column is used again.
  Result<void> discard_undone_columns(std::uint64_t nested_assignment_count);

  // Makes the variable NULL.
  Result<void> declare_variable(VariableIndex index, Type type, bool has_c_collation = false);
  // Declares the variable with the type of value, and assigns that.
  Result<void> define_variable(VariableIndex index, const TypedValue& value);
  // Returns the whole variable.
  Result<TypedValue> get_value(VariableIndex index);

  Result<Columns> get_columns(Type type);
  // Requires a record that is not NULL.
  Result<Columns> get_record_columns(const Value& record);

  // These fail with kOutOfMemory if the variables of all running routines together exceed the
  // memory of a statement.
  Result<void> assign_value(const Target& target, const TypedValue& source);
  // Extends the array with NULLs as needed.
  Result<void> assign_element(const Target& target, const TypedValue& subscript,
                              const TypedValue& source);
  // row is empty to assign NULLs.
  Result<void> assign_row(std::span<const Target> targets, const Columns& columns,
                          std::span<const Value> row);

  // Converts as an assignment to a column does, or else through the text format.
  Result<Value> convert_value(const TypedValue& source, Type type);

 private:
  void update_fields(Variable& variable);
  Result<void> prepare_field_assignment(VariableIndex index, std::size_t field_index);
  Result<void> replace_value(Value& target, Value value);
  void release_values(Variable& variable);
  void set_row_type(VariableIndex index, TypeId type);
  [[nodiscard]] Result<void> check_nullable(VariableIndex index) const;
  Result<void> assign_record(VariableIndex index, const TypedValue& source);
  [[nodiscard]] const Target& select_target(const Target& target) const;
  // Returns record with source in the field called name.
  Result<TypedValue> replace_field(const TypedValue& record, std::string_view name,
                                   std::string_view subfield_name, const TypedValue& source);
  Result<void> reset_variable(VariableIndex index, Variable::Kind kind, Columns columns);
  Result<void> store_value(VariableIndex index, std::size_t field_index, const TypedValue& source);

  SessionContext& context_;
  const Program& program_;
  std::shared_ptr<TypeCache>& shared_cache_;
  std::vector<Variable> variables_;
  std::uint64_t nested_assignment_count_ = 0;
  std::shared_ptr<RoutineMemory> memory_ = RoutineMemory::get_instance(context_);
  // For variables_, without the allocations of their values.
  MemoryAccount slot_memory_ = memory_->create_account();
};

}  // namespace quorate::plpgsql
