#pragma once

// The rules for the definitions of temporary objects. See sql/context/temporary_objects.h.

#include <memory>

#include "sql/ddl/catalog_editor.h"

namespace quorate {

// Returns whether a role other than a superuser may apply statement to its own temporary objects.
[[nodiscard]] bool is_allowed_for_temporary_owner(const ast::DdlStatement& statement);

// Returns true only if each object that statement creates or changes is temporary.
[[nodiscard]] bool has_only_temporary_targets(const StatementContext& context,
                                              const ast::DdlStatement& statement);

// Call at the end of a statement. Fails if it has made a shared object depend on a temporary one,
// or has defined a temporary object of an unsupported kind.
Result<void> check_temporary_definitions(const CatalogEditor& editor);

// Returns shared_catalog with the temporary objects of source. Other sessions cannot see what those
// depend on, so this fails if they have dropped, renamed, retyped or overloaded a dependency.
// Omitting the object instead would resolve its name to a permanent one.
Result<std::shared_ptr<const Catalog>> add_temporary_objects(
    const std::shared_ptr<const Catalog>& shared_catalog, const Catalog& source);

// Drops all temporary objects, or only the tables with ON COMMIT DROP, and returns the new catalog.
// catalog is the owner of context.catalog, which is unchanged on return.
Result<std::shared_ptr<const Catalog>> drop_temporary_objects(
    StatementContext& context, std::shared_ptr<const Catalog> catalog, bool is_commit);

}  // namespace quorate
