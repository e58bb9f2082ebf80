#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"

namespace quorate {

// Splits text at each separator outside quotes. An identifier is case-folded unless it is quoted,
// and can be empty. Fails with kInvalidName.
Result<std::vector<std::string>> split_identifiers(std::string_view text, char separator);

// Resolves text as a relation name in SQL, which can be qualified. A name with three parts must
// start with database_name, unless that is empty.
Result<Relation> resolve_relation_text(const Catalog& catalog, std::string_view text,
                                       std::span<const ObjectId> search_path = kStoredSearchPath,
                                       std::string_view database_name = {});

// Like Catalog::find_type_schema, but fails if the type does not exist.
Result<const TypeSchema*> resolve_type_schema(const Catalog& catalog,
                                              std::string_view namespace_name,
                                              std::string_view name,
                                              std::span<const ObjectId> search_path);

// Resolves a type that is not built in, or its array type.
Result<TypeId> resolve_user_type(const Catalog& catalog, std::string_view namespace_name,
                                 std::string_view name, std::span<const ObjectId> search_path,
                                 bool is_array);

// Fails for the row type of a table or view, or its array type. A stored definition cannot use
// one, because it would not follow changes to the columns.
Result<void> check_not_row_type(const Catalog& catalog, TypeId type);

// Resolves the text form of a regtype that is quoted or not built in.
Result<TypeId> resolve_type_text(const Catalog& catalog, std::string_view text,
                                 std::span<const ObjectId> search_path);

// Returns whether the text of a value of type can name a relation, or its row type.
[[nodiscard]] inline bool is_relation_name_type(TypeId type) {
  return get_scalar_type(type) == TypeId::kRegclass || get_scalar_type(type) == TypeId::kRegtype;
}

// Returns the name as SQL. An empty namespace_name is omitted.
[[nodiscard]] std::string format_qualified_name(std::string_view namespace_name,
                                                std::string_view name);
[[nodiscard]] std::string format_qualified_name(const Catalog& catalog, const Relation& relation);

// Returns the qualifier that stored SQL has for an object in namespace_name.
[[nodiscard]] inline std::string get_stored_qualifier(std::string_view namespace_name) {
  return std::string(namespace_name == kPublicNamespace || namespace_name == kSystemNamespace
                         ? ""
                         : namespace_name);
}

}  // namespace quorate
