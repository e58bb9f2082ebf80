#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog_store.h"

// The stored form of catalog records. It is that of base/codec.h, except that a struct is a list of
// tagged fields: for each field that differs from its default value, its one-based position and its
// value, and then a zero.
//
// A new field therefore goes at the end of its struct, with a default that means what earlier
// records meant, and a new kind of object at the end of CatalogObject. Neither needs a new
// kCatalogFormatVersion: a build that lacks it refuses the records that use it. Never reorder or
// remove a field, or change its default.
//
// Decoding also accepts the records of version 4, which have every field and no tags.

namespace quorate {

[[nodiscard]] std::string encode_catalog_object(const CatalogObject& object);
Result<CatalogObject> decode_catalog_object(std::string_view encoding);

[[nodiscard]] std::string encode_published_table(const PublishedTable& table);
Result<PublishedTable> decode_published_table(std::string_view encoding);

[[nodiscard]] std::string encode_proposals(const std::vector<StoredProposal>& proposals);
Result<std::vector<StoredProposal>> decode_proposals(std::string_view encoding);

}  // namespace quorate
