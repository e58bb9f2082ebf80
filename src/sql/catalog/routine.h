#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/error_code.h"
#include "sql/catalog/schema.h"

namespace quorate {

// A routine is a function or procedure that a user has defined. Like those of schema.h, the first
// three structs are a stored format.

// Each value is the pg_proc.proargmodes code.
enum class ParameterMode : std::uint8_t {
  kIn = 'i',
  kOut = 'o',
  kInOut = 'b',
  kVariadic = 'v',
  kTable = 't'
};

// Each value is the pg_proc.provolatile code.
enum class RoutineVolatility : std::uint8_t { kImmutable = 'i', kStable = 's', kVolatile = 'v' };

enum class RoutineKind : std::uint8_t { kFunction, kProcedure, kTriggerFunction };
enum class RoutineLanguage : std::uint8_t { kSql, kPlpgsql };

struct RoutineParameter {
  // Can be empty.
  std::string name;
  // Has no typmod, unless it is a domain. Can be polymorphic.
  Type type;
  ParameterMode mode = ParameterMode::kIn;
  std::string default_sql;

  [[nodiscard]] bool is_input() const {
    return mode != ParameterMode::kOut && mode != ParameterMode::kTable;
  }
  [[nodiscard]] bool is_output() const { return !is_input() || mode == ParameterMode::kInOut; }
};

// A SET clause.
struct RoutineSetting {
  std::string name;
  std::string value;
};

struct RoutineSchema {
  ObjectId id = 0;
  std::string name;
  RoutineKind kind = RoutineKind::kFunction;
  RoutineLanguage language = RoutineLanguage::kSql;
  std::vector<RoutineParameter> parameters;
  // The type record for a trigger function, and if has_output_record.
  Type result_type;
  bool returns_set = false;
  std::string source;
  RoutineVolatility volatility = RoutineVolatility::kVolatile;
  bool is_strict = false;
  bool is_security_definer = false;
  std::vector<RoutineSetting> settings;
  // PUBLIC has the privilege EXECUTE.
  bool is_public = true;
  std::string comment;
  // The remaining fields are only reported. A cost or row count of 0 is PostgreSQL's default.
  bool is_leakproof = false;
  std::string parallel_safety = "unsafe";
  std::uint32_t cost = 0;
  std::uint32_t row_count = 0;

  // Returns whether a call has an argument for parameter. CALL has one for each output too.
  [[nodiscard]] bool takes_argument(const RoutineParameter& parameter) const {
    return parameter.is_input() || kind == RoutineKind::kProcedure;
  }
  [[nodiscard]] bool accepts_argument_count(std::size_t count) const;
  // Returns whether the result is a record of the output parameters.
  [[nodiscard]] bool has_output_record() const;
  // Returns the types that, with the name, identify the routine in its namespace.
  [[nodiscard]] std::vector<Type> list_input_types() const;
  [[nodiscard]] std::string_view get_kind_name() const {
    return kind == RoutineKind::kProcedure ? "procedure" : "function";
  }
};

// A routine as one expression calls it.
struct RoutineCall {
  ObjectId id = 0;
  // Of all parameters, and without polymorphic types.
  std::vector<Type> parameter_types;
  Type result_type;
  // Empty unless RoutineSchema::has_output_record.
  std::vector<RecordField> output_fields;
  // The arguments have the collation "C", which then applies to all scalar variables.
  bool has_c_collation = false;
};

inline constexpr ErrorCode kInvalidFunctionDefinition{pack_sqlstate("42P13")};

}  // namespace quorate
