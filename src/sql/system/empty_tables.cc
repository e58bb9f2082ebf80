#include <initializer_list>
#include <utility>
#include <variant>

#include "sql/system/system_catalog.h"
#include "sql/system/table_builder.h"

namespace quorate {
namespace {

using enum TypeId;

void add_empty_table(SystemObjects& objects, VirtualTableName name,
                     std::initializer_list<std::pair<const char*, TypeId>> column_types) {
  using Item = std::monostate;
  std::vector<VirtualColumn<Item>> columns;
  for (const auto& [column_name, type] : column_types) {
    columns.emplace_back(column_name, type, std::nullopt);
  }
  add_virtual_table<Item>(
      objects, std::move(name), [](const StatementContext&) { return std::vector<Item>(); },
      std::move(columns));
}

}  // namespace

void add_empty_tables(SystemObjects& objects) {
  const TypeId oid_array = get_type_info(kOid).array_type.value();
  const TypeId char_array = get_type_info(kChar).array_type.value();
  // clang-format off
  add_empty_table(objects, {1261, "pg_auth_members"},
      {{"roleid", kOid}, {"member", kOid}, {"grantor", kOid}, {"admin_option", kBool}});
  add_empty_table(objects, {3079, "pg_extension"},
      {{"oid", kOid}, {"extname", kName}, {"extnamespace", kOid}, {"extversion", kText}});
  add_empty_table(objects, {2611, "pg_inherits"},
      {{"inhrelid", kOid}, {"inhparent", kOid}, {"inhseqno", kInt4}, {"inhdetachpending", kBool}});
  add_empty_table(objects, {12004, "pg_matviews"},
      {{"schemaname", kName}, {"matviewname", kName}, {"definition", kText}});
  add_empty_table(objects, {2616, "pg_opclass"},
      {{"oid", kOid}, {"opcname", kName}, {"opcdefault", kBool}});
  add_empty_table(objects, {3350, "pg_partitioned_table"},
      {{"partrelid", kOid}, {"partstrat", kChar}});
  add_empty_table(objects, {3256, "pg_policy"},
      {{"oid", kOid}, {"polname", kName}, {"polrelid", kOid}, {"polcmd", kChar},
       {"polpermissive", kBool}, {"polroles", oid_array}, {"polqual", kText},
       {"polwithcheck", kText}});
  add_empty_table(objects, {6104, "pg_publication"},
      {{"oid", kOid}, {"pubname", kName}, {"puballtables", kBool}});
  add_empty_table(objects, {6237, "pg_publication_namespace"},
      {{"oid", kOid}, {"pnpubid", kOid}, {"pnnspid", kOid}});
  add_empty_table(objects, {6106, "pg_publication_rel"},
      {{"oid", kOid}, {"prpubid", kOid}, {"prrelid", kOid}, {"prqual", kText},
       {"prattrs", kInt2Vector}});
  add_empty_table(objects, {3541, "pg_range"},
      {{"rngtypid", kOid}, {"rngsubtype", kOid}, {"rngmultitypid", kOid}});
  add_empty_table(objects, {3381, "pg_statistic_ext"},
      {{"oid", kOid}, {"stxrelid", kOid}, {"stxname", kName}, {"stxnamespace", kOid},
       {"stxstattarget", kInt4}, {"stxkind", char_array}});
  add_empty_table(objects, {1213, "pg_tablespace"}, {{"oid", kOid}, {"spcname", kName}});
  add_empty_table(objects, {2620, "pg_trigger"},
      {{"oid", kOid}, {"tgrelid", kOid}, {"tgparentid", kOid}, {"tgname", kName},
       {"tgenabled", kChar}, {"tgisinternal", kBool}});
  // clang-format on
}

}  // namespace quorate
