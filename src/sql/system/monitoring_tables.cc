#include "sql/system/monitoring_tables.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/probe.h"
#include "sql/plan/privileges.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/table_builder.h"
#include "sql/table/index_key.h"
#include "types/key_encoding.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

using enum TypeId;

constexpr std::size_t kMaxHotPageCount = 100;

struct HotPageEntry {
  HotPage page;
  // Absent for a page of the catalog, of a dropped table or of oversized values.
  std::optional<std::string_view> table_name;
  std::optional<std::string_view> index_name;
  std::optional<std::string> first_key;
  std::optional<std::string> last_key;
};

// Returns the indexed values, such as "(7, north)". "?" stands for an expression, or a
// value whose key encoding is not reversible.
std::optional<std::string> format_key(const StatementContext& context, const TableSchema& table,
                                      const IndexSchema& index, std::string_view key) {
  if (key.empty() || index.columns.empty()) return std::nullopt;
  if (index.is_sharded) key.remove_prefix(1);
  std::vector<bool> is_decodable;
  for (const IndexColumn& column : index.columns) {
    is_decodable.push_back(!column.expression &&
                           is_key_decodable(table.get_key_column(column).type));
  }
  std::vector<Value> row(table.columns.size());
  if (!decode_key_columns(table, index, is_decodable, key, row)) return std::nullopt;
  std::vector<std::string> values;
  for (const IndexColumn& column : index.columns) {
    const Type type = table.get_key_column(column).type;
    values.push_back(is_decodable[values.size()]
                         ? format_value(type.id, row[column.column_index], context.evaluation)
                         : "?");
  }
  return fmt::format("({})", fmt::join(values, ", "));
}

HotPageEntry describe_hot_page(const StatementContext& context, const HotPage& page) {
  HotPageEntry entry{.page = page};
  for (const TableSchema* table : list_schemas<TableSchema>(context)) {
    const auto index = std::ranges::find(table->indexes, page.tree, &IndexSchema::tree);
    if (index == table->indexes.end()) continue;
    entry.table_name = table->name;
    if (!index->name.empty()) entry.index_name = index->name;
    // Keys are table data.
    if (has_privilege(*context.catalog, context.role_id, {table->id, Privilege::kSelect})) {
      entry.first_key = format_key(context, *table, *index, page.first_key);
      entry.last_key = format_key(context, *table, *index, page.last_key);
    }
  }
  return entry;
}

void add_hot_pages(SystemObjects& objects, const TransactionManager& transaction_manager) {
  using Item = HotPageEntry;
  const auto list_hot_pages = [&transaction_manager](const StatementContext& context) {
    std::vector<Item> entries;
    for (const HotPage& page : transaction_manager.get_hot_pages(kMaxHotPageCount)) {
      entries.push_back(describe_hot_page(context, page));
    }
    return entries;
  };
  add_virtual_table<Item>(
      objects, {12201, "quorate_hot_pages"}, list_hot_pages,
      {{"page_id", kInt8,
        [](const Item& item) { return static_cast<std::int64_t>(item.page.page); }},
       {"table_name", kName, &Item::table_name},
       {"index_name", kName, &Item::index_name},
       {"first_key", kText, &Item::first_key},
       {"last_key", kText, &Item::last_key},
       {"rival_writer", kText,
        [](const Item& item) {
          return make_optional_if(!item.page.rival_writer.empty(), item.page.rival_writer);
        }},
       {"conflicts_per_second", kFloat8,
        [](const Item& item) { return item.page.conflicts_per_second; }}});
}

void add_counters(SystemObjects& objects, const TransactionManager& transaction_manager) {
  using Item = std::pair<std::string_view, std::uint64_t>;
  const auto list_counters = [&transaction_manager](const StatementContext& /*context*/) {
    auto counts = Probe::get_counts();
    counts.emplace("cache_lag_us", transaction_manager.get_cache_lag().count());
    return std::vector<Item>(counts.begin(), counts.end());
  };
  add_virtual_table<Item>(objects, {12202, "quorate_counters"}, list_counters,
                          {{"name", kText, &Item::first}, {"value", kInt8, &Item::second}});
}

// Sequelize finds the OID of a table in this view. I/O is not counted by table.
void add_table_io_statistics(SystemObjects& objects) {
  add_virtual_table<const TableSchema*>(objects, {12205, "pg_statio_all_tables"},
                                        list_schemas<TableSchema>,
                                        {{"relid", kOid, &TableSchema::id},
                                         {"schemaname", kName, kNamespaceOfItem},
                                         {"relname", kName, &TableSchema::name}});
}

// drizzle-kit finds the indexes of a table in this view. Scans are not counted by index.
void add_index_statistics(SystemObjects& objects) {
  using Item = IndexReference;
  add_virtual_table<Item>(objects, {12244, "pg_stat_user_indexes"}, list_indexes,
                          {{"relid", kOid, [](Item item) { return item.table->id; }},
                           {"indexrelid", kOid, [](Item item) { return item.index->id; }},
                           {"schemaname", kName, kNamespaceOfTable},
                           {"relname", kName, [](Item item) { return item.table->name; }},
                           {"indexrelname", kName, [](Item item) { return item.index->name; }}});
}

}  // namespace

void add_monitoring_tables(SystemObjects& objects, const TransactionManager& transaction_manager) {
  add_hot_pages(objects, transaction_manager);
  add_counters(objects, transaction_manager);
  add_table_io_statistics(objects);
  add_index_statistics(objects);
}

}  // namespace quorate
