#pragma once

#include "sql/ddl/catalog_editor.h"

namespace quorate {

Result<void> create_enum(CatalogEditor& editor, const ast::CreateEnum& statement);
Result<void> add_enum_value(CatalogEditor& editor, const ast::AddEnumValue& statement);
Result<void> create_composite(CatalogEditor& editor, const ast::CreateComposite& statement);

// These three take domains too.
Result<void> rename_type(CatalogEditor& editor, const ast::RenameType& statement);
Result<void> set_type_comment(CatalogEditor& editor, const ast::SetTypeComment& statement);
Result<void> drop_types(CatalogEditor& editor, const ast::DropTypes& statement);

Result<const TypeSchema*> resolve_visible_type(const CatalogEditor& editor,
                                               const ast::QualifiedName& name,
                                               bool requires_domain = false);

// Returns a new type that has only its ids and name, and is not yet stored.
Result<TypeSchema> allocate_type(CatalogEditor& editor, const ast::QualifiedName& name,
                                 UserTypeKind kind);

// Resolves the base type of a domain, or the type of a field.
Result<Type> resolve_member_type(const CatalogEditor& editor,
                                 const ast::ColumnDefinition& definition);

}  // namespace quorate
