#pragma once

// Like those of schema.h, these definitions are a stored format.

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/catalog/schema.h"

namespace quorate {

// What a set of options applies to.
struct OptionOwner {
  enum class Scope : std::uint8_t {
    // The definition of an object, or of the database if object_id is 0.
    kDefinition,
    // The initial settings of the sessions of a role, or of all roles if object_id is 0.
    kSettings,
    // Like kSettings, but given for the database, which takes precedence.
    kDatabaseSettings,
  };

  ObjectId object_id = 0;
  Scope scope = Scope::kDefinition;

  auto operator<=>(const OptionOwner&) const = default;
};

// A named value. It is a catalog record of its own, so a new option changes no stored struct. It is
// erased with the object that owns it.
struct ObjectOption {
  ObjectId id = 0;
  std::string name;
  std::string value;
  OptionOwner owner;
};

// The explicit CACHE of a sequence, in decimal.
inline constexpr std::string_view kCacheOptionName = "cache";
// Only in a SchemaProposal: every write to the table that has this option vetoes the proposal.
// The value is the time for which the write first waits, in decimal milliseconds, or empty.
inline constexpr std::string_view kFrozenOptionName = "frozen";

// Of the table option for a foreign key whose columns were declared in another order than that of
// its parent index. The value has one byte for each declared column: its position in that index.
[[nodiscard]] inline std::string get_column_order_option_name(ObjectId foreign_key_id) {
  return "column_order." + std::to_string(foreign_key_id);
}

}  // namespace quorate
