#include "sql/catalog/extensions.h"

#include <algorithm>

namespace quorate {

const AvailableExtension* find_available_extension(std::string_view name) {
  const auto* extension = std::ranges::find(kAvailableExtensions, name, &AvailableExtension::name);
  return extension == kAvailableExtensions.end() ? nullptr : extension;
}

const AvailableExtension* find_extension_of(std::string_view function_name) {
  const std::string word = fmt::format(" {} ", function_name);
  for (const AvailableExtension& extension : kAvailableExtensions) {
    if (extension.function_names.find(word) != std::string_view::npos) return &extension;
  }
  return nullptr;
}

const ExtensionSchema* find_installed_extension(const Catalog& catalog,
                                                const AvailableExtension* extension) {
  if (extension == nullptr) return nullptr;
  for (const ExtensionSchema* schema : catalog.list_objects<ExtensionSchema>()) {
    if (schema->name == extension->name) return schema;
  }
  return nullptr;
}

}  // namespace quorate
