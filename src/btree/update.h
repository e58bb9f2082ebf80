#pragma once

#include <string_view>

#include "btree/page_source.h"

namespace quorate {

enum class OnExistingKey : std::uint8_t { kKeep, kReplace };

// Fails with kProgramLimitExceeded above kMaxKeyBytes or kMaxEntryBytes.
Result<void> check_entry_size(std::string_view key, std::string_view value);

// Checks the size of an entry and stores it, splitting pages as needed. Returns whether key was
// absent. Unless new_stamp is empty, a new entry gets it, and a replaced one records the write.
Result<bool> store_entry(PageSource& source, TreeId tree, std::string_view key,
                         std::string_view value, OnExistingKey on_existing_key,
                         std::string_view new_stamp = {});

// Returns whether key was present.
Result<bool> erase_entry(PageSource& source, TreeId tree, std::string_view key);

// Adds separator to the parent level, unless it is there.
Result<void> post_separator(PageSource& source, const Separator& separator);

}  // namespace quorate
