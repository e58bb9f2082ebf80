#include "sql/ddl/partition_inheritance.h"

#include <algorithm>

#include "base/codec.h"
#include "sql/catalog/partitions.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/like_clause.h"

namespace quorate {
namespace {

template <typename Parts>
auto* find_inheriting_part(Parts& parts, ObjectId inherited_id) {
  const auto part = std::ranges::find_if(
      parts, [&](const auto& other) { return other.inherited_id == inherited_id; });
  return part == parts.end() ? nullptr : &*part;
}

// Returns whether part inherits from something that inherited_parts no longer has.
template <typename Part>
bool is_obsolete(const Part& part, const std::vector<Part>& inherited_parts) {
  return part.inherited_id != 0 &&
         std::ranges::count(inherited_parts, part.inherited_id, &Part::id) == 0;
}

bool is_equivalent_key(const ForeignKey& left, const ForeignKey& right) {
  return left.column_indexes == right.column_indexes &&
         left.parent_index_id == right.parent_index_id && left.on_delete == right.on_delete &&
         left.on_update == right.on_update && left.timing == right.timing;
}

// Makes one partition agree with its partitioned table.
class PartitionUpdater {
 public:
  PartitionUpdater(CatalogEditor& editor, ObjectId partition_id, ExistingRows existing_rows)
      : editor_(editor),
        id_(partition_id),
        table_(editor.get_table(get_partition().partitioned_table_id)),
        existing_rows_(existing_rows) {}

  // Adds no index that is in old_indexes.
  Result<void> update_partition(std::span<const IndexSchema> old_indexes) {
    const TableSchema& old_partition = get_partition();
    TRY(update_columns_and_triggers());
    for (const CheckConstraint& check : table_.checks) {
      TRY(inherit_check(check));
    }
    for (const ForeignKey& key : table_.foreign_keys) {
      TRY(inherit_foreign_key(key));
    }
    TRY(drop_obsolete_parts(old_partition.foreign_keys, &TableSchema::foreign_keys));
    TRY(drop_obsolete_parts(old_partition.checks, &TableSchema::checks));
    TRY(drop_obsolete_parts(old_partition.indexes, &TableSchema::indexes));
    for (const IndexSchema& index : table_.indexes) {
      if (index.kind == IndexKind::kRowId ||
          std::ranges::count(old_indexes, index.id, &IndexSchema::id) > 0) {
        continue;
      }
      TRY(inherit_index(index));
    }
    for (const ObjectId id : list_partition_ids(old_partition)) {
      TRY(PartitionUpdater(editor_, id, existing_rows_).update_partition(old_partition.indexes));
    }
    return {};
  }

 private:
  [[nodiscard]] const TableSchema& get_partition() const { return editor_.get_table(id_); }

  Result<void> put_if_changed(TableSchema partition) {
    if (encode(partition) == encode(get_partition())) return {};
    return editor_.put_object(std::move(partition));
  }

  Result<void> update_columns_and_triggers() {
    TableSchema partition = get_partition();
    for (std::size_t index = 0; index < table_.columns.size(); ++index) {
      const ColumnSchema& source = table_.columns[index];
      ColumnSchema& column = partition.columns[index];
      if (source.identity == IdentityKind::kNone) continue;
      column.identity = source.identity;
      column.default_sql = source.default_sql;
    }
    std::erase_if(partition.triggers, [&](const TriggerSchema& trigger) {
      const auto source =
          std::ranges::find(table_.triggers, trigger.inherited_id, &TriggerSchema::id);
      return trigger.inherited_id != 0 &&
             (source == table_.triggers.end() || !source->is_for_each_row);
    });
    for (const TriggerSchema& trigger : table_.triggers) {
      if (trigger.is_for_each_row) inherit_trigger(trigger, partition);
    }
    std::ranges::sort(partition.triggers, {}, &TriggerSchema::name);
    const auto duplicate = std::ranges::adjacent_find(partition.triggers, {}, &TriggerSchema::name);
    if (duplicate == partition.triggers.end()) return put_if_changed(std::move(partition));
    return make_error(ErrorCode::kDuplicateObject,
                      R"(trigger "{}" for relation "{}" already exists)", duplicate->name,
                      partition.name);
  }

  void inherit_trigger(TriggerSchema trigger, TableSchema& partition) {
    for (std::uint16_t& column_id : trigger.column_ids) {
      const auto column = std::ranges::find(table_.columns, column_id, &ColumnSchema::id);
      column_id = partition.columns[column - table_.columns.begin()].id;
    }
    trigger.inherited_id = trigger.id;
    if (TriggerSchema* copy = find_inheriting_part(partition.triggers, trigger.id)) {
      trigger.id = copy->id;
      trigger.is_enabled = copy->is_enabled;
      trigger.comment = copy->comment;
      *copy = std::move(trigger);
      return;
    }
    trigger.id = editor_.allocate_id();
    trigger.comment.clear();
    partition.triggers.push_back(std::move(trigger));
  }

  Result<void> inherit_check(const CheckConstraint& source) {
    TableSchema partition = get_partition();
    CheckConstraint* check = find_inheriting_part(partition.checks, source.id);
    if (check == nullptr) {
      const auto own = std::ranges::find(partition.checks, source.name, &CheckConstraint::name);
      if (own != partition.checks.end() && own->sql == source.sql) check = &*own;
    }
    if (check == nullptr || check->name != source.name)
      TRY(check_constraint_name(partition, source.name));
    if (check == nullptr) {
      check = &partition.checks.emplace_back(
          CheckConstraint{.id = editor_.allocate_id(),
                          .sql = source.sql,
                          .is_validated = existing_rows_ == ExistingRows::kNone});
    }
    check->name = source.name;
    check->inherited_id = source.id;
    const ObjectId id = check->id;
    std::ranges::sort(partition.checks, {}, &CheckConstraint::name);
    TRY(put_if_changed(std::move(partition)));
    return source.is_validated ? validate_constraint(editor_, {id_, id}, existing_rows_)
                               : Result<void>();
  }

  Result<void> inherit_foreign_key(const ForeignKey& source) {
    TableSchema partition = get_partition();
    ForeignKey* key = find_inheriting_part(partition.foreign_keys, source.id);
    for (ForeignKey& own : partition.foreign_keys) {
      // A change of a column's type gives the inherited key a new id.
      const bool is_free = own.inherited_id == 0 || is_obsolete(own, table_.foreign_keys);
      if (key == nullptr && is_free && is_equivalent_key(own, source)) key = &own;
    }
    if (key == nullptr) key = TRY(copy_foreign_key(source, partition));
    key->inherited_id = source.id;
    const ObjectId id = key->id;
    TRY(put_if_changed(std::move(partition)));
    return source.is_validated ? validate_constraint(editor_, {id_, id}, existing_rows_)
                               : Result<void>();
  }

  Result<ForeignKey*> copy_foreign_key(const ForeignKey& source, TableSchema& partition) {
    ForeignKey key = source;
    key.id = editor_.allocate_id();
    if (find_constraint(partition, key.name))
      key.name = editor_.generate_constraint_name(partition, "", "fkey");
    key.is_validated = existing_rows_ == ExistingRows::kNone;
    // The search for children in a partitioned table conflicts with the creation of a partition.
    key.is_propagated = source.is_propagated && existing_rows_ == ExistingRows::kNone;
    if (!key.is_propagated)
      propagate_foreign_key(editor_, {id_, key.id}, editor_.get_table(key.parent_table_id));
    if (const ObjectOption* order = editor_.get_catalog().find_option(
            {table_.id}, get_column_order_option_name(source.id))) {
      TRY(editor_.set_option({id_}, get_column_order_option_name(key.id), order->value));
    }
    return &partition.foreign_keys.emplace_back(std::move(key));
  }

  Result<void> inherit_index(const IndexSchema& source) {
    if (find_inheriting_index(get_partition(), source.id) != nullptr) return {};
    const auto is_adoptable = [&](const IndexSchema& index) {
      return index.inherited_id == 0 && can_inherit_index(index, source) &&
             is_index_valid(editor_.get_catalog(), {&get_partition(), &index});
    };
    auto position = std::ranges::find_if(get_partition().indexes, is_adoptable) -
                    get_partition().indexes.begin();
    if (position == std::ssize(get_partition().indexes)) {
      const StoredSqlScope stored_sql(editor_.get_context());
      TRY(add_constraint(editor_, id_, TRY(make_index_definition(table_, source)), existing_rows_));
      if (source.is_clustered()) position = 0;
    }
    TableSchema partition = get_partition();
    partition.indexes[position].inherited_id = source.id;
    return editor_.put_object(std::move(partition));
  }

  // The drop of a part can remove others, so each is looked up again.
  template <typename Part>
  Result<void> drop_obsolete_parts(const std::vector<Part>& old_parts,
                                   std::vector<Part> TableSchema::* member) {
    for (const Part& old_part : old_parts) {
      const std::vector<Part>& parts = get_partition().*member;
      const auto part = std::ranges::find(parts, old_part.id, &Part::id);
      if (part != parts.end() && is_obsolete(*part, table_.*member))
        TRY(drop_constraint(editor_, {id_, part->id}, /*cascades=*/false));
    }
    return {};
  }

  CatalogEditor& editor_;
  ObjectId id_;
  const TableSchema& table_;
  ExistingRows existing_rows_;
};

}  // namespace

Result<void> inherit_definitions(CatalogEditor& editor, ObjectId partition_id,
                                 ExistingRows existing_rows) {
  return PartitionUpdater(editor, partition_id, existing_rows).update_partition({});
}

Result<void> update_partitions(CatalogEditor& editor, const TableSchema& old_table,
                               bool adds_indexes) {
  const TableSchema& table = editor.get_table(old_table.id);
  for (const ObjectId id : list_partition_ids(table)) {
    TRY(PartitionUpdater(editor, id, ExistingRows::kUnlocked)
            .update_partition(adds_indexes ? old_table.indexes : table.indexes));
  }
  return {};
}

Result<void> update_all_partitions(CatalogEditor& editor, const Catalog& old_catalog) {
  for (const ObjectId id : std::set(editor.get_context().used_trees.get_altered_table_ids())) {
    const auto* old_table = old_catalog.find_object<TableSchema>(id);
    const auto* table = editor.get_catalog().find_object<TableSchema>(id);
    if (old_table == nullptr || table == nullptr || table == old_table || !table->partitioning ||
        differ_only_in_partitions(*old_table, *table)) {
      continue;
    }
    TRY(update_partitions(editor, *old_table, /*adds_indexes=*/false));
  }
  return {};
}

Result<void> end_inheritance(CatalogEditor& editor, ObjectId table_id) {
  for (const TableSchema* member :
       list_table_hierarchy(editor.get_catalog(), editor.get_table(table_id))) {
    TableSchema table = *member;
    for (ColumnSchema& column : table.columns) {
      if (std::exchange(column.identity, IdentityKind::kNone) != IdentityKind::kNone)
        column.default_sql.clear();
    }
    if (table.id == table_id) {
      const auto clear_source = [](auto& part) { part.inherited_id = 0; };
      std::ranges::for_each(table.indexes, clear_source);
      std::ranges::for_each(table.checks, clear_source);
      std::ranges::for_each(table.foreign_keys, clear_source);
      std::erase_if(table.triggers,
                    [](const TriggerSchema& trigger) { return trigger.inherited_id != 0; });
      table.partitioned_table_id = 0;
      table.partition_bound.clear();
    }
    TRY(editor.put_object(std::move(table)));
  }
  return {};
}

bool can_inherit_index(const IndexSchema& index, const IndexSchema& inherited) {
  // The name of an expression does not follow a renamed column.
  const auto encode_keys = [](const IndexSchema& source) {
    std::vector<IndexColumn> columns = source.columns;
    for (IndexColumn& column : columns) {
      if (column.expression) column.expression->result.name.clear();
    }
    return encode(columns);
  };
  // A scan of the partitioned table relies on the order of its primary key in every partition.
  const bool has_kind = inherited.is_clustered()
                            ? index.kind == inherited.kind
                            : index.is_unique() == inherited.is_unique() &&
                                  !index.columns.empty() &&
                                  (index.is_constraint() || !inherited.is_constraint());
  return has_kind && index.predicate_sql == inherited.predicate_sql &&
         index.are_nulls_equal == inherited.are_nulls_equal &&
         index.included_columns == inherited.included_columns &&
         encode_keys(index) == encode_keys(inherited);
}

Result<void> check_not_inherited(const TableSchema& table, ObjectId part_id,
                                 std::string_view action) {
  std::string_view name;
  const auto match_part = [&](const auto& part) {
    if (part.id == part_id && part.inherited_id != 0) name = part.name;
  };
  std::ranges::for_each(table.indexes, match_part);
  std::ranges::for_each(table.checks, match_part);
  std::ranges::for_each(table.foreign_keys, match_part);
  if (name.empty()) return {};
  return make_error(ErrorCode::kInvalidTableDefinition,
                    R"(cannot {} inherited constraint "{}" of relation "{}")", action, name,
                    table.name);
}

}  // namespace quorate
