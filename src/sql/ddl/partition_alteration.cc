#include "sql/ddl/partition_alteration.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "sql/catalog/object_names.h"
#include "sql/catalog/partitions.h"
#include "sql/ddl/partition_inheritance.h"
#include "sql/ddl/partition_keys.h"
#include "sql/ddl/relation_references.h"
#include "sql/parser/parser.h"
#include "types/functions/string_formatting.h"

namespace quorate {
namespace {

// Applies one action to a hierarchy. Constraints, indexes and triggers follow in update_partitions.
class HierarchyAlteration {
 public:
  HierarchyAlteration(CatalogEditor& editor, const TableSchema& table,
                      const ast::TableAction& action, bool is_only, ActionApplier apply_action)
      : editor_(editor),
        table_(table),
        members_(list_table_hierarchy(editor.get_catalog(), table)),
        action_(action),
        is_only_(is_only && members_.size() > 1),
        apply_action_(apply_action) {}

  Result<void> operator()(const ast::AddColumn& action) {
    TRY(check_whole_hierarchy(ErrorCode::kWrongObjectType, "add a column to"));
    TRY(apply_to_table());
    const TableSchema& table = editor_.get_table(table_.id);
    if (table.columns.size() == table_.columns.size()) return {};
    ast::ColumnDefinition column = action.elements.columns.front();
    if (std::exchange(column.sequence, std::nullopt)) {
      const Catalog& catalog = editor_.get_catalog();
      const SequenceSchema* sequence = TRY(find_default_sequence(catalog, table.columns.back()));
      column.identity = IdentityKind::kNone;
      column.default_value = TRY(parse_expression(fmt::format(
          "nextval({}::regclass)", quote_literal(format_qualified_name(catalog, sequence)))));
    }
    return apply_to_partitions(ast::AddColumn{.elements = {.columns = {std::move(column)}}});
  }

  // The defaults of the partitions can name a sequence that is dropped with the column of table_.
  Result<void> operator()(const ast::DropColumn& action) {
    if (!table_.find_column(action.name)) return apply_to_table();
    TRY(check_whole_hierarchy(ErrorCode::kInvalidTableDefinition, "drop a column of"));
    for (const TableSchema* member : std::views::reverse(members_)) {
      TRY(apply_action_(member->id, action_));
    }
    return {};
  }

  Result<void> operator()(const ast::SetColumnType& action) {
    const std::uint16_t column_index = TRY(resolve_column(table_, action.column));
    TRY(check_whole_hierarchy(ErrorCode::kInvalidTableDefinition, "change a column type of"));
    for (const TableSchema* member : members_) {
      TRY(check_not_partition_key(*member, column_index, "alter"));
    }
    return apply_to_all();
  }

  Result<void> operator()(const ast::RenameColumn& /*action*/) {
    TRY(check_whole_hierarchy(ErrorCode::kInvalidTableDefinition, "rename a column of"));
    return apply_to_all();
  }

  Result<void> operator()(const ast::SetColumnDefault& /*action*/) { return apply_to_all(); }

  Result<void> operator()(const ast::SetColumnNotNull& action) {
    const std::uint16_t column_index = TRY(resolve_column(table_, action.column));
    if (action.is_not_null) {
      TRY(check_not_null_in_partitions(column_index));
    } else if (table_.partitioned_table_id != 0 &&
               editor_.get_table(table_.partitioned_table_id).columns[column_index].is_not_null) {
      return make_error(ErrorCode::kInvalidTableDefinition,
                        R"(column "{}" is NOT NULL in the partitioned table)", action.column);
    }
    return apply_to_all();
  }

  // pg_dump writes ONLY here.
  Result<void> operator()(const ast::SetColumnIdentity& /*action*/) {
    TRY(check_not_partition(ErrorCode::kInvalidTableDefinition, "change an identity column of"));
    return apply_to_table();
  }

  Result<void> operator()(const ast::DropColumnIdentity& action) {
    TRY(check_whole_hierarchy(ErrorCode::kInvalidTableDefinition, "change an identity column of"));
    const std::uint16_t column_index = TRY(resolve_column(table_, action.column));
    for (const TableSchema* member : std::span(members_).subspan(1)) {
      if (member->columns[column_index].identity == IdentityKind::kNone) continue;
      TableSchema partition = *member;
      partition.columns[column_index].identity = IdentityKind::kNone;
      partition.columns[column_index].default_sql.clear();
      TRY(editor_.put_object(std::move(partition)));
    }
    return apply_to_table();
  }

  Result<void> operator()(const ast::ConstraintDefinition& definition) {
    const auto* index = std::get_if<ast::IndexDefinition>(&definition);
    if (index == nullptr) {
      TRY(check_not_only(std::holds_alternative<ast::CheckDefinition>(definition)
                             ? ErrorCode::kInvalidTableDefinition
                             : ErrorCode::kWrongObjectType,
                         "add this constraint to"));
    } else if (index->kind == IndexKind::kPrimaryKey) {
      for (const ast::KeyColumn& column : index->columns) {
        TRY(check_not_null_in_partitions(TRY(resolve_column(table_, column.name))));
      }
    }
    return apply_to_table();
  }

  Result<void> operator()(const ast::AddIndexConstraint& /*action*/) {
    if (!table_.partitioning) return apply_to_table();
    return make_error(ErrorCode::kFeatureNotSupported,
                      "ADD CONSTRAINT USING INDEX is not supported on a partitioned table");
  }

  Result<void> operator()(const ast::DropConstraint& action) {
    const ObjectId id = find_constraint(table_, action.name).value_or(0);
    TRY(check_not_inherited(table_, id, "drop"));
    if (is_only_ && std::ranges::count(table_.checks, id, &CheckConstraint::id) > 0) {
      return make_error(
          ErrorCode::kFeatureNotSupported,
          "dropping a check constraint from ONLY a partitioned table is not supported");
    }
    return apply_to_table();
  }

  // Also completes the inheriting foreign keys that are validated, but not yet propagated.
  Result<void> operator()(const ast::ValidateConstraint& action) {
    TRY(apply_to_table());
    std::set key_ids{find_constraint(table_, action.name)};
    for (const TableSchema* member : std::span(members_).subspan(1)) {
      for (const ForeignKey& key : member->foreign_keys) {
        if (!key_ids.contains(key.inherited_id)) continue;
        key_ids.insert(key.id);
        if (!key.is_propagated) TRY(apply_action_(member->id, ast::ValidateConstraint{key.name}));
      }
    }
    return {};
  }

  Result<void> operator()(const ast::RenameConstraint& action) {
    const auto check = std::ranges::find(table_.checks, action.old_name, &CheckConstraint::name);
    if (check != table_.checks.end()) TRY(check_not_inherited(table_, check->id, "rename"));
    return apply_to_table();
  }

  Result<void> operator()(const ast::EnableTriggers& action) {
    TRY(apply_to_table());
    if (is_only_) return {};
    std::set<ObjectId> changed_ids;
    for (const TriggerSchema& trigger : table_.triggers) {
      if (action.name.empty() || trigger.name == action.name) changed_ids.insert(trigger.id);
    }
    for (const TableSchema* member : std::span(members_).subspan(1)) {
      TableSchema partition = *member;
      for (TriggerSchema& trigger : partition.triggers) {
        if (!changed_ids.contains(trigger.inherited_id)) continue;
        trigger.is_enabled = action.is_enabled;
        changed_ids.insert(trigger.id);
      }
      TRY(editor_.put_object(std::move(partition)));
    }
    return {};
  }

  template <typename OtherAction>
  Result<void> operator()(const OtherAction& /*action*/) {
    return apply_to_table();
  }

 private:
  Result<void> apply_to_table() { return apply_action_(table_.id, action_); }

  Result<void> apply_to_partitions(const ast::TableAction& action) {
    for (const TableSchema* member : std::span(members_).subspan(1)) {
      TRY(apply_action_(member->id, action));
    }
    return {};
  }

  Result<void> apply_to_all() {
    TRY(apply_to_table());
    return is_only_ ? Result<void>() : apply_to_partitions(action_);
  }

  // Here and below, change is the verb of the error.
  [[nodiscard]] Result<void> check_not_partition(ErrorCode code, std::string_view change) const {
    if (table_.partitioned_table_id == 0) return {};
    return make_error(code, R"(cannot {} partition "{}"; alter its partitioned table)", change,
                      table_.name);
  }

  [[nodiscard]] Result<void> check_not_only(ErrorCode code, std::string_view change) const {
    if (!is_only_) return {};
    return make_error(code, R"(cannot {} ONLY table "{}", which has partitions)", change,
                      table_.name);
  }

  [[nodiscard]] Result<void> check_whole_hierarchy(ErrorCode code, std::string_view change) const {
    TRY(check_not_partition(code, change));
    return check_not_only(ErrorCode::kInvalidTableDefinition, change);
  }

  [[nodiscard]] Result<void> check_not_null_in_partitions(std::uint16_t column_index) const {
    const bool is_set = std::ranges::all_of(
        std::span(members_).subspan(1),
        [&](const TableSchema* member) { return member->columns[column_index].is_not_null; });
    return is_set ? Result<void>()
                  : check_not_only(ErrorCode::kInvalidTableDefinition, "make a column NOT NULL in");
  }

  CatalogEditor& editor_;
  const TableSchema& table_;
  // table_, then the partitions below it, as they were before the action.
  std::vector<const TableSchema*> members_;
  const ast::TableAction& action_;
  bool is_only_;
  ActionApplier apply_action_;
};

}  // namespace

Result<void> alter_hierarchy(CatalogEditor& editor, const TableSchema& table,
                             const ast::TableAction& action, bool is_only,
                             ActionApplier apply_action) {
  TRY(std::visit(HierarchyAlteration(editor, table, action, is_only, apply_action), action));
  return update_partitions(editor, table, /*adds_indexes=*/!is_only);
}

}  // namespace quorate
