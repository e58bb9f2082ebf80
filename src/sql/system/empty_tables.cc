#include <absl/strings/str_split.h>

#include <array>
#include <utility>
#include <variant>

#include "base/check.h"
#include "sql/system/system_catalog.h"
#include "sql/system/table_builder.h"

namespace quorate {
namespace {

struct EmptyTable {
  ObjectId id;
  const char* name;
  // Separated by spaces. Each is "name:type", or only a name if its type is oid.
  const char* columns;
};

// Built-in operators are not listed. A column that names a function has the type to which pg_dump
// casts it.
constexpr auto kEmptyTables = std::to_array<EmptyTable>({
    {2602, "pg_amop", "oid amopfamily"},
    {2603, "pg_amproc", "oid amprocfamily"},
    {1261, "pg_auth_members", "roleid member grantor admin_option:bool"},
    {2607, "pg_conversion",
     "oid conname:name connamespace conowner conforencoding:int4 contoencoding:int4 "
     "condefault:bool"},
    {826, "pg_default_acl", "oid defaclrole defaclnamespace defaclobjtype:char defaclacl:text[]"},
    {3466, "pg_event_trigger",
     "oid evtname:name evtevent:name evtowner evtfoid:regproc evtenabled:char evttags:text[]"},
    {2328, "pg_foreign_data_wrapper",
     "oid fdwname:name fdwowner fdwhandler:regproc fdwvalidator:regproc fdwacl:text[] "
     "fdwoptions:text[]"},
    {1417, "pg_foreign_server",
     "oid srvname:name srvowner srvfdw srvtype:text srvversion:text srvacl:text[] "
     "srvoptions:text[]"},
    {3118, "pg_foreign_table", "ftrelid ftserver ftoptions:text[]"},
    {3394, "pg_init_privs", "objoid classoid objsubid:int4 privtype:char initprivs:text[]"},
    {2995, "pg_largeobject_metadata", "oid lomowner lomacl:text[]"},
    {12004, "pg_matviews", "schemaname:name matviewname:name definition:text"},
    {2617, "pg_operator",
     "oid oprname:name oprnamespace oprowner oprkind:char oprleft oprright oprresult oprcode"},
    {2753, "pg_opfamily", "oid opfmethod opfname:name opfnamespace opfowner"},
    {12242, "pg_policies",
     "schemaname:name tablename:name policyname:name permissive:text roles:name[] cmd:text "
     "qual:text with_check:text"},
    {3256, "pg_policy",
     "oid polname:name polrelid polcmd:char polpermissive:bool polroles:oid[] polqual:text "
     "polwithcheck:text"},
    {12243, "pg_prepared_xacts",
     "transaction:xid8 gid:text prepared:timestamptz owner:name database:name"},
    {3541, "pg_range", "rngtypid rngsubtype rngmultitypid"},
    {12005, "pg_seclabels", "objoid classoid objsubid:int4 provider:text label:text"},
    {3592, "pg_shseclabel", "objoid classoid provider:text label:text"},
    {3381, "pg_statistic_ext",
     "oid stxrelid stxname:name stxnamespace stxowner stxstattarget:int4 stxkind:char[]"},
    {6100, "pg_subscription",
     "oid subdbid subname:name subowner subenabled:bool subbinary:bool substream:bool "
     "subtwophasestate:char "
     "subdisableonerr:bool subconninfo:text subslotname:name subsynccommit:text "
     "subpublications:text[]"},
    {6102, "pg_subscription_rel", "srsubid srrelid srsubstate:char srsublsn:pg_lsn"},
    {12338, "pg_user_mappings", "umid srvid srvname:name umuser usename:name umoptions:text[]"},
    {3576, "pg_transform", "oid trftype trflang trffromsql trftosql"},
    {3602, "pg_ts_config", "oid cfgname:name cfgnamespace cfgowner cfgparser"},
    {3600, "pg_ts_dict",
     "oid dictname:name dictnamespace dictowner dicttemplate dictinitoption:text"},
    {3601, "pg_ts_parser",
     "oid prsname:name prsnamespace prsstart prstoken prsend prsheadline prslextype"},
    {3764, "pg_ts_template", "oid tmplname:name tmplnamespace tmplinit tmpllexize"},
});

using Item = std::monostate;

VirtualColumn<Item> parse_column(absl::string_view definition) {
  std::pair<std::string, std::string> parts = absl::StrSplit(definition, absl::ByAnyChar(":["));
  const Result<Type> type = resolve_type(parts.second.empty() ? "oid" : parts.second, {},
                                         /*is_array=*/definition.back() == ']');
  CHECK(type.has_value(), "column {} has the unknown type {}", parts.first, parts.second);
  return {std::move(parts.first), type->id, std::nullopt};
}

}  // namespace

void add_empty_tables(SystemObjects& objects) {
  for (const EmptyTable& table : kEmptyTables) {
    std::vector<VirtualColumn<Item>> columns;
    for (const absl::string_view definition : absl::StrSplit(table.columns, ' ')) {
      columns.push_back(parse_column(definition));
    }
    add_virtual_table<Item>(
        objects, {table.id, table.name},
        [](const StatementContext&) { return std::vector<Item>(); }, std::move(columns));
  }
}

}  // namespace quorate
