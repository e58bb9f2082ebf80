#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <map>
#include <set>

#include "sql/catalog/partitions.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/relation_references.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/definitions.h"
#include "sql/system/system_catalog.h"
#include "sql/system/table_builder.h"

namespace quorate {
namespace {

using enum TypeId;
constexpr ObjectId kPgRewriteId = 2618;

// The values of pg_depend.deptype.
constexpr char kNormal = 'n';
constexpr char kAutomatic = 'a';
constexpr char kInternal = 'i';
constexpr char kPartition = 'P';

// A class is the id of the catalog table that lists the object.
struct DependencyEntry {
  ObjectId class_id = 0;
  ObjectId id = 0;
  ObjectId referenced_class_id = 0;
  ObjectId referenced_id = 0;
  char type = kNormal;
  std::int16_t referenced_attribute_number = 0;
};

using Dependencies = std::vector<DependencyEntry>;

// Returns the class and the OID of the object id.
std::pair<ObjectId, ObjectId> get_object_address(const Catalog& catalog, ObjectId id) {
  if (const auto* type = catalog.find_object<TypeSchema>(id))
    return {kPgTypeId, get_oid(type->type)};
  if (catalog.find_object<RoutineSchema>(id) != nullptr) return {kPgProcId, id};
  if (catalog.find_object<ExtensionSchema>(id) != nullptr) return {kPgExtensionId, id};
  return {catalog.get_namespace_name(id).empty() ? kPgClassId : kPgNamespaceId, id};
}

Result<void> add_definition_dependencies(const StatementContext& context, Dependencies& entries) {
  using enum Dependency::Part;
  std::map<std::pair<ObjectId, ObjectId>, ObjectId> default_numbers;
  for (const DefaultEntry& entry : list_defaults(context)) {
    default_numbers[{entry.relation.id, entry.column->id}] = entry.number;
  }
  for (const Dependency& dependency : TRY(list_dependencies(*context.catalog))) {
    // pg_dump cannot separate a column or a generation expression from its owner.
    std::pair dependent = get_object_address(*context.catalog, get_object_id(*dependency.owner));
    if (dependency.part == kCheck || dependency.part == kIndex) {
      dependent = {dependency.part == kCheck ? kPgConstraintId : kPgClassId, dependency.part_id};
    } else if (dependency.part == kTrigger) {
      dependent = {kPgTriggerId, dependency.part_id};
    } else if (dependency.part == kDefault) {
      const auto number = default_numbers.find({dependent.second, dependency.part_id});
      // An identity column has no row in pg_attrdef.
      if (number == default_numbers.end()) continue;
      dependent = {kPgAttrdefId, number->second};
    }
    const auto [class_id, id] = get_object_address(*context.catalog, dependency.referenced_id);
    entries.push_back({dependent.first, dependent.second, class_id, id});
  }
  return {};
}

void add_sequence_dependencies(const StatementContext& context, Dependencies& entries) {
  for (const auto [sequence, column] : list_owned_sequences(context)) {
    // An identity column can still own the sequence that it had as a serial one.
    const bool is_identity =
        column->identity != IdentityKind::kNone &&
        find_default_sequence(*context.catalog, *column).value_or(nullptr) == sequence;
    entries.push_back({kPgClassId, sequence->id, kPgClassId, sequence->owner_table_id,
                       is_identity ? kInternal : kAutomatic, get_attribute_number(*column)});
  }
  for (const DefaultEntry& entry : list_defaults(context)) {
    if (entry.column->is_generated()) continue;
    entries.push_back({kPgAttrdefId, entry.number, kPgClassId, entry.relation.id, kAutomatic,
                       entry.attribute_number});
  }
}

void add_table_part_dependencies(const StatementContext& context, Dependencies& entries) {
  for (const auto [table, index] : list_indexes(context)) {
    entries.push_back(
        index->is_constraint()
            ? DependencyEntry{kPgClassId, index->id, kPgConstraintId, index->id, kInternal}
            : DependencyEntry{kPgClassId, index->id, kPgClassId, table->id, kAutomatic});
  }
  for (const ConstraintEntry& constraint : list_constraints(context)) {
    entries.push_back(
        {kPgConstraintId, constraint.id, kPgClassId, constraint.table->id, kAutomatic});
    if (constraint.foreign_key == nullptr) continue;
    entries.push_back({kPgConstraintId, constraint.id, kPgClassId, constraint.index.table->id});
    entries.push_back({kPgConstraintId, constraint.id, kPgClassId, constraint.index.index->id});
  }
}

// pg_dump omits an inherited trigger that is in the state of its source, and its dependencies. So
// each trigger depends on its sources at all levels.
void add_trigger_dependencies(const StatementContext& context, Dependencies& entries) {
  for (const TableSchema* table : list_schemas<TableSchema>(context)) {
    for (const TriggerSchema& trigger : table->triggers) {
      ObjectId source_id = trigger.inherited_id;
      for (const TableSchema* ancestor : list_partition_ancestors(*context.catalog, *table)) {
        const auto source = std::ranges::find(ancestor->triggers, source_id, &TriggerSchema::id);
        if (source == ancestor->triggers.end()) break;
        entries.push_back({kPgTriggerId, trigger.id, kPgTriggerId, source_id,
                           source_id == trigger.inherited_id ? kPartition : kNormal});
        source_id = source->inherited_id;
      }
    }
  }
}

// In PostgreSQL, the query of a view is a rule. Here the rule has the id of its view.
void add_view_dependencies(const StatementContext& context, Dependencies& entries) {
  for (const ViewSchema* view : list_schemas<ViewSchema>(context)) {
    entries.push_back({kPgRewriteId, view->id, kPgClassId, view->id, kInternal});
    // GROUP BY can rely on a primary key. A needless dependency only moves the view within a dump.
    const bool may_group = absl::StrContains(absl::AsciiStrToLower(view->sql), "group");
    for (const ObjectId id : std::set(view->dependencies.begin(), view->dependencies.end())) {
      if (context.catalog->find_object<RoutineSchema>(id) != nullptr)
        entries.push_back({kPgRewriteId, view->id, kPgProcId, id});
      if (!find_relation_entry(*context.catalog, id)) continue;
      entries.push_back({kPgRewriteId, view->id, kPgClassId, id});
      const auto* table = context.catalog->find_object<TableSchema>(id);
      if (may_group && table != nullptr && table->get_clustered_index().is_constraint()) {
        entries.push_back(
            {kPgRewriteId, view->id, kPgConstraintId, table->get_clustered_index().id});
      }
    }
  }
}

Result<Dependencies> list_dependency_entries(const StatementContext& context) {
  Dependencies entries;
  TRY(add_definition_dependencies(context, entries));
  for (const ConstraintEntry& constraint : list_domain_constraints(*context.catalog)) {
    entries.push_back(
        {kPgConstraintId, constraint.id, kPgTypeId, get_oid(constraint.domain->type), kAutomatic});
  }
  add_sequence_dependencies(context, entries);
  add_table_part_dependencies(context, entries);
  add_trigger_dependencies(context, entries);
  add_view_dependencies(context, entries);
  return entries;
}

}  // namespace

void add_dependency_tables(SystemObjects& objects) {
  add_virtual_table<DependencyEntry>(
      objects, {2608, "pg_depend"}, list_dependency_entries,
      {{"classid", kOid, &DependencyEntry::class_id},
       {"objid", kOid, &DependencyEntry::id},
       {"objsubid", kInt4, 0},
       {"refclassid", kOid, &DependencyEntry::referenced_class_id},
       {"refobjid", kOid, &DependencyEntry::referenced_id},
       {"refobjsubid", kInt4, &DependencyEntry::referenced_attribute_number},
       {"deptype", kChar, &DependencyEntry::type}});
  add_virtual_table<const ViewSchema*>(objects, {kPgRewriteId, "pg_rewrite"},
                                       list_schemas<ViewSchema>,
                                       {{"oid", kOid, &ViewSchema::id},
                                        {"rulename", kName, std::string_view("_RETURN")},
                                        {"ev_class", kOid, &ViewSchema::id},
                                        {"ev_type", kChar, '1'},
                                        {"ev_enabled", kChar, 'O'},
                                        {"is_instead", kBool, true}});
}

}  // namespace quorate
