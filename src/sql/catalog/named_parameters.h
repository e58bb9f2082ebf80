#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace quorate {

// What a name means that is both a variable and a column.
enum class NameConflictPolicy : std::uint8_t { kError, kUseVariable, kUseColumn };

// A name by which a nested statement refers to a variable of its caller.
struct NamedParameter {
  // A kRecord has one parameter for each field.
  enum class Kind : std::uint8_t { kValue, kRecord, kUnassignedRecord };

  // Empty for an unqualified name.
  std::string qualifier;
  std::string name;
  Kind kind = Kind::kValue;
  // The one-based parameter of a kValue, or of the first field.
  int number = 0;
  std::vector<std::string> field_names;
  // Also true for a kValue of a composite type.
  bool has_fields = false;
};

struct NamedParameters {
  // An entry hides the later ones with its name.
  std::vector<NamedParameter> entries;
  NameConflictPolicy conflict_policy = NameConflictPolicy::kError;
};

}  // namespace quorate
