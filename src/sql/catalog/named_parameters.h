#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "types/type.h"

namespace quorate {

// What a name means that is both a variable and a column.
enum class NameConflictPolicy : std::uint8_t { kError, kUseVariable, kUseColumn };

// A name by which a nested statement refers to a variable of its caller.
struct NamedParameter {
  // A kRecord has one parameter for each field. With a row_type, a further one says that it is
  // NULL.
  enum class Kind : std::uint8_t { kValue, kRecord, kUnassignedRecord, kCursor };

  // Empty for an unqualified name.
  std::string qualifier;
  std::string name;
  Kind kind = Kind::kValue;
  // The one-based parameter of a kValue, or of the first field.
  int number = 0;
  std::vector<std::string> field_names;
  // Also true for a kValue of a composite type.
  bool has_fields = false;
  // For a kValue, or for each field, whether it has the collation "C".
  std::vector<bool> c_collation_flags;
  // The composite type of a kRecord, if it has one.
  TypeId row_type = TypeId::kRecord;
};

struct NamedParameters {
  // An entry hides the later ones with its name.
  std::vector<NamedParameter> entries;
  // For each parameter, the type of its variable. The parameter itself has only the base type.
  std::vector<Type> declared_types;
  NameConflictPolicy conflict_policy = NameConflictPolicy::kError;
  // The statement can name only this many parameters by number: the arguments of its routine.
  int argument_count = 0;
  // The number of TG_ARGV, whose subscripts start at 0, or else 0.
  int trigger_arguments_number = 0;
  // See RoutineCall.
  bool has_c_collation = false;
};

}  // namespace quorate
