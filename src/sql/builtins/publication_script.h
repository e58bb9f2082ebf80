#pragma once

#include <string>
#include <vector>

#include "sql/catalog/catalog.h"

namespace quorate {

// Returns the statements that restore the replica identities and publications of catalog.
[[nodiscard]] std::vector<std::string> format_publications(const Catalog& catalog);

}  // namespace quorate
