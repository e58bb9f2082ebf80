#pragma once

#include <array>
#include <string_view>

#include "sql/catalog/catalog.h"

// The functions of an extension are built in, but can be called only while it is installed, and
// belong to its schema.

namespace quorate {

struct AvailableExtension {
  std::string_view name;
  std::string_view version;
  std::string_view comment;
  // Each has a space before and after it.
  std::string_view function_names;
};

inline constexpr auto kAvailableExtensions = std::to_array<AvailableExtension>({
    {"pgcrypto", "1.3", "hashes, password hashes and random bytes",
     " crypt digest gen_random_bytes gen_salt hmac "},
    {"uuid-ossp", "1.1", "UUIDs of versions 1, 3, 4 and 5",
     " uuid_generate_v1 uuid_generate_v1mc uuid_generate_v3 uuid_generate_v4 uuid_generate_v5"
     " uuid_nil uuid_ns_dns uuid_ns_oid uuid_ns_url uuid_ns_x500 "},
});

// Each returns nullptr if there is no such extension.
[[nodiscard]] const AvailableExtension* find_available_extension(std::string_view name);
[[nodiscard]] const AvailableExtension* find_extension_of(std::string_view function_name);
[[nodiscard]] const ExtensionSchema* find_installed_extension(const Catalog& catalog,
                                                              const AvailableExtension* extension);

}  // namespace quorate
