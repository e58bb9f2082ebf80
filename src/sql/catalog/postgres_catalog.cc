#include "sql/catalog/postgres_catalog.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <string>
#include <vector>

#include "sql/catalog/namespace.h"

namespace quorate {
namespace {

// Without those that start with pg_stat.
constexpr const char* kTableNames = R"(
pg_aggregate pg_authid pg_available_extension_versions pg_backend_memory_contexts pg_config
pg_file_settings pg_group pg_hba_file_rules pg_ident_file_mappings pg_largeobject pg_parameter_acl
pg_prepared_statements pg_replication_origin
pg_replication_origin_status pg_rules pg_seclabel pg_shadow
pg_shdepend pg_shdescription pg_shmem_allocations pg_subscription_rel pg_timezone_abbrevs
pg_timezone_names pg_ts_config_map pg_user_mapping
)";

constexpr const char* kColumnNames = R"(
amoplefttype amopmethod amopopr amoppurpose amoprighttype amopsortfamily amopstrategy amproc
amproclefttype amprocnum amprocrighttype attbyval attcacheoff category character_octet_length
character_set_catalog character_set_name character_set_schema check_option collation_catalog
collation_schema collcollate collctype colliculocale collisdeterministic collprovider collversion
commit_action conexclop confdelsetcols conffeqop conpfeqop conppeqop
conproc context default_character_set_catalog default_character_set_name
default_character_set_schema domain_catalog domain_schema dtd_identifier enforced enumvals ev_action
ev_qual extowner extra_desc hasindexes hasrules hastriggers heap_blks_hit heap_blks_read
idx_blks_hit idx_blks_read idx_scan idx_tup_fetch idx_tup_read
indcheckxmin interval_precision interval_type is_insertable_into is_self_referencing
is_trigger_deletable is_trigger_insertable_into is_trigger_updatable is_typed is_updatable
ispopulated matviewowner max_val maximum_cardinality min_val nulls_distinct numeric_precision
numeric_precision_radix numeric_scale objname objnamespace objtype opcfamily opcintype opckeytype
oprcanhash oprcanmerge oprcom oprjoin oprnegate oprrest partattrs partcollation partdefid
partexprs partnatts pending_restart proallargtypes proargdefaults proargmodes proargnames probin
proconfig procost proisstrict proleakproof pronargdefaults proparallel proretset prorows prosecdef
prosqlbody prosupport protrftypes provariadic provolatile reference_generation relfilenode
relrewrite reset_val rngcanonical rngcollation rngsubdiff rngsubopc rolpassword rowsecurity
schema_owner scope_catalog scope_name scope_schema self_referencing_column_name short_desc
sourcefile sourceline sql_path stxexprs stxkeys subskiplsn
tablespace tgargs tgattr tgconstraint tgconstrindid tgconstrrelid tgdeferrable tginitdeferred
tgnargs tgqual tgtype tidx_blks_hit tidx_blks_read toast_blks_hit
toast_blks_read typalign typanalyze typbyval typmodin typmodout typoutput typreceive typsend
typsubscript udt_catalog unit user_defined_type_catalog user_defined_type_name
user_defined_type_schema vartype
)";

bool contains_word(const char* text, std::string_view word) {
  const std::vector<std::string> words =
      absl::StrSplit(text, absl::ByAnyChar(" \n"), absl::SkipEmpty());
  return std::ranges::count(words, word) > 0;
}

}  // namespace

bool is_missing_system_table(std::string_view namespace_name, std::string_view name) {
  if (namespace_name == kInformationSchema) return true;
  return (namespace_name.empty() || namespace_name == kSystemNamespace) &&
         (name.starts_with("pg_stat") || contains_word(kTableNames, name));
}

bool is_missing_system_column(std::string_view name) {
  return contains_word(kColumnNames, name);
}

}  // namespace quorate
