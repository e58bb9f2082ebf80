#include <limits>

#include "sql/catalog/column_collation.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/definitions.h"
#include "sql/system/system_catalog.h"
#include "sql/system/table_builder.h"
#include "types/typmod.h"

namespace quorate {
namespace {

using enum TypeId;

// Adds a view whose first column, named catalog_column, is the name of the database.
template <typename Item>
void add_view(SystemObjects& objects, ObjectId id, std::string name, std::string catalog_column,
              ItemLister<Item> list_items, std::vector<VirtualColumn<Item>> columns) {
  columns.insert(columns.begin(),
                 {std::move(catalog_column), kName, &StatementContext::database_name});
  add_virtual_table<Item>(objects, {id, std::move(name), kInformationSchema}, std::move(list_items),
                          std::move(columns));
}

std::string_view format_flag(bool flag) {
  return flag ? "YES" : "NO";
}

bool has_rows(const RelationEntry& relation) {
  return relation.kind == RelationKind::kTable || relation.kind == RelationKind::kView;
}

std::vector<RelationEntry> list_tables_and_views(const StatementContext& context) {
  std::vector<RelationEntry> relations = list_relations(context);
  std::erase_if(relations, std::not_fn(has_rows));
  return relations;
}

void add_relation_views(SystemObjects& objects) {
  add_view<NamespaceEntry>(objects, 13001, "schemata", "catalog_name", list_namespaces,
                           {{"schema_name", kName, &NamespaceEntry::name}});
  add_view<RelationEntry>(objects, 13002, "tables", "table_catalog", list_tables_and_views,
                          {{"table_schema", kName, &RelationEntry::namespace_name},
                           {"table_name", kName, &RelationEntry::name},
                           {"table_type", kVarchar, [](const RelationEntry& relation) {
                              if (is_temporary_id(relation.id)) return "LOCAL TEMPORARY";
                              return relation.table ? "BASE TABLE" : "VIEW";
                            }}});
  add_view<const ViewSchema*>(objects, 13003, "views", "table_catalog", list_schemas<ViewSchema>,
                              {{"table_schema", kName, kNamespaceOfItem},
                               {"table_name", kName, &ViewSchema::name},
                               {"view_definition", kVarchar, &ViewSchema::sql}});
}

void add_sequences_view(SystemObjects& objects) {
  using Item = const SequenceSchema*;
  const auto format_number = [](std::int64_t SequenceSchema::* member) {
    return [member](Item item) { return std::to_string(item->*member); };
  };
  add_view<Item>(
      objects, 13009, "sequences", "sequence_catalog", list_schemas<SequenceSchema>,
      {{"sequence_schema", kName, kNamespaceOfItem},
       {"sequence_name", kName, &SequenceSchema::name},
       {"data_type", kVarchar, [](Item item) { return format_type(item->type); }},
       {"start_value", kVarchar, format_number(&SequenceSchema::start)},
       {"minimum_value", kVarchar, format_number(&SequenceSchema::minimum)},
       {"maximum_value", kVarchar, format_number(&SequenceSchema::maximum)},
       {"increment", kVarchar, format_number(&SequenceSchema::increment)},
       {"cycle_option", kVarchar, [](Item item) { return format_flag(item->is_cyclic); }}});
}

std::vector<ColumnEntry> list_table_columns(const StatementContext& context) {
  std::vector<ColumnEntry> entries = list_columns(context);
  std::erase_if(entries, [](const ColumnEntry& entry) { return !has_rows(entry.relation); });
  return entries;
}

std::optional<int> get_maximum_length(const ColumnEntry& entry) {
  const auto [id, typmod, domain] = entry.column->type;
  if (id == kBit || id == kVarbit) return make_optional_if(typmod != kNoTypmod, typmod);
  return make_optional_if((id == kVarchar || id == kBpchar) && typmod != kNoTypmod,
                          typmod - kTypmodOffset);
}

// Counts decimal digits for numeric, and bits for the other types.
std::optional<int> get_numeric_precision(const ColumnEntry& entry) {
  const auto [id, typmod, domain] = entry.column->type;
  if (id == kInt2 || id == kInt4 || id == kInt8) return 8 * get_type_info(id).length;
  if (id == kFloat4) return std::numeric_limits<float>::digits;
  if (id == kFloat8) return std::numeric_limits<double>::digits;
  if (id != kNumeric || typmod == kNoTypmod) return std::nullopt;
  return decode_numeric_typmod(typmod).precision;
}

std::optional<int> get_numeric_scale(const ColumnEntry& entry) {
  const auto [id, typmod, domain] = entry.column->type;
  if (id == kInt2 || id == kInt4 || id == kInt8) return 0;
  if (id != kNumeric || typmod == kNoTypmod) return std::nullopt;
  return decode_numeric_typmod(typmod).scale;
}

std::optional<int> get_datetime_precision(const ColumnEntry& entry) {
  constexpr int kMicrosecondDigits = 6;
  const auto [id, typmod, domain] = entry.column->type;
  if (id == kDate) return 0;
  if (id == kInterval) return kMicrosecondDigits;
  return make_optional_if(id == kTime || id == kTimestamp || id == kTimestampTz,
                          typmod == kNoTypmod ? kMicrosecondDigits : typmod);
}

const SequenceSchema* find_identity_sequence(const Catalog& catalog, const ColumnEntry& entry) {
  if (entry.column->identity == IdentityKind::kNone) return nullptr;
  const auto sequences = catalog.list_owned_sequences(entry.relation.id);
  const auto sequence =
      std::ranges::find(sequences, entry.column->id, &SequenceSchema::owner_column_id);
  return sequence == sequences.end() ? nullptr : *sequence;
}

void add_columns_view(SystemObjects& objects) {
  using Item = ColumnEntry;
  const auto is_identity = [](const Item& item) {
    return item.column->identity != IdentityKind::kNone;
  };
  const auto format_identity_parameter = [](auto parameter) {
    return [parameter](const Item& item, const StatementContext& context) {
      const SequenceSchema* sequence = find_identity_sequence(*context.catalog, item);
      if (sequence == nullptr) return std::optional<std::string>();
      return std::optional(fmt::to_string(std::invoke(parameter, *sequence)));
    };
  };
  add_view<Item>(
      objects, 13004, "columns", "table_catalog", list_table_columns,
      {{"table_schema", kName, [](const Item& item) { return item.relation.namespace_name; }},
       {"table_name", kName, [](const Item& item) { return item.relation.name; }},
       {"column_name", kName, [](const Item& item) { return item.column->name; }},
       {"ordinal_position", kInt4, &Item::attribute_number},
       {"column_default", kVarchar,
        [](const Item& item) {
          return make_optional_if(has_default(item) && !item.column->is_generated(),
                                  item.column->default_sql);
        }},
       {"is_nullable", kVarchar,
        [](const Item& item) { return format_flag(!item.column->is_not_null); }},
       {"data_type", kVarchar,
        [](const Item& item) {
          const TypeInfo& type = get_type_info(item.column->type.id);
          if (is_user_type(type.id) && !type.element_type) return std::string_view("USER-DEFINED");
          return type.element_type ? "ARRAY" : type.sql_name;
        }},
       {"character_maximum_length", kInt4, get_maximum_length},
       {"numeric_precision", kInt4, get_numeric_precision},
       {"numeric_precision_radix", kInt4,
        [](const Item& item) {
          return make_optional_if(get_numeric_precision(item).has_value(),
                                  item.column->type.id == kNumeric ? 10 : 2);
        }},
       {"numeric_scale", kInt4, get_numeric_scale},
       {"datetime_precision", kInt4, get_datetime_precision},
       {"collation_name", kName,
        [](const Item& item, const StatementContext& context) {
          return make_optional_if(has_c_collation(*context.catalog, item.relation.id, *item.column),
                                  std::string_view("C"));
        }},
       {"domain_name", kName,
        [](const Item& item, const StatementContext& context) {
          const TypeSchema* domain = context.catalog->find_type_schema(item.column->type.domain);
          return domain != nullptr ? std::optional(domain->name) : std::nullopt;
        }},
       {"udt_schema", kName,
        [](const Item& item, const StatementContext& context) {
          return context.catalog->get_namespace_name(
              get_type_namespace_id(*context.catalog, item.column->type.id));
        }},
       {"udt_name", kName,
        [](const Item& item, const StatementContext& context) {
          return get_type_name(context, item.column->type.id);
        }},
       {"is_identity", kVarchar, [=](const Item& item) { return format_flag(is_identity(item)); }},
       {"identity_generation", kVarchar,
        [=](const Item& item) {
          const bool is_always = item.column->identity == IdentityKind::kAlways;
          return make_optional_if(is_identity(item), is_always ? "ALWAYS" : "BY DEFAULT");
        }},
       {"identity_start", kVarchar, format_identity_parameter(&SequenceSchema::start)},
       {"identity_increment", kVarchar, format_identity_parameter(&SequenceSchema::increment)},
       {"identity_maximum", kVarchar, format_identity_parameter(&SequenceSchema::maximum)},
       {"identity_minimum", kVarchar, format_identity_parameter(&SequenceSchema::minimum)},
       {"identity_cycle", kVarchar,
        [](const Item& item, const StatementContext& context) {
          const SequenceSchema* sequence = find_identity_sequence(*context.catalog, item);
          return format_flag(sequence != nullptr && sequence->is_cyclic);
        }},
       {"is_generated", kVarchar,
        [](const Item& item) { return item.column->is_generated() ? "ALWAYS" : "NEVER"; }},
       {"generation_expression", kVarchar, [](const Item& item) {
          return make_optional_if(item.column->is_generated(), item.column->generation_sql);
        }}});
}

std::string_view get_constraint_type(const ConstraintEntry& constraint) {
  if (constraint.check != nullptr) return "CHECK";
  if (constraint.foreign_key != nullptr) return "FOREIGN KEY";
  return constraint.kind == ConstraintKind::kPrimaryKey ? "PRIMARY KEY" : "UNIQUE";
}

std::vector<ConstraintEntry> list_foreign_keys(const StatementContext& context) {
  std::vector<ConstraintEntry> entries = list_constraints(context);
  std::erase_if(entries, [](const ConstraintEntry& entry) { return entry.foreign_key == nullptr; });
  return entries;
}

void add_constraint_views(SystemObjects& objects) {
  using Item = ConstraintEntry;
  const VirtualColumn<Item> schema_column("constraint_schema", kName, kNamespaceOfTable);
  const VirtualColumn<Item> name_column("constraint_name", kName, &Item::name);
  add_view<Item>(
      objects, 13005, "table_constraints", "constraint_catalog", list_constraints,
      {schema_column,
       name_column,
       {"table_catalog", kName, &StatementContext::database_name},
       {"table_schema", kName, kNamespaceOfTable},
       {"table_name", kName, [](const Item& item) { return item.table->name; }},
       {"constraint_type", kVarchar, get_constraint_type},
       {"is_deferrable", kVarchar,
        [](const ConstraintEntry& entry) { return entry.is_deferrable() ? "YES" : "NO"; }},
       {"initially_deferred", kVarchar, [](const ConstraintEntry& entry) {
          return entry.is_initially_deferred() ? "YES" : "NO";
        }}});
  add_view<Item>(
      objects, 13006, "referential_constraints", "constraint_catalog", list_foreign_keys,
      {schema_column,
       name_column,
       {"unique_constraint_catalog", kName, &StatementContext::database_name},
       {"unique_constraint_schema", kName,
        [](const Item& item, const StatementContext& context) {
          return kNamespaceOfTable(item.index, context);
        }},
       {"unique_constraint_name", kName, [](const Item& item) { return item.index.index->name; }},
       {"match_option", kVarchar, "NONE"},
       {"update_rule", kVarchar,
        [](const Item& item) { return get_action_name(item.foreign_key->on_update).sql; }},
       {"delete_rule", kVarchar,
        [](const Item& item) { return get_action_name(item.foreign_key->on_delete).sql; }}});
}

struct ConstraintColumnEntry {
  std::string_view constraint_name;
  ObjectId constrained_table_id;
  const TableSchema* table;
  std::string_view column_name;
  int position;
  std::optional<int> parent_position;
};

// Returns the one-based position in the parent index for column column_index of a foreign key.
std::optional<int> find_parent_position(const ConstraintEntry& constraint, int column_index) {
  if (constraint.foreign_key == nullptr) return std::nullopt;
  const ColumnList columns = get_index_columns(constraint.index);
  return std::ranges::find(columns, constraint.referenced_columns[column_index]) - columns.begin() +
         1;
}

void append_constraint_columns(const ConstraintEntry& constraint, const TableSchema& table,
                               const ColumnList& columns,
                               std::vector<ConstraintColumnEntry>& entries) {
  int position = 0;
  for (const ColumnSchema* column : columns) {
    entries.push_back({.constraint_name = constraint.name,
                       .constrained_table_id = constraint.table->id,
                       .table = &table,
                       .column_name = column->name,
                       .position = position + 1,
                       .parent_position = find_parent_position(constraint, position)});
    ++position;
  }
}

std::vector<ConstraintColumnEntry> list_key_columns(const StatementContext& context) {
  std::vector<ConstraintColumnEntry> entries;
  for (const ConstraintEntry& constraint : list_constraints(context)) {
    if (constraint.check != nullptr) continue;
    append_constraint_columns(constraint, *constraint.table, constraint.columns, entries);
  }
  return entries;
}

// For a foreign key, lists the columns that it refers to.
std::vector<ConstraintColumnEntry> list_used_columns(const StatementContext& context) {
  std::vector<ConstraintColumnEntry> entries;
  for (const ConstraintEntry& constraint : list_constraints(context)) {
    if (constraint.check != nullptr) {
      append_constraint_columns(constraint, *constraint.table, constraint.columns, entries);
    } else {
      append_constraint_columns(constraint, *constraint.index.table,
                                get_index_columns(constraint.index), entries);
    }
  }
  return entries;
}

void add_key_column_views(SystemObjects& objects) {
  using Item = ConstraintColumnEntry;
  add_view<Item>(objects, 13007, "key_column_usage", "constraint_catalog", list_key_columns,
                 {{"constraint_schema", kName, kNamespaceOfTable},
                  {"constraint_name", kName, &Item::constraint_name},
                  {"table_catalog", kName, &StatementContext::database_name},
                  {"table_schema", kName, kNamespaceOfTable},
                  {"table_name", kName, [](const Item& item) { return item.table->name; }},
                  {"column_name", kName, &Item::column_name},
                  {"ordinal_position", kInt4, &Item::position},
                  {"position_in_unique_constraint", kInt4, &Item::parent_position}});
  add_view<Item>(objects, 13008, "constraint_column_usage", "table_catalog", list_used_columns,
                 {{"table_schema", kName, kNamespaceOfTable},
                  {"table_name", kName, [](const Item& item) { return item.table->name; }},
                  {"column_name", kName, &Item::column_name},
                  {"constraint_catalog", kName, &StatementContext::database_name},
                  {"constraint_schema", kName,
                   [](const Item& item, const StatementContext& context) {
                     return context.catalog->get_namespace_of(item.constrained_table_id);
                   }},
                  {"constraint_name", kName, &Item::constraint_name}});
}

}  // namespace

void add_information_schema(SystemObjects& objects) {
  add_relation_views(objects);
  add_columns_view(objects);
  add_sequences_view(objects);
  add_constraint_views(objects);
  add_key_column_views(objects);
}

}  // namespace quorate
