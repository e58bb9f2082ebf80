#include "sql/catalog/database_locale.h"

namespace quorate {

Catalog::ObjectMap make_initial_objects() {
  constexpr ObjectId kLocaleOptionId = kFirstUserObjectId - 1;
  return {{kLocaleOptionId, std::make_shared<const CatalogObject>(ObjectOption{
                                .id = kLocaleOptionId,
                                .name = std::string(kLocaleOptionName),
                                .value = std::string(get_locale_name(CharacterType::kUnicode))})}};
}

// A catalog without the option is older than it, and its indexes hold the results of the locale
// "C".
CharacterType get_character_type(const Catalog& catalog) {
  const ObjectOption* option = catalog.find_option({}, kLocaleOptionName);
  return option != nullptr && option->value == get_locale_name(CharacterType::kUnicode)
             ? CharacterType::kUnicode
             : CharacterType::kAscii;
}

}  // namespace quorate
