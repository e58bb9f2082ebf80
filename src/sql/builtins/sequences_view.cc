#include "sql/builtins/sequences_view.h"

#include "sql/context/session_context.h"
#include "sql/plan/privileges.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/table_builder.h"

namespace quorate {
namespace {

struct SequenceEntry : SequenceSchema {
  // Absent for a sequence that is unused, or that the role may not read.
  std::optional<std::int64_t> last_reserved_value;
};

Result<std::vector<SequenceEntry>> list_sequences(StatementContext& context) {
  std::vector<SequenceEntry> entries;
  for (const SequenceSchema* sequence : list_schemas<SequenceSchema>(context)) {
    entries.push_back({*sequence, std::nullopt});
    const auto is_granted = [&](Privilege privilege) {
      return has_privilege(*context.catalog, context.role_id, {sequence->id, privilege});
    };
    if (!is_granted(Privilege::kSelect) && !is_granted(Privilege::kUsage)) continue;
    const SequencePosition position =
        TRY(static_cast<SessionContext&>(context).sequences.read_position(*sequence));
    entries.back().last_reserved_value = make_optional_if(position.is_called, position.last_value);
  }
  return entries;
}

}  // namespace

void add_sequences_view(SystemObjects& objects) {
  using enum TypeId;
  using Item = SequenceEntry;
  const auto pass_address = [](auto source) {
    return [source](const Item& item, const StatementContext& context) {
      return source(&item, context);
    };
  };
  add_virtual_table<Item>(
      objects, {12241, "pg_sequences"}, list_sequences,
      {{"schemaname", kName, pass_address(kNamespaceOfItem)},
       {"sequencename", kName, &Item::name},
       {"sequenceowner", kName, &StatementContext::superuser_name},
       {"data_type", kRegtype, [](const Item& item) { return get_oid(item.type.id); }},
       {"start_value", kInt8, &Item::start},
       {"min_value", kInt8, &Item::minimum},
       {"max_value", kInt8, &Item::maximum},
       {"increment_by", kInt8, &Item::increment},
       {"cycle", kBool, &Item::is_cyclic},
       {"cache_size", kInt8, pass_address(kCacheSizeOfSequence)},
       {"last_value", kInt8, &Item::last_reserved_value}});
}

}  // namespace quorate
