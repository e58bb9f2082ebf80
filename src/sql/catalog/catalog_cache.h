#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "base/result.h"
#include "sql/catalog/catalog.h"
#include "txn/transaction.h"

namespace quorate {

// The committed catalogs of a writer's most recent schema versions.
class CatalogCache {
 public:
  // system_objects must outlive the cache and its catalogs.
  explicit CatalogCache(const SystemObjects& system_objects) : system_objects_(&system_objects) {}

  // Requires that transaction has not changed the catalog. Reads nothing if the version is cached.
  Result<std::shared_ptr<const Catalog>> get_catalog(Transaction& transaction);

  // Returns what tree stores in the newest cached catalog, such as `table "accounts"`.
  [[nodiscard]] std::string describe_tree(TreeId tree) const;

 private:
  // Reads only the changes since earlier, which may be null, if it can.
  Result<Catalog> read_catalog(Transaction& transaction, const Catalog* earlier,
                               std::uint64_t change_count);

  const SystemObjects* system_objects_;
  std::map<std::uint64_t, std::shared_ptr<const Catalog>> entries_by_schema_version_;
  // The number of fibers that are reading all objects.
  std::size_t full_read_count_ = 0;
};

}  // namespace quorate
