#include "sql/builtins/sequences_view.h"

#include "sql/context/session_context.h"
#include "sql/ddl/relation_references.h"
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

// pg_dump omits the type of an identity sequence, and each bound that is a limit of that type. Its
// setval then fails if the position is outside the type of the column. A session with pg_dump's
// empty search_path gets that type instead, so that the dump has the bounds.
Result<TypeId> get_reported_type(SessionContext& context, const SequenceSchema& sequence) {
  const auto* table = context.catalog->find_object<TableSchema>(sequence.owner_table_id);
  if (table == nullptr || !context.get_explicit_search_path().empty()) return sequence.type.id;
  const auto column =
      std::ranges::find(table->columns, sequence.owner_column_id, &ColumnSchema::id);
  if (column == table->columns.end() || column->identity == IdentityKind::kNone ||
      column->type.id == sequence.type.id ||
      TRY(find_default_sequence(*context.catalog, *column)) != &sequence) {
    return sequence.type.id;
  }
  const std::int64_t position = TRY(context.sequences.read_position(sequence)).last_value;
  const bool is_outside =
      column->type.id == TypeId::kInt2
          ? !std::in_range<std::int16_t>(position)
          : column->type.id == TypeId::kInt4 && !std::in_range<std::int32_t>(position);
  return is_outside ? column->type.id : sequence.type.id;
}

Result<std::vector<SequenceSchema>> list_reported_schemas(StatementContext& context) {
  std::vector<SequenceSchema> schemas;
  for (const SequenceSchema* sequence : list_schemas<SequenceSchema>(context)) {
    const TypeId type = TRY(get_reported_type(static_cast<SessionContext&>(context), *sequence));
    schemas.emplace_back(*sequence).type = {type};
  }
  return schemas;
}

void add_pg_sequence(SystemObjects& objects) {
  using enum TypeId;
  using Item = SequenceSchema;
  add_virtual_table<Item>(
      objects, {2224, "pg_sequence"}, list_reported_schemas,
      {{"seqrelid", kOid, &Item::id},
       {"seqtypid", kOid, [](const Item& item) { return get_oid(item.type.id); }},
       {"seqstart", kInt8, &Item::start},
       {"seqincrement", kInt8, &Item::increment},
       {"seqmax", kInt8, &Item::maximum},
       {"seqmin", kInt8, &Item::minimum},
       {"seqcache", kInt8,
        [](const Item& item, const StatementContext& context) {
          return kCacheSizeOfSequence(&item, context);
        }},
       {"seqcycle", kBool, &Item::is_cyclic}});
}

}  // namespace

void add_sequences_view(SystemObjects& objects) {
  add_pg_sequence(objects);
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
