#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <set>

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

// A class is the id of the catalog table that lists the object.
struct Dependency {
  ObjectId class_id = 0;
  ObjectId id = 0;
  ObjectId referenced_class_id = 0;
  ObjectId referenced_id = 0;
  char type = kNormal;
  std::int16_t referenced_attribute_number = 0;
};

using Dependencies = std::vector<Dependency>;

void add_named_relations(const Catalog& catalog, ObjectId class_id, ObjectId id,
                         std::string_view sql, Dependencies& entries) {
  for (const ObjectId relation_id :
       list_named_relations(catalog, sql).value_or(std::vector<ObjectId>())) {
    entries.push_back({class_id, id, kPgClassId, relation_id});
  }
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
    // pg_dump cannot separate a generation expression from its table.
    add_named_relations(*context.catalog, kPgClassId, entry.relation.id,
                        entry.column->generation_sql, entries);
    if (entry.column->is_generated()) continue;
    entries.push_back({kPgAttrdefId, entry.number, kPgClassId, entry.relation.id, kAutomatic,
                       entry.attribute_number});
    add_named_relations(*context.catalog, kPgAttrdefId, entry.number, entry.column->default_sql,
                        entries);
  }
}

void add_table_part_dependencies(const StatementContext& context, Dependencies& entries) {
  for (const auto [table, index] : list_indexes(context)) {
    entries.push_back(index->is_constraint()
                          ? Dependency{kPgClassId, index->id, kPgConstraintId, index->id, kInternal}
                          : Dependency{kPgClassId, index->id, kPgClassId, table->id, kAutomatic});
    for (const std::string_view sql : list_index_expressions(*index)) {
      add_named_relations(*context.catalog, kPgClassId, index->id, sql, entries);
    }
  }
  for (const ConstraintEntry& constraint : list_constraints(context)) {
    entries.push_back(
        {kPgConstraintId, constraint.id, kPgClassId, constraint.table->id, kAutomatic});
    if (constraint.check != nullptr) {
      add_named_relations(*context.catalog, kPgConstraintId, constraint.id, constraint.check->sql,
                          entries);
    }
    if (constraint.foreign_key == nullptr) continue;
    entries.push_back({kPgConstraintId, constraint.id, kPgClassId, constraint.index.table->id});
    entries.push_back({kPgConstraintId, constraint.id, kPgClassId, constraint.index.index->id});
  }
}

// In PostgreSQL, the query of a view is a rule. Here the rule has the id of its view.
void add_view_dependencies(const StatementContext& context, Dependencies& entries) {
  for (const ViewSchema* view : list_schemas<ViewSchema>(context)) {
    entries.push_back({kPgRewriteId, view->id, kPgClassId, view->id, kInternal});
    // GROUP BY can rely on a primary key. A needless dependency only moves the view within a dump.
    const bool may_group = absl::StrContains(absl::AsciiStrToLower(view->sql), "group");
    for (const ObjectId id : std::set(view->dependencies.begin(), view->dependencies.end())) {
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

Dependencies list_dependencies(const StatementContext& context) {
  Dependencies entries;
  add_sequence_dependencies(context, entries);
  add_table_part_dependencies(context, entries);
  add_view_dependencies(context, entries);
  return entries;
}

}  // namespace

void add_dependency_tables(SystemObjects& objects) {
  add_virtual_table<Dependency>(objects, {2608, "pg_depend"}, list_dependencies,
                                {{"classid", kOid, &Dependency::class_id},
                                 {"objid", kOid, &Dependency::id},
                                 {"objsubid", kInt4, 0},
                                 {"refclassid", kOid, &Dependency::referenced_class_id},
                                 {"refobjid", kOid, &Dependency::referenced_id},
                                 {"refobjsubid", kInt4, &Dependency::referenced_attribute_number},
                                 {"deptype", kChar, &Dependency::type}});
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
