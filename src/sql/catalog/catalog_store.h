#pragma once

// The stored catalog. In kCatalogTree, the empty key holds the header, and each object is split
// into chunks whose keys are its id and a chunk number. kCatalogChangeTree is a ring of the latest
// changes, from which a writer learns which objects to read again.

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/published_table.h"
#include "txn/transaction.h"

namespace quorate {

// Covers the catalog, rows, index entries, sequence counters and transaction outcomes.
inline constexpr std::uint32_t kCatalogFormatVersion = 5;

// Every schema change writes the header, so concurrent ones conflict.
struct CatalogHeader {
  std::uint32_t format_version = kCatalogFormatVersion;
  // Equal for two committed catalogs only if they are equal.
  std::uint64_t change_count = 0;
  ObjectId next_object_id = kFirstUserObjectId;
};

Result<CatalogHeader> read_catalog_header(Transaction& transaction,
                                          ReadMode mode = ReadMode::kSnapshot);
// Also raises the format version, so that an earlier release refuses the records of this one.
Result<void> write_catalog_header(Transaction& transaction, CatalogHeader header);

Result<Catalog::ObjectMap> read_catalog_objects(Transaction& transaction);
// cursor scans get_catalog_object_range() of kCatalogTree forward.
Result<Catalog::ObjectMap> read_catalog_objects(Cursor& cursor);
[[nodiscard]] KeyRange get_catalog_object_range();

// Inserts or replaces the object. A null object erases it.
Result<void> write_catalog_object(Transaction& transaction, ObjectId id,
                                  const CatalogObject* object);

// Records that the change of the object id raised CatalogHeader::change_count to change_count.
Result<void> record_catalog_change(Transaction& transaction, std::uint64_t change_count,
                                   ObjectId id);

// Returns the objects that have changed since old_change_count, null for those that were erased.
// Returns nullopt if the ring lacks one of the changes up to change_count, which is the header's.
Result<std::optional<Catalog::ObjectMap>> read_catalog_changes(Transaction& transaction,
                                                               std::uint64_t old_change_count,
                                                               std::uint64_t change_count);

// kPublishedTableTree holds each in chunks, as an object would be. None is erased, and only the
// renaming of a publication changes one.
Result<std::vector<ObjectId>> list_published_table_ids(Transaction& transaction);
Result<PublishedTable> read_published_table(Transaction& transaction, ObjectId id);
Result<void> write_published_table(Transaction& transaction, ObjectId id,
                                   const PublishedTable& table);

// kProposalTree holds one list of these, in chunks as an object with id 0 would be.
struct StoredProposal {
  // A unique id, optionally followed by the WriterEpoch of the proposing transaction.
  std::string id;
  // The proposal applies only while the catalog header has this change_count.
  std::uint64_t change_count = 0;
  // Those of SchemaProposal::catalog.
  std::vector<CatalogObject> objects;
  // The trees to free if the proposing transaction does not commit, and if it does.
  std::vector<TreeId> proposed_trees;
  std::vector<TreeId> replaced_trees;
};

// The value of a proposal's id in kProposalOutcomeTree. kUndecided is not stored.
enum class ProposalOutcome : std::uint8_t { kUndecided, kCommitted, kVetoed };

Result<std::vector<StoredProposal>> read_proposals(Transaction& transaction);
Result<void> write_proposals(Transaction& transaction,
                             const std::vector<StoredProposal>& proposals);

Result<ProposalOutcome> read_proposal_outcome(Transaction& transaction, std::string_view id);
// Does nothing if the proposal already has an outcome.
Result<void> decide_proposal(Transaction& transaction, std::string_view id,
                             ProposalOutcome outcome);

[[nodiscard]] Catalog::ObjectMap make_object_map(std::vector<CatalogObject> objects);

}  // namespace quorate
