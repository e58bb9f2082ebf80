#pragma once

#include <initializer_list>
#include <optional>
#include <string_view>
#include <vector>

#include "sql/parser/convert.h"
#include "sql/parser/ddl_ast.h"

namespace quorate {

// Syntax that a node may use and that has no counterpart in ast.
struct UnsupportedSyntax {
  bool is_used = false;
  std::string_view feature;
};

// Fails with kFeatureNotSupported for the first element that is_used.
Result<void> reject_unsupported(std::initializer_list<UnsupportedSyntax> syntax);

// Accepts the storage parameters that cannot change a result, such as fillfactor.
Result<void> check_storage_parameters(const List* options);

// Converts a list of RangeVar nodes.
Result<std::vector<ast::QualifiedName>> convert_table_names(const List* relations);

// Returns the text of an Integer, Float, Boolean or String node.
std::string convert_value_to_text(const Node* node);

Result<ast::SequenceOptions> convert_sequence_options(const List* options);
Result<ast::KeyColumn> convert_key_column(const IndexElem& element);

// Adds the column and its constraints to elements.
Result<void> convert_column(const ColumnDef& column, ast::TableElements& elements);

// column_name is that of a column constraint, and is otherwise empty.
Result<ast::ConstraintDefinition> convert_constraint(const Constraint& constraint,
                                                     const std::string& column_name = {});

// Returns an empty name for CURRENT_USER.
std::string convert_role_name(const RoleSpec& role);

// Returns nullopt unless node only changes the owner of a relation, type or schema.
Result<std::optional<ast::DdlStatement>> convert_owner_change(const Node* node,
                                                              std::string_view statement_text);

// Returns nullopt if node is not one of the other statements of role_ast.h.
Result<std::optional<ast::DdlStatement>> convert_role_statement(const Node* node);

// Returns nullopt if node is not one of the statements of ast::DdlStatement.
Result<std::optional<ast::DdlStatement>> convert_ddl_statement(const Node* node,
                                                               std::string_view statement_text);

// Returns nullopt unless node is a statement about a type or domain.
Result<std::optional<ast::DdlStatement>> convert_type_statement(const Node* node);

// Returns nullopt unless node is a statement about a publication.
Result<std::optional<ast::DdlStatement>> convert_publication_statement(const Node* node);
ast::SetReplicaIdentity convert_replica_identity(const ReplicaIdentityStmt& statement);

// For AT_AddIdentity and AT_SetIdentity.
Result<ast::SetColumnIdentity> convert_identity_change(const AlterTableCmd& command);

// Accepts the options that need no action: every view is a security barrier, and reads with the
// privileges of its owner.
Result<void> check_security_option(const DefElem& option);

}  // namespace quorate
