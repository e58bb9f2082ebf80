#pragma once

// What a consumer of the change feed needs to decode a change, long after the catalog has moved on.
// Like those of schema.h, these structs are a stored format.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"

namespace quorate {

// The table under whose name a consumer gets a change.
struct PublishedName {
  // How many levels of partitioning it is above the changed table.
  std::uint8_t level = 0;
  ObjectId table_id = 0;
  std::string namespace_name;
  std::string name;
};

// How one publication sends the changes of a table.
struct TablePublication {
  std::string name;
  PublishedEvents events;
  // The indexes of the columns of a column list, ascending.
  std::vector<std::uint16_t> column_indexes;
  std::string filter_sql;
  PublishedName target;
};

struct PublishedType {
  // As format_type prints it, without a modifier.
  std::string sql_name;
  // Of a user type, or of the base type of a domain. Both are empty for a built-in type.
  std::string namespace_name;
  std::string name;
};

// One version of a published table. kPublishedTableTree keeps every version.
struct PublishedTable {
  std::string namespace_name;
  // Has only the name, the replica identity, and the layout of stored rows.
  TableSchema table;
  // One for each column.
  std::vector<PublishedType> types;
  std::vector<std::uint16_t> identity_columns;
  std::vector<TablePublication> publications;
  // publications has an entry for each later name of a publication. Releases up to 0.4.0 added
  // none.
  bool has_new_names = false;
};

// A stored row without overflow references.
struct ChangedRow {
  std::string_view key;
  // Empty in an old row whose key has all identity columns.
  std::string_view fields;
};

// An element of a ChangeRecord, where its size precedes it.
struct TableChange {
  TriggerEvent event = TriggerEvent::kInsert;
  // See TableSchema.
  ObjectId published_table_id = 0;
  // Absent from an update that certainly keeps the identity.
  std::optional<ChangedRow> old_row;
  std::optional<ChangedRow> new_row;
};

// Follows a TableChange with kTruncate, whose published_table_id is 0.
struct Truncation {
  std::vector<ObjectId> published_table_ids;
  bool cascades = false;
  bool restarts_sequences = false;
};

// Returns nullptr unless publication lists that table or namespace.
[[nodiscard]] const PublicationMember* find_member(const PublicationSchema& publication,
                                                   ObjectId object_id);

// Returns nullptr if there is no such publication.
[[nodiscard]] const PublicationSchema* find_publication(const Catalog& catalog,
                                                        std::string_view name);

// Fails with kUndefinedObject.
Result<const PublicationSchema*> resolve_publication(const Catalog& catalog, std::string_view name);

// Returns nullopt unless publication includes table. It includes a partitioned table only as the
// target of publish_via_partition_root.
[[nodiscard]] std::optional<TablePublication> find_table_publication(
    const Catalog& catalog, const TableSchema& table, const PublicationSchema& publication);

// Returns the indexes of the listed columns, or else of all that are not generated.
[[nodiscard]] std::vector<std::uint16_t> list_sent_columns(const TableSchema& table,
                                                           const TablePublication& publication);

// Returns nullptr unless the replica identity of table is an index that exists.
[[nodiscard]] const IndexSchema* find_identity_index(const TableSchema& table);

// Returns none if table has no replica identity.
[[nodiscard]] std::vector<std::uint16_t> list_identity_columns(const TableSchema& table);

// Returns the letter of pg_class.relreplident.
[[nodiscard]] inline char get_identity_code(ReplicaIdentity identity) {
  return kReplicaIdentityCodes[static_cast<std::size_t>(identity)];
}

}  // namespace quorate
