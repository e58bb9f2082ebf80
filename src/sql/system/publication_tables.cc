#include "sql/catalog/published_table.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/set_function_builder.h"
#include "sql/system/system_catalog.h"

namespace quorate {
namespace {

using enum TypeId;
using Arguments = std::span<const Value>;

void add_pg_publication(SystemObjects& objects) {
  using Item = const PublicationSchema*;
  const auto has_event = [](TriggerEvent event) {
    return [event](Item publication) { return publication->events.has_event(event); };
  };
  add_virtual_table<Item>(objects, {kPgPublicationId, "pg_publication"},
                          list_schemas<PublicationSchema>,
                          {{"oid", kOid, &PublicationSchema::id},
                           {"pubname", kName, &PublicationSchema::name},
                           {"pubowner", kOid, kSuperuserId},
                           {"puballtables", kBool, &PublicationSchema::has_all_tables},
                           {"pubinsert", kBool, has_event(TriggerEvent::kInsert)},
                           {"pubupdate", kBool, has_event(TriggerEvent::kUpdate)},
                           {"pubdelete", kBool, has_event(TriggerEvent::kDelete)},
                           {"pubtruncate", kBool, has_event(TriggerEvent::kTruncate)},
                           {"pubviaroot", kBool, &PublicationSchema::uses_partition_root}});
}

struct MemberEntry : PublicationMember {
  ObjectId publication_id = 0;
};

template <bool kIsTable>
std::vector<MemberEntry> list_members(const StatementContext& context) {
  const Catalog& catalog = *context.catalog;
  std::vector<MemberEntry> entries;
  for (const PublicationSchema* publication : list_schemas<PublicationSchema>(context)) {
    for (const PublicationMember& member : publication->members) {
      if (kIsTable ? catalog.find_object<TableSchema>(member.object_id) != nullptr
                   : !catalog.get_namespace_name(member.object_id).empty()) {
        entries.push_back({member, publication->id});
      }
    }
  }
  return entries;
}

// Returns nullopt without a column list.
std::optional<std::vector<int>> list_attribute_numbers(std::span<const std::uint16_t> column_ids) {
  std::vector<int> numbers;
  for (const std::uint16_t id : column_ids) {
    numbers.push_back(id + 1);
  }
  return make_optional_if(!numbers.empty(), numbers);
}

std::optional<std::string_view> find_filter(const auto& item) {
  return make_optional_if(!item.filter_sql.empty(), std::string_view(item.filter_sql));
}

struct PublishedEntry : TablePublication {
  const TableSchema* table = nullptr;
};

std::vector<PublishedEntry> list_entries_of(const Catalog& catalog,
                                            const PublicationSchema& publication) {
  std::vector<PublishedEntry> entries;
  for (const TableSchema* table : catalog.list_objects<TableSchema>()) {
    std::optional<TablePublication> entry = find_table_publication(catalog, *table, publication);
    if (entry && entry->target.level == 0) entries.push_back({std::move(*entry), table});
  }
  return entries;
}

std::vector<PublishedEntry> list_published_entries(const StatementContext& context) {
  std::vector<PublishedEntry> entries;
  for (const PublicationSchema* publication : list_schemas<PublicationSchema>(context)) {
    std::ranges::move(list_entries_of(*context.catalog, *publication), std::back_inserter(entries));
  }
  return entries;
}

std::vector<std::string> list_column_names(const PublishedEntry& entry) {
  std::vector<std::string> names;
  for (const std::uint16_t index : list_sent_columns(*entry.table, entry)) {
    names.push_back(entry.table->columns[index].name);
  }
  return names;
}

Result<void> generate_publication_tables(StatementContext& context, Arguments arguments,
                                         const RowAppender& append_row) {
  const PublicationSchema* publication =
      TRY(resolve_publication(*context.catalog, arguments[0].get_string()));
  if (std::ranges::count(context.listed_publication_names, publication->name) == 0)
    context.listed_publication_names.push_back(publication->name);
  for (const PublishedEntry& entry : list_entries_of(*context.catalog, *publication)) {
    std::vector<std::uint16_t> column_ids;
    for (const std::uint16_t index : entry.column_indexes) {
      column_ids.push_back(entry.table->columns[index].id);
    }
    TRY(append_row({make_value(entry.table->id), make_value(list_attribute_numbers(column_ids)),
                    make_value(find_filter(entry))}));
  }
  return {};
}

Result<Value> find_identity_index_id(StatementContext& context, Arguments arguments) {
  const auto* table =
      context.catalog->find_object<TableSchema>(static_cast<ObjectId>(arguments[0].get_integer()));
  const IndexSchema* index = table == nullptr ? nullptr : find_identity_index(*table);
  return index == nullptr ? Value() : make_value(index->id);
}

}  // namespace

void add_publication_tables(SystemObjects& objects) {
  add_pg_publication(objects);
  add_virtual_table<MemberEntry>(objects, {6237, "pg_publication_namespace"}, list_members<false>,
                                 {{"oid", kOid, &MemberEntry::id},
                                  {"pnpubid", kOid, &MemberEntry::publication_id},
                                  {"pnnspid", kOid, &MemberEntry::object_id}});
  add_virtual_table<MemberEntry>(
      objects, {6106, "pg_publication_rel"}, list_members<true>,
      {{"oid", kOid, &MemberEntry::id},
       {"prpubid", kOid, &MemberEntry::publication_id},
       {"prrelid", kOid, &MemberEntry::object_id},
       {"prqual", kText, find_filter<MemberEntry>},
       // pg_dump casts it to an array, which fails for an int2vector.
       {"prattrs", *find_array_type(kInt2),
        [](const MemberEntry& member) { return list_attribute_numbers(member.column_ids); }}});
  using Item = PublishedEntry;
  add_virtual_table<Item>(objects, {12262, "pg_publication_tables"}, list_published_entries,
                          {{"pubname", kName, &Item::name},
                           {"schemaname", kName, kNamespaceOfTable},
                           {"tablename", kName, [](const Item& item) { return item.table->name; }},
                           {"attnames", *find_array_type(kName), list_column_names},
                           {"rowfilter", kText, find_filter<Item>}});
  add_set_function(objects, {.name = "pg_get_publication_tables", .argument_types = {{kText}}},
                   {{"relid", {kOid}}, {"attrs", {kInt2Vector}}, {"qual", {kText}}},
                   generate_publication_tables);
  objects.add_function({.name = "pg_get_replica_identity_index",
                        .argument_types = {{kRegclass}},
                        .result_type = {kRegclass},
                        .evaluate = find_identity_index_id});
}

}  // namespace quorate
