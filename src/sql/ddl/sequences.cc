#include "sql/ddl/sequences.h"

#include <algorithm>
#include <limits>

#include "sql/ddl/dependencies.h"
#include "sql/ddl/relation_references.h"

namespace quorate {
namespace {

struct IntegerRange {
  std::int64_t minimum;
  std::int64_t maximum;
};

template <typename Integer>
constexpr IntegerRange kRangeOf = {std::numeric_limits<Integer>::min(),
                                   std::numeric_limits<Integer>::max()};

Result<IntegerRange> get_type_range(Type type) {
  if (type.get_declared_id() == TypeId::kInt2) return kRangeOf<std::int16_t>;
  if (type.get_declared_id() == TypeId::kInt4) return kRangeOf<std::int32_t>;
  if (type.get_declared_id() == TypeId::kInt8) return kRangeOf<std::int64_t>;
  return make_error(ErrorCode::kInvalidParameterValue,
                    "sequence type must be smallint, integer, or bigint, not {}",
                    format_type(type));
}

Result<void> check_within(std::string_view option, std::int64_t value, IntegerRange range) {
  if (range.minimum <= value && value <= range.maximum) return {};
  return make_error(ErrorCode::kInvalidParameterValue, "{} ({}) must be between {} and {}", option,
                    value, range.minimum, range.maximum);
}

// Sets the type, increment and bounds.
Result<void> apply_range_options(const ast::SequenceOptions& options, bool is_new,
                                 SequenceSchema& sequence) {
  const IntegerRange old_range = TRY(get_type_range(sequence.type));
  if (options.type) sequence.type = TRY(resolve_type(options.type->name));
  const IntegerRange range = TRY(get_type_range(sequence.type));
  // A bound that was the limit of the type remains so.
  if (sequence.minimum == old_range.minimum) sequence.minimum = range.minimum;
  if (sequence.maximum == old_range.maximum) sequence.maximum = range.maximum;

  sequence.increment = options.increment.value_or(sequence.increment);
  if (sequence.increment == 0) {
    return make_error(ErrorCode::kInvalidParameterValue, "INCREMENT must not be zero");
  }
  const bool is_ascending = sequence.increment > 0;
  if (is_new || options.minimum) {
    sequence.minimum =
        options.minimum.value_or(std::nullopt).value_or(is_ascending ? 1 : range.minimum);
  }
  if (is_new || options.maximum) {
    sequence.maximum =
        options.maximum.value_or(std::nullopt).value_or(is_ascending ? range.maximum : -1);
  }
  TRY(check_within("MAXVALUE", sequence.maximum, {range.minimum + 1, range.maximum}));
  return check_within("MINVALUE", sequence.minimum, {range.minimum, sequence.maximum - 1});
}

// pg_dump names an identity sequence and writes its bounds, but not the type that ALTER SEQUENCE
// has given it.
Type choose_sequence_type(Type column_type, const ast::SequenceOptions& options) {
  const Result<IntegerRange> range = get_type_range(column_type);
  if (!range || options.name.name.empty()) return column_type;
  for (const std::optional<std::int64_t>& value :
       {options.start, options.minimum.value_or(std::nullopt),
        options.maximum.value_or(std::nullopt)}) {
    if (value && (*value < range->minimum || *value > range->maximum)) return {TypeId::kInt8};
  }
  return column_type;
}

Result<bool> is_identity_sequence(const Catalog& catalog, const SequenceSchema& sequence) {
  // Only the options of an identity column can apply to a new sequence that has an owner.
  if (sequence.counter_key.empty()) return sequence.owner_table_id != 0;
  const auto* table = catalog.find_object<TableSchema>(sequence.owner_table_id);
  if (table == nullptr) return false;
  for (const ColumnSchema& column : table->columns) {
    if (column.id != sequence.owner_column_id || column.identity == IdentityKind::kNone) continue;
    return std::ranges::count(TRY(list_named_objects(catalog, column.default_sql)), sequence.id) >
           0;
  }
  return false;
}

Result<void> check_same_namespace(const Catalog& catalog, std::string_view sequence_namespace,
                                  const TableSchema& table) {
  if (sequence_namespace == catalog.get_namespace_of(table.id)) return {};
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    R"(a sequence that table "{}" owns must be in the same schema)", table.name);
}

Result<void> set_owner(CatalogEditor& editor, const ast::SequenceOptions::Owner& owner,
                       SequenceSchema& sequence) {
  const SequenceSchema old_sequence = sequence;
  sequence.owner_table_id = 0;
  if (!owner.column.empty()) {
    const TableSchema& table = *TRY(editor.resolve_table(owner.table));
    TRY(check_same_namespace(editor.get_catalog(),
                             editor.get_catalog().get_namespace_of(sequence.id), table));
    sequence.owner_table_id = table.id;
    sequence.owner_column_id = table.columns[TRY(resolve_column(table, owner.column))].id;
  }
  if ((sequence.owner_table_id == old_sequence.owner_table_id &&
       sequence.owner_column_id == old_sequence.owner_column_id) ||
      !TRY(is_identity_sequence(editor.get_catalog(), old_sequence))) {
    return {};
  }
  return make_error(ErrorCode::kFeatureNotSupported,
                    R"(cannot change ownership of identity sequence "{}")", sequence.name);
}

Result<void> set_cache_size(CatalogEditor& editor, const SequenceSchema& sequence,
                            std::int64_t size) {
  TRY(check_within("CACHE", size, {1, kRangeOf<std::int64_t>.maximum}));
  if (size == 1 && !is_temporary_id(sequence.id)) {
    editor.add_notice(ErrorCode::kSuccessfulCompletion,
                      R"(CACHE 1 orders the values of sequence "{}" across connections, with one )"
                      "commit for each value; a larger cache is faster",
                      sequence.name);
  }
  return editor.set_option({sequence.id}, kCacheOptionName, std::to_string(size));
}

}  // namespace

Result<void> create_sequence(CatalogEditor& editor, const ast::CreateSequence& statement) {
  const std::optional<ObjectId> id =
      TRY(editor.allocate_relation_id(statement.name, statement.if_not_exists));
  if (!id) return {};
  return update_sequence(editor, {.id = *id, .name = statement.name.name, .type = {TypeId::kInt8}},
                         statement.options);
}

Result<void> alter_sequence(CatalogEditor& editor, const ast::AlterSequence& statement) {
  const std::optional<Relation> relation =
      TRY(editor.resolve_relation(statement.name, statement.if_exists));
  if (!relation) return {};
  TRY(check_kind(*relation, statement.name.name, ast::ObjectKind::kSequence));
  return update_sequence(editor, *get_relation_as<SequenceSchema>(*relation), statement.options);
}

Result<void> create_column_sequence(CatalogEditor& editor, const TableSchema& table,
                                    ColumnSchema& column, ast::SequenceOptions options) {
  const Type type = choose_sequence_type(column.type, options);
  const auto [namespace_name, name, position, is_only] = std::exchange(options.name, {});
  const Catalog& catalog = editor.get_catalog();
  if (!namespace_name.empty()) TRY(check_same_namespace(catalog, namespace_name, table));
  if (name == table.name) {
    return make_error(ErrorCode::kDuplicateTable, R"(relation "{}" already exists)", name);
  }
  if (!name.empty()) TRY(editor.check_unused_name(table.id, name));
  SequenceSchema sequence{
      .id = TRY(editor.allocate_member_id(catalog.get_namespace_id_of(table.id))),
      .name = name.empty() ? editor.generate_name(table, column.name, "seq") : name,
      .type = type,
      .owner_table_id = table.id,
      .owner_column_id = column.id};
  column.default_sql = TRY(format_nextval_call(catalog.get_namespace_of(table.id), sequence.name));
  return update_sequence(editor, std::move(sequence), options);
}

Result<void> update_sequence(CatalogEditor& editor, SequenceSchema sequence,
                             const ast::SequenceOptions& options) {
  if (!options.name.name.empty()) {
    return make_error(ErrorCode::kSyntaxError, "invalid sequence option SEQUENCE NAME");
  }
  const bool is_new = sequence.counter_key.empty();
  std::optional<std::int64_t> last_value;
  if (!is_new && !options.restart) {
    last_value = TRY(editor.get_context().prepare_sequence_change(sequence));
  }
  TRY(apply_range_options(options, is_new, sequence));
  const IntegerRange bounds{sequence.minimum, sequence.maximum};
  if (is_new) sequence.start = sequence.increment > 0 ? sequence.minimum : sequence.maximum;
  sequence.start = options.start.value_or(sequence.start);
  TRY(check_within("START", sequence.start, bounds));
  if (last_value) TRY(check_within("the current value", *last_value, bounds));
  if (options.cache_size) TRY(set_cache_size(editor, sequence, *options.cache_size));
  sequence.is_cyclic = options.is_cyclic.value_or(sequence.is_cyclic);
  if (options.owner) TRY(set_owner(editor, *options.owner, sequence));

  if (is_new || options.restart) {
    sequence.initial_value = options.restart.value_or(std::nullopt).value_or(sequence.start);
    TRY(check_within("RESTART", sequence.initial_value, bounds));
    if (!is_new && !is_temporary_id(sequence.id)) {
      editor.get_result().tasks.push_back({.kind = PostCommitTask::Kind::kEraseSequenceCounter,
                                           .counter_key = sequence.counter_key});
    }
    // Counters are written outside this transaction. An object id could not be their key, because
    // it is allocated again after a rollback.
    const UniqueId counter_key = editor.get_context().generate_unique_id();
    sequence.counter_key.assign(counter_key.begin(), counter_key.end());
  }
  return editor.put_object(std::move(sequence));
}

}  // namespace quorate
