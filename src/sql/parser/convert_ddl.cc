#include "sql/parser/convert_ddl.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>

#include "sql/catalog/namespace.h"
#include "sql/parser/convert_partition.h"
#include "sql/parser/keywords.h"

namespace quorate {
namespace {

struct ObjectKindName {
  ObjectType type;
  ast::ObjectKind kind;
  std::string_view keyword;
};

const ObjectKindName* find_object_kind(ObjectType type) {
  static constexpr std::array<ObjectKindName, 4> kKinds = {{
      {OBJECT_TABLE, ast::ObjectKind::kTable, "TABLE"},
      {OBJECT_INDEX, ast::ObjectKind::kIndex, "INDEX"},
      {OBJECT_VIEW, ast::ObjectKind::kView, "VIEW"},
      {OBJECT_SEQUENCE, ast::ObjectKind::kSequence, "SEQUENCE"},
  }};
  const auto* kind = std::ranges::find(kKinds, type, &ObjectKindName::type);
  return kind == kKinds.end() ? nullptr : kind;
}

Result<void> check_storage_parameter(const DefElem& option) {
  const std::string_view name = option.defname;
  if (name == "fillfactor" || name.starts_with("autovacuum_")) return {};
  return make_unsupported_error(fmt::format(R"(storage parameter "{}")", name), option.location);
}

// In a WITH list, a word that is not reserved, such as off, is parsed as a type name.
Result<bool> convert_boolean_parameter(DefElem option) {
  if (option.arg != nullptr && get_tag(option.arg) == T_TypeName) {
    option.arg = static_cast<Node*>(cast_node<TypeName>(option.arg).names->elements[0].ptr_value);
  }
  return convert_boolean_option(option);
}

Result<ast::QualifiedName> convert_new_name(const RangeVar& relation) {
  // An UNLOGGED table is accepted: it is simply more durable than was asked for.
  ast::QualifiedName name = TRY(convert_table_name(relation));
  if (relation.relpersistence != 't') return name;
  if (!name.schema.empty() && name.schema != kTemporaryNamespace) {
    return make_error(ErrorCode::kInvalidTableDefinition,
                      "cannot create temporary relation in non-temporary schema");
  }
  name.schema = kTemporaryNamespace;
  return name;
}

ast::CommitAction convert_commit_action(OnCommitAction action) {
  switch (action) {
    case ONCOMMIT_NOOP:
      return ast::CommitAction::kNone;
    case ONCOMMIT_PRESERVE_ROWS:
      return ast::CommitAction::kPreserveRows;
    case ONCOMMIT_DELETE_ROWS:
      return ast::CommitAction::kDeleteRows;
    case ONCOMMIT_DROP:
      return ast::CommitAction::kDrop;
  }
}

Result<ast::LikeClause> convert_like_clause(const TableLikeClause& clause, std::size_t position) {
  const auto has_option = [&](unsigned option) { return (clause.options & option) != 0; };
  return ast::LikeClause{.source = TRY(convert_table_name(*clause.relation)),
                         .position = position,
                         .copies_comments = has_option(CREATE_TABLE_LIKE_COMMENTS),
                         .copies_checks = has_option(CREATE_TABLE_LIKE_CONSTRAINTS),
                         .copies_defaults = has_option(CREATE_TABLE_LIKE_DEFAULTS),
                         .copies_generation = has_option(CREATE_TABLE_LIKE_GENERATED),
                         .copies_identity = has_option(CREATE_TABLE_LIKE_IDENTITY),
                         .copies_indexes = has_option(CREATE_TABLE_LIKE_INDEXES)};
}

Result<ast::DdlStatement> convert_create_table(const CreateStmt& statement) {
  TRY(reject_unsupported(
      {{statement.inhRelations != nullptr && statement.partbound == nullptr, "table inheritance"},
       {statement.ofTypename != nullptr, "a typed table"},
       {statement.tablespacename != nullptr, "TABLESPACE"},
       {statement.accessMethod != nullptr, "a table access method"}}));
  TRY(check_storage_parameters(statement.options));
  ast::CreateTable result{.name = TRY(convert_new_name(*statement.relation)),
                          .if_not_exists = statement.if_not_exists,
                          .commit_action = convert_commit_action(statement.oncommit)};
  TRY(convert_partition_clauses(statement, result));
  for (const Node* element : get_elements(statement.tableElts)) {
    if (get_tag(element) == T_ColumnDef) {
      TRY(convert_column(cast_node<ColumnDef>(element), result.elements));
    } else if (get_tag(element) == T_Constraint) {
      result.elements.constraints.push_back(
          TRY(convert_constraint(cast_node<Constraint>(element))));
    } else {
      result.like_clauses.push_back(TRY(convert_like_clause(cast_node<TableLikeClause>(element),
                                                            result.elements.columns.size())));
    }
  }
  return ast::DdlStatement{std::move(result), "CREATE TABLE"};
}

Result<ast::DdlStatement> convert_create_table_as(const CreateTableAsStmt& statement) {
  const IntoClause& target = *statement.into;
  TRY(reject_unsupported({{statement.objtype != OBJECT_TABLE, "a materialized view"},
                          {get_tag(statement.query) != T_SelectStmt, "CREATE TABLE AS EXECUTE"},
                          {target.tableSpaceName != nullptr, "TABLESPACE"},
                          {target.accessMethod != nullptr, "a table access method"}}));
  TRY(check_storage_parameters(target.options));
  return ast::DdlStatement{
      ast::CreateTableAs{.name = TRY(convert_new_name(*target.rel)),
                         .if_not_exists = statement.if_not_exists,
                         .column_names = convert_strings(target.colNames),
                         .query = TRY(convert_query(statement.query)),
                         .skips_data = target.skipData,
                         .commit_action = convert_commit_action(target.onCommit)},
      "CREATE TABLE AS"};
}

Result<ast::DdlStatement> convert_select_into(SelectStmt query) {
  IntoClause* const target = std::exchange(query.intoClause, nullptr);
  return convert_create_table_as({.type = T_CreateTableAsStmt,
                                  .query = reinterpret_cast<Node*>(&query),
                                  .into = target,
                                  .objtype = OBJECT_TABLE});
}

Result<ast::DdlStatement> convert_create_index(const IndexStmt& statement) {
  TRY(reject_unsupported(
      {{copy_string(statement.accessMethod) != "btree", "an index method other than btree"},

       {statement.tableSpace != nullptr, "TABLESPACE"}}));
  ast::CreateIndex result{
      .table = TRY(convert_table_name(*statement.relation)),
      .if_not_exists = statement.if_not_exists,
      .is_concurrent = statement.concurrent,
      .index = {.name = copy_string(statement.idxname),
                .kind = statement.unique ? IndexKind::kUnique : IndexKind::kNonUnique,
                .predicate = TRY(convert_optional_expression(statement.whereClause)),
                .are_nulls_equal = statement.nulls_not_distinct}};
  for (const DefElem* option : get_elements<DefElem>(statement.options)) {
    if (std::string_view(option->defname) == "shard_by_writer") {
      result.index.is_sharded = TRY(convert_boolean_parameter(*option));
    } else {
      TRY(check_storage_parameter(*option));
    }
  }
  for (const IndexElem* element : get_elements<IndexElem>(statement.indexParams)) {
    result.index.columns.push_back(TRY(convert_key_column(*element)));
  }
  for (const IndexElem* element : get_elements<IndexElem>(statement.indexIncludingParams)) {
    TRY(reject_unsupported({{element->name == nullptr || element->ordering != SORTBY_DEFAULT ||
                                 element->nulls_ordering != SORTBY_NULLS_DEFAULT ||
                                 element->collation != nullptr || element->opclass != nullptr,
                             "anything but a column name in INCLUDE"}}));
    result.index.included_columns.emplace_back(element->name);
  }
  return ast::DdlStatement{std::move(result), "CREATE INDEX"};
}

Result<void> convert_view_options(const List* options, ast::CreateView& view) {
  for (const DefElem* option : get_elements<DefElem>(options)) {
    const bool has_text = option->arg != nullptr &&
                          (get_tag(option->arg) == T_Integer || get_tag(option->arg) == T_String);
    const std::string text = has_text ? convert_value_to_text(option->arg) : "";
    if (option->defnamespace == nullptr && copy_string(option->defname) == "syntax_version") {
      if (text != "1" && text != "2")
        return make_error(ErrorCode::kInvalidParameterValue, "syntax_version must be 1 or 2");
      view.syntax_version = text == "1" ? 1 : 2;
      continue;
    }
    if (copy_string(option->defnamespace) != "visible_columns") {
      TRY(check_security_option(*option));
      continue;
    }
    std::uint32_t count = 0;
    const std::size_t count_offset = text.rfind('.') + 1;
    if (!absl::SimpleAtoi(text.substr(count_offset), &count) ||
        !std::in_range<std::uint16_t>(count)) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "visible_columns.{} requires a column count", option->defname);
    }
    const std::string namespace_name = count_offset == 0 ? "" : text.substr(0, count_offset - 1);
    view.visible_column_counts.emplace_back(ast::QualifiedName{namespace_name, option->defname},
                                            count);
  }
  return {};
}

Result<ast::DdlStatement> convert_create_view(const ViewStmt& statement, std::string_view text) {
  TRY(reject_unsupported({{statement.withCheckOption != NO_CHECK_OPTION, "WITH CHECK OPTION"}}));
  const SplitText split = split_at_as_keyword(text);
  TRY(reject_unsupported({{split.has_recursive_keyword, "CREATE RECURSIVE VIEW"}}));
  ast::CreateView view{.name = TRY(convert_new_name(*statement.view)),
                       .replaces = statement.replace,
                       .column_names = convert_strings(statement.aliases),
                       .query = TRY(convert_query(statement.query)),
                       .query_sql = std::string(split.remainder)};
  TRY(convert_view_options(statement.options, view));
  return ast::DdlStatement{std::move(view), "CREATE VIEW"};
}

Result<ast::DdlStatement> convert_create_sequence(const CreateSeqStmt& statement) {
  return ast::DdlStatement{
      ast::CreateSequence{.name = TRY(convert_new_name(*statement.sequence)),
                          .if_not_exists = statement.if_not_exists,
                          .options = TRY(convert_sequence_options(statement.options))},
      "CREATE SEQUENCE"};
}

Result<ast::DdlStatement> convert_alter_sequence(const AlterSeqStmt& statement) {
  return ast::DdlStatement{
      ast::AlterSequence{.name = TRY(convert_table_name(*statement.sequence)),
                         .if_exists = statement.missing_ok,
                         .options = TRY(convert_sequence_options(statement.options))},
      "ALTER SEQUENCE"};
}

Result<ast::DdlStatement> convert_create_namespace(const CreateSchemaStmt& statement) {
  TRY(reject_unsupported({{statement.schemaElts != nullptr, "a statement inside CREATE SCHEMA"}}));
  ast::CreateNamespace result{.name = copy_string(statement.schemaname),
                              .if_not_exists = statement.if_not_exists};
  if (statement.authrole != nullptr) result.owner_name = convert_role_name(*statement.authrole);
  return ast::DdlStatement{std::move(result), "CREATE SCHEMA"};
}

template <typename Body>
ast::DdlStatement convert_unqualified_drop(const DropStmt& statement, const char* tag) {
  return {Body{.names = convert_strings(statement.objects),
               .if_exists = statement.missing_ok,
               .cascades = statement.behavior == DROP_CASCADE},
          tag};
}

Result<ast::DdlStatement> convert_drop(const DropStmt& statement, const ObjectKindName& kind) {
  ast::DropObjects result{.kind = kind.kind,
                          .if_exists = statement.missing_ok,
                          .cascades = statement.behavior == DROP_CASCADE};
  for (const List* names : get_elements<List>(statement.objects)) {
    result.names.push_back(TRY(convert_qualified_name(names)));
  }
  return ast::DdlStatement{std::move(result), fmt::format("DROP {}", kind.keyword)};
}

Result<ast::DdlStatement> convert_truncate(const TruncateStmt& statement) {
  return ast::DdlStatement{ast::Truncate{.tables = TRY(convert_table_names(statement.relations)),
                                         .restarts_sequences = statement.restart_seqs,
                                         .cascades = statement.behavior == DROP_CASCADE},
                           "TRUNCATE TABLE"};
}

Result<ast::DdlStatement> convert_comment(const CommentStmt& statement) {
  if (statement.objtype == OBJECT_SCHEMA) {
    return ast::DdlStatement{ast::SetNamespaceComment{std::string(get_string(statement.object)),
                                                      copy_string(statement.comment)},
                             "COMMENT"};
  }
  const ObjectKindName* kind = find_object_kind(statement.objtype);
  TRY(reject_unsupported({{kind == nullptr && statement.objtype != OBJECT_COLUMN,
                           "a comment on an object other than a schema, type, routine, trigger, "
                           "relation or column"}}));
  ast::SetComment result{.text = copy_string(statement.comment)};
  std::vector<std::string> parts = convert_strings(&cast_node<List>(statement.object));
  if (kind != nullptr) {
    result.kind = kind->kind;
  } else {
    result.column = parts.back();
    parts.pop_back();
  }
  if (parts.empty()) return make_syntax_error("column name must be qualified");
  TRY(reject_unsupported({{parts.size() > 2, "a database-qualified name"}}));
  result.relation = {.schema = parts.size() == 2 ? parts.front() : "", .name = parts.back()};
  return ast::DdlStatement{std::move(result), "COMMENT"};
}

Result<ast::DdlStatement> convert_reindex(const ReindexStmt& statement) {
  const bool is_index = statement.kind == REINDEX_OBJECT_INDEX;
  TRY(reject_unsupported(
      {{!is_index && statement.kind != REINDEX_OBJECT_TABLE, "REINDEX of a schema or database"}}));
  ast::Reindex result{.kind = is_index ? ast::ObjectKind::kIndex : ast::ObjectKind::kTable,
                      .name = TRY(convert_table_name(*statement.relation))};
  for (const DefElem* option : get_elements<DefElem>(statement.params)) {
    const std::string_view name = option->defname;
    TRY(reject_unsupported({{name == "tablespace", "TABLESPACE"}}));
    if (name == "concurrently") {
      result.is_concurrent = TRY(convert_boolean_option(*option));
    } else if (name != "verbose") {
      return make_syntax_error(fmt::format(R"(unrecognized REINDEX option "{}")", name),
                               option->location);
    }
  }
  return ast::DdlStatement{std::move(result), "REINDEX"};
}

Result<ast::TableAction> convert_added_constraint(Constraint constraint) {
  const char* index_name = std::exchange(constraint.indexname, nullptr);
  ast::ConstraintDefinition definition = TRY(convert_constraint(constraint));
  if (index_name == nullptr) return definition;
  const auto& index = std::get<ast::IndexDefinition>(definition);
  return ast::AddIndexConstraint{.name = index.name, .kind = index.kind, .index_name = index_name};
}

// pg_dump 17 and 18 can write pg_attver for each column.
Result<void> check_column_options(const List& options) {
  for (const DefElem* option : get_elements<DefElem>(&options)) {
    const std::string_view name = option->defname;
    if (name == "n_distinct" || name == "n_distinct_inherited" || name == "pg_attver") continue;
    return make_unsupported_error(fmt::format(R"(column option "{}")", name), option->location);
  }
  return {};
}

std::string_view get_unsupported_action_name(AlterTableType type) {
  switch (type) {
    case AT_EnableRowSecurity:
    case AT_DisableRowSecurity:
    case AT_ForceRowSecurity:
    case AT_NoForceRowSecurity:
      return "ROW LEVEL SECURITY";
    case AT_DetachPartitionFinalize:
      return "DETACH PARTITION ... FINALIZE";
    case AT_EnableAlwaysTrig:
    case AT_EnableReplicaTrig:
      return "ENABLE ALWAYS or REPLICA TRIGGER";
    case AT_EnableRule:
    case AT_EnableAlwaysRule:
    case AT_EnableReplicaRule:
      return "ENABLE RULE";
    case AT_DisableRule:
      return "DISABLE RULE";
    case AT_AddInherit:
    case AT_DropInherit:
      return "INHERIT";
    case AT_AddOf:
    case AT_DropOf:
      return "OF";
    case AT_ClusterOn:
    case AT_DropCluster:
      return "CLUSTER";
    case AT_SetLogged:
      return "SET LOGGED";
    case AT_SetUnLogged:
      return "SET UNLOGGED";
    case AT_SetTableSpace:
      return "SET TABLESPACE";
    case AT_SetAccessMethod:
      return "SET ACCESS METHOD";
    case AT_AlterConstraint:
      return "ALTER CONSTRAINT";
    case AT_DropExpression:
      return "DROP EXPRESSION";
    case AT_DropOids:
      return "SET WITHOUT OIDS";
    case AT_ChangeOwner:
      return "OWNER TO beside another action";
    case AT_SetRelOptions:
    case AT_ResetRelOptions:
      return "SET or RESET of a storage parameter";
    default:
      return "OPTIONS";
  }
}

Result<ast::TableAction> convert_table_action(const AlterTableCmd& command) {
  const std::string name = copy_string(command.name);
  const bool cascades = command.behavior == DROP_CASCADE;
  switch (command.subtype) {
    case AT_AddColumn: {
      ast::AddColumn action{.if_not_exists = command.missing_ok};
      TRY(convert_column(cast_node<ColumnDef>(command.def), action.elements));
      return action;
    }
    case AT_DropColumn:
      return ast::DropColumn{.name = name, .if_exists = command.missing_ok, .cascades = cascades};
    case AT_AddConstraint:
      return convert_added_constraint(cast_node<Constraint>(command.def));
    case AT_DropConstraint:
      return ast::DropConstraint{
          .name = name, .if_exists = command.missing_ok, .cascades = cascades};
    case AT_ValidateConstraint:
      return ast::ValidateConstraint{name};
    case AT_ColumnDefault:
      return ast::SetColumnDefault{name, TRY(convert_optional_expression(command.def))};
    case AT_SetNotNull:
    case AT_DropNotNull:
      return ast::SetColumnNotNull{name, command.subtype == AT_SetNotNull};
    case AT_AddIdentity:
    case AT_SetIdentity:
      return TRY(convert_identity_change(command));
    case AT_DropIdentity:
      return ast::DropColumnIdentity{.column = name, .if_exists = command.missing_ok};
    case AT_AlterColumnType: {
      const auto& column = cast_node<ColumnDef>(command.def);
      const bool has_c_collation =
          column.collClause != nullptr && TRY(check_collation(column.collClause->collname, -1));
      return ast::SetColumnType{name, TRY(convert_type_name(*column.typeName)),
                                TRY(convert_optional_expression(column.raw_default)),
                                has_c_collation};
    }
    case AT_SetOptions:
    case AT_ResetOptions:
      TRY(check_column_options(cast_node<List>(command.def)));
      return ast::SetColumnHint{name};
    case AT_EnableTrig:
    case AT_EnableTrigAll:
    case AT_EnableTrigUser:
      return ast::EnableTriggers{name};
    case AT_DisableTrig:
    case AT_DisableTrigAll:
    case AT_DisableTrigUser:
      return ast::EnableTriggers{name, false, command.subtype == AT_DisableTrigAll};
    case AT_ReplicaIdentity:
      return convert_replica_identity(cast_node<ReplicaIdentityStmt>(command.def));
    case AT_SetStatistics:
    case AT_SetStorage:
    case AT_SetCompression:
      return ast::SetColumnHint{name, command.subtype != AT_SetStatistics};
    default:
      return make_unsupported_error(
          fmt::format("ALTER TABLE ... {}", get_unsupported_action_name(command.subtype)));
  }
}

Result<ast::DdlStatement> convert_alter_table(const AlterTableStmt& statement) {
  ast::AlterTable result{.table = TRY(convert_table_name(*statement.relation)),
                         .if_exists = statement.missing_ok};
  for (const AlterTableCmd* command : get_elements<AlterTableCmd>(statement.cmds)) {
    result.actions.push_back(TRY(convert_table_action(*command)));
  }
  return ast::DdlStatement{std::move(result), "ALTER TABLE"};
}

Result<std::optional<ast::DdlStatement>> convert_rename(const RenameStmt& statement) {
  if (const ObjectKindName* kind = find_object_kind(statement.renameType)) {
    return ast::DdlStatement{ast::RenameObject{.kind = kind->kind,
                                               .name = TRY(convert_table_name(*statement.relation)),
                                               .if_exists = statement.missing_ok,
                                               .new_name = statement.newname},
                             fmt::format("ALTER {}", kind->keyword)};
  }
  ast::AlterTable result{.if_exists = statement.missing_ok};
  if (statement.renameType == OBJECT_COLUMN && statement.relationType == OBJECT_TABLE) {
    result.actions.emplace_back(ast::RenameColumn{statement.subname, statement.newname});
  } else if (statement.renameType == OBJECT_TABCONSTRAINT) {
    result.actions.emplace_back(ast::RenameConstraint{statement.subname, statement.newname});
  } else {
    return std::nullopt;
  }
  result.table = TRY(convert_table_name(*statement.relation));
  return ast::DdlStatement{std::move(result), "ALTER TABLE"};
}

}  // namespace

Result<void> check_security_option(const DefElem& option) {
  const std::string_view name = option.defname;
  if (option.defnamespace == nullptr &&
      (name == "security_barrier" || name == "security_invoker")) {
    const bool is_enabled = TRY(convert_boolean_option(option));
    if (name == "security_barrier" || !is_enabled) return {};
  }
  return make_unsupported_error(fmt::format("view option \"{}\"", name), option.location);
}

Result<void> reject_unsupported(std::initializer_list<UnsupportedSyntax> syntax) {
  const auto* used = std::ranges::find_if(syntax, &UnsupportedSyntax::is_used);
  if (used == syntax.end()) return {};
  return make_unsupported_error(used->feature);
}

Result<void> check_storage_parameters(const List* options) {
  for (const DefElem* option : get_elements<DefElem>(options)) {
    TRY(check_storage_parameter(*option));
  }
  return {};
}

Result<std::vector<ast::QualifiedName>> convert_table_names(const List* relations) {
  std::vector<ast::QualifiedName> names;
  for (const RangeVar* relation : get_elements<RangeVar>(relations)) {
    names.push_back(TRY(convert_table_name(*relation)));
  }
  return names;
}

std::string convert_value_to_text(const Node* node) {
  switch (get_tag(node)) {
    case T_Integer:
      return std::to_string(cast_node<Integer>(node).ival);
    case T_Float:
      return cast_node<Float>(node).fval;
    case T_Boolean:
      return cast_node<Boolean>(node).boolval ? "true" : "false";
    default:
      return std::string(get_string(node));
  }
}

Result<std::optional<ast::DdlStatement>> convert_ddl_statement(const Node* node,
                                                               std::string_view statement_text) {
  if (std::optional<ast::DdlStatement> statement = TRY(convert_type_statement(node))) {
    return statement;
  }
  switch (get_tag(node)) {
    case T_CreateStmt:
      return convert_create_table(cast_node<CreateStmt>(node));
    case T_CreateTableAsStmt:
      return convert_create_table_as(cast_node<CreateTableAsStmt>(node));
    case T_SelectStmt:
      return convert_select_into(cast_node<SelectStmt>(node));
    case T_IndexStmt:
      return convert_create_index(cast_node<IndexStmt>(node));
    case T_ReindexStmt:
      return convert_reindex(cast_node<ReindexStmt>(node));
    case T_ViewStmt:
      return convert_create_view(cast_node<ViewStmt>(node), statement_text);
    case T_CreateSeqStmt:
      return convert_create_sequence(cast_node<CreateSeqStmt>(node));
    case T_AlterSeqStmt:
      return convert_alter_sequence(cast_node<AlterSeqStmt>(node));
    case T_CreateSchemaStmt:
      return convert_create_namespace(cast_node<CreateSchemaStmt>(node));
    case T_AlterObjectSchemaStmt:
      return make_unsupported_error("SET SCHEMA");
    case T_DropStmt: {
      if (cast_node<DropStmt>(node).removeType == OBJECT_SCHEMA) {
        return convert_unqualified_drop<ast::DropNamespaces>(cast_node<DropStmt>(node),
                                                             "DROP SCHEMA");
      }
      if (cast_node<DropStmt>(node).removeType == OBJECT_EXTENSION) {
        return convert_unqualified_drop<ast::DropExtensions>(cast_node<DropStmt>(node),
                                                             "DROP EXTENSION");
      }
      const ObjectKindName* kind = find_object_kind(cast_node<DropStmt>(node).removeType);
      if (kind == nullptr) return std::nullopt;
      return convert_drop(cast_node<DropStmt>(node), *kind);
    }
    case T_TruncateStmt:
      return convert_truncate(cast_node<TruncateStmt>(node));
    case T_AlterTableStmt:
      if (auto command = TRY(convert_partition_command(cast_node<AlterTableStmt>(node))))
        return command;
      if (cast_node<AlterTableStmt>(node).objtype != OBJECT_TABLE) return std::nullopt;
      return convert_alter_table(cast_node<AlterTableStmt>(node));
    case T_CommentStmt:
      return convert_comment(cast_node<CommentStmt>(node));
    case T_RenameStmt:
      return convert_rename(cast_node<RenameStmt>(node));
    default:
      return convert_role_statement(node);
  }
}

}  // namespace quorate
