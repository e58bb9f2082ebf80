#pragma once

#include <absl/functional/function_ref.h>
#include <rocksdb/options.h>

#include <filesystem>

#include "runtime/key_value_store.h"

namespace quorate {

using KeyValueVisitor = absl::FunctionRef<void(std::string_view key, std::string_view value)>;

// Visits the readable entries of a table file in ascending order, skipping its damaged blocks.
// Returns the parts of key_bounds, which encloses the keys of the file, that could not be read.
std::vector<KeyInterval> salvage_table(const rocksdb::Options& options,
                                       const std::filesystem::path& path,
                                       const KeyInterval& key_bounds, KeyValueVisitor visit);

}  // namespace quorate
