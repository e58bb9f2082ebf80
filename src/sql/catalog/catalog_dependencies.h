#pragma once

#include <absl/container/flat_hash_set.h>

#include "sql/catalog/schema.h"

namespace quorate {

// What a computation has read of a Catalog, besides the options of the database.
struct CatalogDependencies {
  absl::flat_hash_set<ObjectId> object_ids;
  // The names under which it has searched routines and types, each with the id of the namespace.
  absl::flat_hash_set<std::pair<ObjectId, std::string>> names;
  bool includes_roles = false;
  // Any object can affect the result, as it does a listing.
  bool includes_all_objects = false;
};

}  // namespace quorate
