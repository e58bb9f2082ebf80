#include "sql/context/replay_dependencies.h"

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "sql/catalog/partitions.h"

namespace quorate {
namespace {

// Returns the definition of an object with its options and proposals, or nothing if it does not
// exist.
std::string encode_object(const Catalog& catalog, ObjectId id) {
  std::string encoding;
  if (const CatalogObject* object = catalog.find_any_object(id)) encode_to(encoding, *object);
  for (const ObjectOption* option : catalog.list_options({id})) {
    encode_to(encoding, *option);
  }
  // The replay uses the old catalog, so it would neither maintain nor veto a newer proposal.
  for (const SchemaProposal& proposal : catalog.get_proposals()) {
    if (proposal.catalog->find_object<TableSchema>(id) != nullptr) encoding += proposal.id;
  }
  return encoding;
}

// Appends the relations that a statement on the relation id can also read or write.
void append_related_ids(const Catalog& catalog, ObjectId id, std::vector<ObjectId>& ids) {
  if (const auto* view = catalog.find_object<ViewSchema>(id)) {
    std::ranges::copy(view->dependencies, std::back_inserter(ids));
  }
  if (const auto* table = catalog.find_object<TableSchema>(id)) {
    std::ranges::transform(table->foreign_keys, std::back_inserter(ids),
                           &ForeignKey::parent_table_id);
    std::ranges::copy(list_partition_ids(*table), std::back_inserter(ids));
    if (table->partitioned_table_id != 0) ids.push_back(table->partitioned_table_id);
  }
  for (const ForeignKeyReference& reference : catalog.get_referencing_keys(id)) {
    ids.push_back(reference.table->id);
  }
}

}  // namespace

bool have_same_dependencies(const Catalog& old_catalog, const Catalog& new_catalog,
                            ObjectId role_id, std::vector<ObjectId> relation_ids) {
  std::vector<ObjectId> pending_ids = std::move(relation_ids);
  // A plan does not list its sequences and types, so all of them count.
  for (const CatalogObject* object : old_catalog.list_all_objects()) {
    const ObjectId id = get_object_id(*object);
    const auto* role = std::get_if<RoleSchema>(object);
    if (std::holds_alternative<SequenceSchema>(*object) ||
        std::holds_alternative<TypeSchema>(*object) ||
        (role != nullptr && (id == role_id || role->name == kPublicRoleName))) {
      pending_ids.push_back(id);
    }
  }
  std::set<ObjectId> visited_ids;
  while (!pending_ids.empty()) {
    const ObjectId id = pending_ids.back();
    pending_ids.pop_back();
    if (!visited_ids.insert(id).second) continue;
    // A system table can show any change, and a trigger can depend on any.
    const auto* table = old_catalog.find_object<TableSchema>(id);
    if (id < kFirstUserObjectId || (table != nullptr && !table->triggers.empty()) ||
        encode_object(old_catalog, id) != encode_object(new_catalog, id)) {
      return false;
    }
    append_related_ids(old_catalog, id, pending_ids);
    append_related_ids(new_catalog, id, pending_ids);
  }
  return true;
}

}  // namespace quorate
