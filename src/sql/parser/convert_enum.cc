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

Result<ast::DdlStatement> convert_drop_types(const DropStmt& statement) {
  ast::DropEnums result{.if_exists = statement.missing_ok,
                        .cascades = statement.behavior == DROP_CASCADE};
  for (const TypeName* type : get_elements<TypeName>(statement.objects)) {
    TRY(reject_unsupported({{type->arrayBounds != nullptr, "dropping an array type"}}));
    result.names.push_back(TRY(convert_qualified_name(type->names)));
  }
  return ast::DdlStatement{std::move(result), "DROP TYPE"};
}

}  // namespace

Result<std::optional<ast::DdlStatement>> convert_enum_statement(const Node* node) {
  const NodeTag tag = get_tag(node);
  if (tag == T_CreateEnumStmt) {
    const auto& statement = cast_node<CreateEnumStmt>(node);
    return ast::DdlStatement{ast::CreateEnum{TRY(convert_qualified_name(statement.typeName)),
                                             convert_strings(statement.vals)},
                             "CREATE TYPE"};
  }
  if (tag == T_AlterEnumStmt) return convert_alter_enum(cast_node<AlterEnumStmt>(node));
  if (tag == T_DropStmt && cast_node<DropStmt>(node).removeType == OBJECT_TYPE) {
    return convert_drop_types(cast_node<DropStmt>(node));
  }
  if (tag == T_RenameStmt && cast_node<RenameStmt>(node).renameType == OBJECT_TYPE) {
    const auto& statement = cast_node<RenameStmt>(node);
    return ast::DdlStatement{
        ast::RenameEnum{TRY(convert_qualified_name(&cast_node<List>(statement.object))),
                        statement.newname},
        "ALTER TYPE"};
  }
  return std::nullopt;
}

}  // namespace quorate
