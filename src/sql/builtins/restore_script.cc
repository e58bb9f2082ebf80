#include "sql/builtins/restore_script.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "sql/binder/view_upgrade.h"
#include "sql/builtins/publication_script.h"
#include "sql/builtins/restore_order.h"
#include "sql/catalog/column_collation.h"
#include "sql/catalog/database_locale.h"
#include "sql/catalog/object_names.h"
#include "sql/catalog/partition_bounds.h"
#include "sql/catalog/partitions.h"
#include "sql/context/session_context.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/relation_references.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/views.h"
#include "sql/parser/format.h"
#include "sql/plan/privileges.h"
#include "sql/system/definitions.h"
#include "sql/system/partition_tables.h"
#include "sql/system/routine_definitions.h"
#include "sql/system/table_builder.h"
#include "types/enum_type.h"
#include "types/storage_encoding.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

using Rows = std::vector<std::vector<Value>>;

std::string format_sequence_options(const Catalog& catalog, const SequenceSchema& sequence) {
  const std::optional<std::int64_t> cache_size = catalog.find_cache_size(sequence);
  return fmt::format("AS {} INCREMENT {} MINVALUE {} MAXVALUE {} START {} {}CYCLE{}",
                     format_type(sequence.type), sequence.increment, sequence.minimum,
                     sequence.maximum, sequence.start, sequence.is_cyclic ? "" : "NO ",
                     cache_size ? fmt::format(" CACHE {}", *cache_size) : "");
}

std::string format_role(const RoleSchema& role) {
  return fmt::format("CREATE ROLE {} {}LOGIN {}SUPERUSER{} PASSWORD {}",
                     quote_identifier(role.name), role.can_log_in ? "" : "NO",
                     role.is_superuser ? "" : "NO", role.can_replicate ? " REPLICATION" : "",
                     role.verifier ? quote_literal(format_scram_verifier(*role.verifier)) : "NULL");
}

bool stores_relation_names(const TableSchema& table) {
  return std::ranges::any_of(table.columns, [](const ColumnSchema& column) {
    return is_relation_name_type(column.type.id);
  });
}

class ScriptBuilder {
 public:
  explicit ScriptBuilder(SessionContext& context)
      : context_(context), catalog_(*context.catalog), tables_(list_schemas<TableSchema>(context)) {
    for (const ConstraintEntry& constraint : list_constraints(context)) {
      constraints_.emplace(constraint.id, constraint);
    }
  }

  // Rows are loaded before anything that would index or check them one by one, and roles come last
  // so that no application can log in to an incomplete database.
  Result<Rows> build_script() && {
    stage_ = "locale";
    add_locale();
    stage_ = "tables";
    add_namespaces();
    add_extensions();
    TRY(add_types());
    TRY(add_tables_and_sequences());
    TRY(attach_partitions());
    add_invalid_primary_keys();
    stage_ = "rows";
    add_rows(/*with_relation_names=*/false);
    stage_ = "indexes";
    TRY(add_indexes());
    stage_ = "views";
    TRY(add_views());
    TRY(add_routines());
    stage_ = "rows";
    add_rows(/*with_relation_names=*/true);
    stage_ = "constraints";
    attach_indexes();
    add_steps(late_domain_steps_);
    add_defaults();
    add_unvalidated_constraints();
    add_triggers();
    stage_ = "validation";
    add_validations(/*of_partitioned_tables=*/false);
    add_steps(domain_validations_);
    stage_ = "partitions";
    add_validations(/*of_partitioned_tables=*/true);
    stage_ = "comments";
    add_comments();
    stage_ = "publications";
    add_steps(format_publications(catalog_));
    stage_ = "settings";
    add_settings(0, "ALL");
    // The target has no other role yet than its own superuser.
    add_settings(kSuperuserId, "CURRENT_USER");
    stage_ = "roles";
    add_roles();
    return std::move(rows_);
  }

 private:
  void add_step(const std::optional<std::string>& statement, const TableSchema* table = nullptr) {
    rows_.push_back({make_value(stage_),
                     make_value(table == nullptr ? "" : format_object_name(table->id)),
                     make_value(statement)});
  }

  // The qualifier also keeps a system table of a later version from hiding a relation.
  [[nodiscard]] std::string format_object_name(ObjectId id) const {
    return format_qualified_name(catalog_.get_namespace_of(id), get_object_name(id));
  }

  [[nodiscard]] std::string format_constraint(const ConstraintEntry& constraint) const {
    const ForeignKey* const key = constraint.foreign_key;
    return fmt::format(
        "CONSTRAINT {} {}", quote_identifier(constraint.name),
        format_constraint_definition(
            constraint, key == nullptr ? "" : format_object_name(key->parent_table_id)));
  }

  [[nodiscard]] std::string format_grant_target(ObjectId id) const {
    if (const auto* schema = catalog_.find_object<NamespaceSchema>(id))
      return "SCHEMA " + quote_identifier(schema->name);
    if (const auto* routine = catalog_.find_object<RoutineSchema>(id))
      return routines_.format_signature(*routine);
    return (catalog_.find_object<SequenceSchema>(id) != nullptr ? "SEQUENCE " : "TABLE ") +
           format_object_name(id);
  }

  [[nodiscard]] std::string format_alteration(const TableSchema& table,
                                              std::string_view action) const {
    return fmt::format("ALTER TABLE {} {}", format_object_name(table.id), action);
  }

  // Leaves the partitions of table unchanged.
  [[nodiscard]] std::string format_own_alteration(const TableSchema& table,
                                                  std::string_view action) const {
    return fmt::format("ALTER TABLE {}{} {}", table.partitioning ? "ONLY " : "",
                       format_object_name(table.id), action);
  }

  // Each table precedes its partitions.
  [[nodiscard]] std::vector<const TableSchema*> list_tables_top_down() const {
    std::vector<const TableSchema*> tables;
    for (const TableSchema* table : tables_) {
      if (table->partitioned_table_id == 0)
        std::ranges::copy(list_table_hierarchy(catalog_, *table), std::back_inserter(tables));
    }
    return tables;
  }

  // An empty table needs no validation. A default partition comes last, so it needs none either.
  Result<void> attach_partitions() {
    const EvaluationContext formats = make_portable_formats(context_.evaluation);
    for (const TableSchema* table : list_tables_top_down()) {
      if (table->partitioned_table_id == 0) continue;
      add_step(
          format_alteration(*catalog_.find_object<TableSchema>(table->partitioned_table_id),
                            fmt::format("ATTACH PARTITION {} {}", format_object_name(table->id),
                                        TRY(format_partition_bound(catalog_, *table, formats)))));
    }
    return {};
  }

  void add_invalid_primary_keys() {
    for (const TableSchema* table : tables_) {
      const IndexSchema& index = table->get_clustered_index();
      if (index.is_constraint() && !order_.has_valid_primary_key(*table))
        add_step(format_index({table, &index}));
    }
  }

  void attach_indexes() {
    for (const IndexReference reference : list_indexes(context_)) {
      const ObjectId inherited_id = reference.index->inherited_id;
      if (inherited_id == 0 || !reference.index->is_readable) continue;
      const TableSchema* table = catalog_.find_owning_table(inherited_id);
      add_step(fmt::format("ALTER INDEX {} ATTACH PARTITION {}",
                           format_qualified_name(catalog_.get_namespace_of(table->id),
                                                 table->find_index(inherited_id)->name),
                           format_qualified_name(catalog_.get_namespace_of(reference.table->id),
                                                 reference.index->name)));
    }
  }

  [[nodiscard]] std::string_view get_object_name(ObjectId id) const {
    return quorate::get_object_name(*catalog_.find_any_object(id));
  }

  // The script of a new database is empty.
  void add_locale() {
    const CharacterType type = get_character_type(catalog_);
    if (type == CharacterType::kUnicode && catalog_.list_all_objects().size() == 1) return;
    add_step(
        fmt::format("ALTER DATABASE current_database SET lc_ctype = '{}'", get_locale_name(type)));
  }

  void add_settings(ObjectId role_id, std::string_view role) {
    using Scope = OptionOwner::Scope;
    for (const Scope scope : {Scope::kSettings, Scope::kDatabaseSettings}) {
      for (const ObjectOption* option : catalog_.list_options({role_id, scope})) {
        add_step(fmt::format("ALTER ROLE {}{} {}", role,
                             scope == Scope::kSettings ? "" : " IN DATABASE current_database",
                             format_set_clause(option->name, option->value)));
      }
    }
  }

  void add_namespaces() {
    if (!catalog_.find_namespace(kPublicNamespace)) add_step("DROP SCHEMA public");
    for (const auto [id, name] : list_namespaces(context_)) {
      if (id >= kFirstUserObjectId) add_step("CREATE SCHEMA " + quote_identifier(name));
      if (const ObjectOption* comment = catalog_.find_option({id}, kCommentOptionName)) {
        add_comment("SCHEMA", quote_identifier(name), comment->value);
      }
    }
  }

  void add_extensions() {
    for (const ExtensionSchema* extension : list_schemas<ExtensionSchema>(context_)) {
      add_step(fmt::format("CREATE EXTENSION {} SCHEMA {}", quote_identifier(extension->name),
                           quote_identifier(catalog_.get_namespace_of(extension->id))));
    }
  }

  void add_steps(std::span<const std::string> statements) {
    for (const std::string& statement : statements) {
      add_step(statement);
    }
  }

  [[nodiscard]] std::string format_type_creation(const TypeSchema& type) const {
    const std::string name = format_object_name(type.id);
    if (type.get_kind() == UserTypeKind::kDomain) {
      return fmt::format("CREATE DOMAIN {} AS {}{}", name,
                         format_type(catalog_, type.base_type, /*is_qualified=*/true),
                         type.is_not_null ? " NOT NULL" : "");
    }
    std::vector<std::string> elements;
    elements.reserve(type.values.size() + type.columns.size());
    for (const std::string& value : type.values) {
      elements.push_back(quote_literal(get_enum_label(value)));
    }
    for (const ColumnSchema& column : type.columns) {
      elements.push_back(format_column({.id = type.id}, column));
    }
    return fmt::format("CREATE TYPE {} AS {}({})", name, is_enum_type(type.type) ? "ENUM " : "",
                       fmt::join(elements, ", "));
  }

  // A type is newer than its base type and its fields, but a constraint can name any type.
  Result<void> add_types() {
    for (const TypeSchema* type : list_schemas<TypeSchema>(context_)) {
      add_step(format_type_creation(*type));
      add_comment("TYPE", format_object_name(type->id), type->comment);
    }
    for (const TypeSchema* type : list_schemas<TypeSchema>(context_)) {
      TRY(add_domain_constraints(*type));
    }
    return {};
  }

  // A validation locks whole tables, so a constraint precedes the rows if they must satisfy it.
  Result<void> add_domain_constraints(const TypeSchema& domain) {
    const std::string command = "ALTER DOMAIN " + format_object_name(domain.id);
    if (!domain.default_sql.empty())
      late_domain_steps_.push_back(command + " SET DEFAULT " + domain.default_sql);
    const auto is_relation = [&](ObjectId id) {
      return find_relation_entry(catalog_, id).has_value();
    };
    for (const CheckConstraint& check : domain.checks) {
      const std::string name = quote_identifier(check.name);
      const std::string addition =
          fmt::format("{} ADD CONSTRAINT {} CHECK ({})", command, name, check.sql);
      if (check.is_validated &&
          TRY(is_check_immutable(context_, domain.make_value_table(), check.sql)) &&
          std::ranges::none_of(TRY(list_named_objects(catalog_, check.sql)), is_relation)) {
        add_step(addition);
        continue;
      }
      late_domain_steps_.push_back(addition + " NOT VALID");
      if (check.is_validated)
        domain_validations_.push_back(fmt::format("{} VALIDATE CONSTRAINT {}", command, name));
    }
    return {};
  }

  Result<void> add_tables_and_sequences() {
    for (const TableSchema* table : tables_) {
      for (const ColumnSchema& column : table->columns) {
        TRY(format_identity(*table, column));
      }
    }
    for (const SequenceSchema* sequence : list_schemas<SequenceSchema>(context_)) {
      if (identity_sequence_ids_.contains(sequence->id)) continue;
      add_step(fmt::format("CREATE SEQUENCE {} {}", format_object_name(sequence->id),
                           format_sequence_options(catalog_, *sequence)));
    }
    TRY(add_early_definitions());
    for (const SequenceSchema* sequence : list_schemas<SequenceSchema>(context_)) {
      const std::string name = format_object_name(sequence->id);
      const SequencePosition position = TRY(context_.sequences.read_position(*sequence));
      add_step(fmt::format("SELECT setval({}, {}, {})", quote_literal(name), position.last_value,
                           position.is_called));
    }
    for (const auto [sequence, column] : list_owned_sequences(context_)) {
      if (identity_sequence_ids_.contains(sequence->id)) continue;
      add_step(fmt::format("ALTER SEQUENCE {} OWNED BY {}.{}", format_object_name(sequence->id),
                           format_object_name(sequence->owner_table_id),
                           quote_identifier(column->name)));
    }
    return {};
  }

  // Adds the tables, and the relations that indexes name.
  Result<void> add_early_definitions() {
    for (const TableSchema* table : tables_) {
      TRY(add_definitions({table->id, table->columns.size()}));
      if (order_.has_valid_primary_key(*table) && !order_.has_initial_primary_key(*table)) {
        TRY(add_definitions({table->get_clustered_index().id}));
      }
    }
    for (const auto [table, index] : list_indexes(context_)) {
      if (index->is_clustered() || !index->is_readable) continue;
      for (const Definition prerequisite : order_.list_prerequisites({index->id})) {
        TRY(add_definitions(prerequisite));
      }
    }
    return {};
  }

  // The steps of different values of step_table run concurrently.
  Result<void> add_definitions(Definition target, const TableSchema* step_table = nullptr) {
    for (const auto [id, column_count] : order_.take_definitions(target)) {
      if (const auto* table = catalog_.find_object<TableSchema>(id)) {
        TRY(column_count == order_.get_initial_column_count(*table)
                ? add_table(*table)
                : add_column(*table, table->columns[column_count - 1]));
      } else if (const auto* view = catalog_.find_object<ViewSchema>(id)) {
        add_step(format_view(*view));
      } else if (const auto* routine = catalog_.find_object<RoutineSchema>(id)) {
        // The body can name objects that do not exist yet.
        add_step("SET LOCAL check_function_bodies = off; " + routines_.format_routine(*routine));
      } else {
        add_step(format_index(order_.get_index(id)), step_table);
      }
    }
    return {};
  }

  [[nodiscard]] std::string format_column(const TableSchema& table,
                                          const ColumnSchema& column) const {
    std::string sql = fmt::format("{} {}", quote_identifier(column.name),
                                  format_type(catalog_, column.type, /*is_qualified=*/true));
    if (has_c_collation(catalog_, table.id, column)) sql += R"( COLLATE "C")";
    if (column.is_generated()) {
      sql += fmt::format(" GENERATED ALWAYS AS ({}) STORED", column.generation_sql);
    }
    return column.is_not_null ? sql + " NOT NULL" : sql;
  }

  Result<void> add_column(const TableSchema& table, const ColumnSchema& column) {
    const std::string addition =
        format_alteration(table, "ADD COLUMN " + format_column(table, column));
    const std::string identity = TRY(format_identity(table, column));
    // The relation of a regclass value may not exist yet.
    if (!column.initial_value || is_relation_name_type(column.type.id)) {
      add_step(addition + identity);
      return {};
    }
    std::string_view encoding = *column.initial_value;
    const Value value = TRY(read_stored(column.type, encoding));
    const std::string text =
        format_value(column.type.id, value, make_portable_formats(context_.evaluation));
    add_step(fmt::format("{} DEFAULT {}", addition, quote_literal(text)));
    const std::string change = format_alteration(table, "ALTER " + quote_identifier(column.name));
    add_step(change + " DROP DEFAULT");
    if (!identity.empty()) add_step(fmt::format("{} ADD{}", change, identity));
    return {};
  }

  Result<void> add_table(const TableSchema& table) {
    std::vector<std::string> elements;
    for (const ColumnSchema& column : table.columns) {
      const std::string identity = TRY(format_identity(table, column));
      elements.push_back(format_column(table, column) + identity);
    }
    elements.resize(order_.get_initial_column_count(table));
    if (order_.has_initial_primary_key(table)) {
      elements.push_back(format_constraint(constraints_.at(table.get_clustered_index().id)));
    }
    add_step(fmt::format("CREATE TABLE {} ({}){}", format_object_name(table.id),
                         fmt::join(elements, ", "),
                         table.partitioning ? " PARTITION BY " + format_partition_key(table) : ""));
    return {};
  }

  // Also adds the sequence to identity_sequence_ids_.
  Result<std::string> format_identity(const TableSchema& table, const ColumnSchema& column) {
    if (column.identity == IdentityKind::kNone || table.partitioned_table_id != 0)
      return std::string();
    const SequenceSchema* sequence = TRY(find_default_sequence(catalog_, column));
    if (sequence == nullptr) {
      return make_error(ErrorCode::kUndefinedObject, R"(identity column "{}" has no sequence)",
                        column.name);
    }
    identity_sequence_ids_.insert(sequence->id);
    return fmt::format(" GENERATED {} AS IDENTITY (SEQUENCE NAME {} {})",
                       column.identity == IdentityKind::kAlways ? "ALWAYS" : "BY DEFAULT",
                       quote_identifier(sequence->name),
                       format_sequence_options(catalog_, *sequence));
  }

  void add_rows(bool with_relation_names) {
    for (const TableSchema* table : tables_) {
      if (!table->partitioning && stores_relation_names(*table) == with_relation_names)
        add_step(std::nullopt, table);
    }
  }

  // An incomplete index is omitted: its rows may not even be unique.
  Result<void> add_indexes() {
    for (const auto [table, index] : list_indexes(context_)) {
      if (!index->is_clustered() && index->is_readable) TRY(add_definitions({index->id}, table));
    }
    return {};
  }

  [[nodiscard]] std::string format_index(IndexReference reference) const {
    const auto [table, index] = reference;
    return index->is_constraint()
               ? format_own_alteration(*table,
                                       "ADD " + format_constraint(constraints_.at(index->id)))
               : format_index_definition(reference, format_object_name(table->id));
  }

  Result<void> add_views() {
    for (const ViewSchema* view : list_schemas<ViewSchema>(context_)) {
      TRY(add_definitions({view->id}));
    }
    return {};
  }

  Result<void> add_routines() {
    for (const RoutineSchema* routine : list_schemas<RoutineSchema>(context_)) {
      TRY(add_definitions({routine->id}));
      const std::string name = routines_.format_signature(*routine);
      if (!routine->is_public) add_step(fmt::format("REVOKE EXECUTE ON {} FROM PUBLIC", name));
      if (!routine->comment.empty())
        add_step(fmt::format("COMMENT ON {} IS {}", name, quote_literal(routine->comment)));
    }
    return {};
  }

  // These follow the rows, which must not fire them.
  void add_triggers() {
    for (const TableSchema* table : list_tables_top_down()) {
      for (const TriggerSchema& trigger : table->triggers) {
        const std::string name = quote_identifier(trigger.name);
        if (trigger.inherited_id == 0) add_step(routines_.format_trigger(*table, trigger));
        if (!trigger.is_enabled) add_step(format_own_alteration(*table, "DISABLE TRIGGER " + name));
        add_comment("TRIGGER", fmt::format("{} ON {}", name, format_object_name(table->id)),
                    trigger.comment);
      }
    }
  }

  [[nodiscard]] std::string format_view(const ViewSchema& view) const {
    std::vector<std::string> names;
    for (const ColumnSchema& column : view.columns) {
      names.push_back(quote_identifier(column.name));
    }
    std::set<std::string> options;
    if (depends_on_syntax_version(context_, view))
      options.insert(fmt::format("syntax_version = {}", view.syntax_version));
    for (std::size_t index = 0; index < view.dependencies.size(); ++index) {
      const ObjectId id = view.dependencies[index];
      const std::span<const ColumnSchema> columns = get_stored_columns(catalog_, id);
      const auto first_hidden =
          std::ranges::lower_bound(columns, view.column_id_limits[index], {}, &ColumnSchema::id);
      if (first_hidden == columns.end()) continue;
      const std::string value =
          fmt::format("{}.{}", catalog_.get_namespace_of(id), first_hidden - columns.begin());
      options.insert(fmt::format("visible_columns.{} = {}", quote_identifier(get_object_name(id)),
                                 quote_literal(value)));
    }
    std::string sql = "CREATE VIEW " + format_object_name(view.id);
    if (!names.empty()) sql += fmt::format(" ({})", fmt::join(names, ", "));
    if (!options.empty()) sql += fmt::format(" WITH ({})", fmt::join(options, ", "));
    return fmt::format("{} AS {}", sql, upgrade_view_sql(context_, view));
  }

  void add_defaults() {
    for (const ColumnEntry& entry : list_columns(context_)) {
      if (!has_default(entry) || entry.column->is_generated()) continue;
      add_step(format_own_alteration(
          *entry.relation.table,
          fmt::format("ALTER {} SET DEFAULT {}", quote_identifier(entry.column->name),
                      entry.column->default_sql)));
    }
  }

  // Returns the id of the foreign key from which constraint inherits through all levels, or 0 for
  // a CHECK.
  [[nodiscard]] ObjectId get_root_key_id(const ConstraintEntry& constraint) const {
    const ForeignKey* key = constraint.foreign_key;
    while (key != nullptr && constraints_.contains(key->inherited_id)) {
      key = constraints_.at(key->inherited_id).foreign_key;
    }
    return key == nullptr ? 0 : key->id;
  }

  // A CHECK that depends on the time can fail its validation, and is then still enforced.
  // A partitioned table comes after its partitions, whose constraints it adopts. Foreign keys act
  // in their creation order, so they keep it.
  void add_unvalidated_constraints() {
    std::multimap<std::pair<ObjectId, std::size_t>, const ConstraintEntry*> constraints_by_pass;
    for (const auto& [id, constraint] : constraints_) {
      if (constraint.check == nullptr && constraint.foreign_key == nullptr) continue;
      const TableSchema& table = *constraint.table;
      const std::size_t depth = list_partition_ancestors(catalog_, table).size();
      constraints_by_pass.emplace(
          std::pair(get_root_key_id(constraint),
                    table.partitioning ? kMaxPartitionDepth + 1 - depth : 0),
          &constraint);
    }
    for (const auto& [pass, entry] : constraints_by_pass) {
      const ConstraintEntry& constraint = *entry;
      add_step(format_alteration(*constraint.table,
                                 fmt::format("ADD {} NOT VALID", format_constraint(constraint))));
    }
  }

  // The validation of a partitioned table skips the partitions that are already validated.
  void add_validations(bool of_partitioned_tables) {
    for (const auto& [id, constraint] : constraints_) {
      if (constraint.table->partitioning.has_value() != of_partitioned_tables) continue;
      if ((constraint.check != nullptr && constraint.check->is_validated) ||
          (constraint.foreign_key != nullptr && constraint.foreign_key->is_validated)) {
        add_step(format_alteration(*constraint.table,
                                   "VALIDATE CONSTRAINT " + quote_identifier(constraint.name)),
                 constraint.table);
      }
    }
  }

  void add_comment(std::string_view kind, std::string_view name, std::string_view comment) {
    if (comment.empty()) return;
    add_step(fmt::format("COMMENT ON {} {} IS {}", kind, name, quote_literal(comment)));
  }

  template <typename Schema>
  void add_relation_comments(std::string_view kind) {
    for (const Schema* schema : list_schemas<Schema>(context_)) {
      const std::string name = format_object_name(schema->id);
      add_comment(kind, name, schema->comment);
      for (const ColumnSchema& column : get_stored_columns(catalog_, schema->id)) {
        add_comment("COLUMN", fmt::format("{}.{}", name, quote_identifier(column.name)),
                    column.comment);
      }
    }
  }

  void add_comments() {
    add_relation_comments<TableSchema>("TABLE");
    add_relation_comments<ViewSchema>("VIEW");
    add_relation_comments<SequenceSchema>("SEQUENCE");
    for (const auto [table, index] : list_indexes(context_)) {
      if (index->is_readable) {
        add_comment("INDEX", format_qualified_name(catalog_, IndexReference{table, index}),
                    index->comment);
      }
    }
  }

  void add_roles() {
    for (const RoleSchema* role : list_schemas<RoleSchema>(context_)) {
      if (role->name != kPublicRoleName) add_step(format_role(*role));
      add_settings(role->id, quote_identifier(role->name));
      std::map<ObjectId, std::vector<std::string_view>> privileges_by_relation;
      for (const Grant grant : role->grants) {
        privileges_by_relation[grant.relation_id].push_back(get_privilege_name(grant.privilege));
      }
      for (const auto& [id, privileges] : privileges_by_relation) {
        // Every role can read the system tables, and a dropped relation leaves its grants behind.
        if (catalog_.find_any_object(id) == nullptr) continue;
        add_step(fmt::format("GRANT {} ON {} TO {}", fmt::join(privileges, ", "),
                             format_grant_target(id), quote_identifier(role->name)));
      }
    }
  }

  SessionContext& context_;
  const Catalog& catalog_;
  const std::vector<const TableSchema*> tables_;
  RestoreOrder order_{catalog_};
  const RoutineFormatter routines_{context_, /*is_qualified=*/true};
  std::map<ObjectId, ConstraintEntry> constraints_;
  std::set<ObjectId> identity_sequence_ids_;
  // The statements that add_domain_constraints leaves to later stages.
  std::vector<std::string> late_domain_steps_;
  std::vector<std::string> domain_validations_;
  std::string_view stage_;
  Rows rows_;
};

Result<Rows> generate_script(StatementContext& context) {
  // The script holds password verifiers.
  if (!is_superuser(*context.catalog, context.role_id)) {
    return make_error(ErrorCode::kInsufficientPrivilege,
                      "permission denied: quorate_restore_script requires a superuser");
  }
  const ContextScope scope(context, *context.transaction, context.catalog->get_shared_part());
  return ScriptBuilder(static_cast<SessionContext&>(context)).build_script();
}

}  // namespace

void add_restore_script_table(SystemObjects& objects) {
  constexpr ObjectId kTableId = 12301;
  objects.add_table({.id = kTableId,
                     .namespace_name = std::string(kSystemNamespace),
                     .name = "quorate_restore_script",
                     .columns = {{.name = "stage", .type = {TypeId::kText}},
                                 {.name = "table_name", .type = {TypeId::kText}, .id = 1},
                                 {.name = "statement", .type = {TypeId::kText}, .id = 2}},
                     .generate_rows = generate_script});
}

}  // namespace quorate
