#pragma once

#include <string_view>

#include "btree/page_source.h"

namespace quorate {

enum class OnExistingKey : std::uint8_t { kKeep, kReplace };

// Stores an entry, splitting pages as needed. Returns whether key was absent. Fails with
// kProgramLimitExceeded above kMaxKeyBytes or kMaxEntryBytes.
Result<bool> store_entry(PageSource& source, TreeId tree, std::string_view key,
                         std::string_view value, OnExistingKey on_existing_key);

// Returns whether key was present.
Result<bool> erase_entry(PageSource& source, TreeId tree, std::string_view key);

// Adds separator to the parent level, unless it is there.
Result<void> post_separator(PageSource& source, const Separator& separator);

}  // namespace quorate
