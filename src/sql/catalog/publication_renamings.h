#pragma once

// The stored versions of a table identify their publications by name. A consumer that lags behind a
// renaming uses the new name, so the earlier versions need an entry under that name too.

#include <span>
#include <string>
#include <vector>

#include "sql/catalog/catalog_store.h"

namespace quorate {

struct PublicationRenaming {
  std::string old_name;
  std::string new_name;
  // The versions with lower ids precede the renaming.
  ObjectId first_version_id = 0;
};

// Returns the renamings by releases up to 0.4.0, which changed no stored version, oldest first.
// Reads every version. catalog must be that of transaction.
Result<std::vector<PublicationRenaming>> infer_legacy_renamings(Transaction& transaction,
                                                                const Catalog& catalog);

// Adds the new names to version, whose id is version_id, unless it has_new_names. Returns whether
// it has changed.
bool apply_legacy_renamings(std::span<const PublicationRenaming> renamings, ObjectId version_id,
                            PublishedTable& version);

// Call before the publication is renamed in catalog. old_name stays valid for the earlier changes,
// because a new publication can take it.
Result<void> add_name_to_stored_versions(Transaction& transaction, const Catalog& catalog,
                                         std::string_view old_name, const std::string& new_name);

}  // namespace quorate
