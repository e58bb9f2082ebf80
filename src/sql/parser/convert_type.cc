#include "sql/parser/convert_ddl.h"

namespace quorate {
namespace {

Result<ast::DdlStatement> convert_alter_enum(const AlterEnumStmt& statement) {
  TRY(reject_unsupported({{statement.oldVal != nullptr, "RENAME VALUE"}}));
  ast::AddEnumValue result{.type_name = TRY(convert_qualified_name(statement.typeName)),
                           .label = statement.newVal,
                           .is_after = statement.newValIsAfter,
                           .if_not_exists = statement.skipIfNewValExists};
  if (statement.newValNeighbor != nullptr) result.neighbor = statement.newValNeighbor;
  return ast::DdlStatement{std::move(result), "ALTER TYPE"};
}

Result<ast::DdlStatement> convert_create_enum(const CreateEnumStmt& statement) {
  return ast::DdlStatement{ast::CreateEnum{TRY(convert_qualified_name(statement.typeName)),
                                           convert_strings(statement.vals)},
                           "CREATE TYPE"};
}

Result<ast::DdlStatement> convert_create_composite(const CompositeTypeStmt& statement) {
  ast::TableElements elements;
  for (const ColumnDef* column : get_elements<ColumnDef>(statement.coldeflist)) {
    TRY(convert_column(*column, elements));
  }
  return ast::DdlStatement{ast::CreateComposite{TRY(convert_table_name(*statement.typevar)),
                                                std::move(elements.columns)},
                           "CREATE TYPE"};
}

Result<void> check_domain_constraint(const Constraint& constraint) {
  const ConstrType type = constraint.contype;
  if (type == CONSTR_NULL || type == CONSTR_NOTNULL || type == CONSTR_DEFAULT ||
      type == CONSTR_CHECK)
    return {};
  return make_syntax_error("a domain can have only a default, NOT NULL and CHECK constraints",
                           constraint.location);
}

Result<ast::DdlStatement> convert_create_domain(const CreateDomainStmt& statement) {
  ast::CreateDomain result{.name = TRY(convert_qualified_name(statement.domainname))};
  for (const Constraint* constraint : get_elements<Constraint>(statement.constraints)) {
    TRY(check_domain_constraint(*constraint));
  }
  TRY(convert_column({.colname = result.name.name.data(),
                      .typeName = statement.typeName,
                      .collClause = statement.collClause,
                      .constraints = statement.constraints},
                     result.elements));
  return ast::DdlStatement{std::move(result), "CREATE DOMAIN"};
}

Result<decltype(ast::AlterDomain::action)> convert_domain_action(const AlterDomainStmt& statement) {
  switch (statement.subtype) {
    case 'T':
      return ast::SetColumnDefault{.value = TRY(convert_optional_expression(statement.def))};
    case 'N':
    case 'O':
      return ast::SetColumnNotNull{.is_not_null = statement.subtype == 'O'};
    case 'C':
      TRY(check_domain_constraint(cast_node<Constraint>(statement.def)));
      return std::get<ast::CheckDefinition>(
          TRY(convert_constraint(cast_node<Constraint>(statement.def))));
    case 'X':
      return ast::DropConstraint{.name = statement.name, .if_exists = statement.missing_ok};
    default:
      return ast::ValidateConstraint{statement.name};
  }
}

Result<ast::DdlStatement> convert_alter_domain(const AlterDomainStmt& statement) {
  return ast::DdlStatement{ast::AlterDomain{TRY(convert_qualified_name(statement.typeName)),
                                            TRY(convert_domain_action(statement))},
                           "ALTER DOMAIN"};
}

Result<ast::QualifiedName> convert_user_type_name(const TypeName& type) {
  TRY(reject_unsupported({{type.arrayBounds != nullptr, "changing or dropping an array type"}}));
  return convert_qualified_name(type.names);
}

Result<std::optional<ast::DdlStatement>> convert_drop_types(const DropStmt& statement) {
  const bool is_domain = statement.removeType == OBJECT_DOMAIN;
  if (!is_domain && statement.removeType != OBJECT_TYPE) return std::nullopt;
  ast::DropTypes result{.if_exists = statement.missing_ok,
                        .cascades = statement.behavior == DROP_CASCADE,
                        .requires_domain = is_domain};
  for (const TypeName* type : get_elements<TypeName>(statement.objects)) {
    result.names.push_back(TRY(convert_user_type_name(*type)));
  }
  return ast::DdlStatement{std::move(result), is_domain ? "DROP DOMAIN" : "DROP TYPE"};
}

Result<std::optional<ast::DdlStatement>> convert_type_rename(const RenameStmt& statement) {
  const ObjectType type = statement.renameType;
  TRY(reject_unsupported({{type == OBJECT_ATTRIBUTE, "ALTER TYPE ... RENAME ATTRIBUTE"}}));
  if (type != OBJECT_TYPE && type != OBJECT_DOMAIN && type != OBJECT_DOMCONSTRAINT)
    return std::nullopt;
  const ast::QualifiedName name = TRY(convert_qualified_name(&cast_node<List>(statement.object)));
  const char* const tag = type == OBJECT_TYPE ? "ALTER TYPE" : "ALTER DOMAIN";
  if (type == OBJECT_DOMCONSTRAINT) {
    return ast::DdlStatement{
        ast::AlterDomain{name, ast::RenameConstraint{statement.subname, statement.newname}}, tag};
  }
  return ast::DdlStatement{ast::RenameType{name, statement.newname, type == OBJECT_DOMAIN}, tag};
}

Result<std::optional<ast::DdlStatement>> convert_type_comment(const CommentStmt& statement) {
  const bool is_domain = statement.objtype == OBJECT_DOMAIN;
  if (!is_domain && statement.objtype != OBJECT_TYPE) return std::nullopt;
  return ast::DdlStatement{
      ast::SetTypeComment{TRY(convert_user_type_name(cast_node<TypeName>(statement.object))),
                          copy_string(statement.comment), is_domain},
      "COMMENT"};
}

}  // namespace

Result<std::optional<ast::DdlStatement>> convert_type_statement(const Node* node) {
  switch (get_tag(node)) {
    case T_CreateEnumStmt:
      return convert_create_enum(cast_node<CreateEnumStmt>(node));
    case T_AlterEnumStmt:
      return convert_alter_enum(cast_node<AlterEnumStmt>(node));
    case T_CompositeTypeStmt:
      return convert_create_composite(cast_node<CompositeTypeStmt>(node));
    case T_CreateDomainStmt:
      return convert_create_domain(cast_node<CreateDomainStmt>(node));
    case T_AlterDomainStmt:
      return convert_alter_domain(cast_node<AlterDomainStmt>(node));
    case T_DropStmt:
      return convert_drop_types(cast_node<DropStmt>(node));
    case T_RenameStmt:
      return convert_type_rename(cast_node<RenameStmt>(node));
    case T_CommentStmt:
      return convert_type_comment(cast_node<CommentStmt>(node));
    case T_AlterTableStmt:
      TRY(reject_unsupported({{cast_node<AlterTableStmt>(node).objtype == OBJECT_TYPE,
                               "ALTER TYPE with ADD, DROP or ALTER ATTRIBUTE"}}));
      return std::nullopt;
    default:
      return std::nullopt;
  }
}

}  // namespace quorate
