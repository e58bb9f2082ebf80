#pragma once

#include "sql/catalog/catalog.h"
#include "types/character_type.h"

namespace quorate {

// The option of the database that holds the locale name of its character type.
inline constexpr std::string_view kLocaleOptionName = "lc_ctype";

// Returns the objects of a catalog that has never been changed. Its first change stores them.
[[nodiscard]] Catalog::ObjectMap make_initial_objects();

[[nodiscard]] CharacterType get_character_type(const Catalog& catalog);

}  // namespace quorate
