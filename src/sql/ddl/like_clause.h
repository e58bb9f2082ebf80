#pragma once

#include <optional>

#include "sql/ddl/catalog_editor.h"

namespace quorate {

// The result has no name, and its expressions need a StoredSqlScope.
Result<ast::IndexDefinition> make_index_definition(const TableSchema& table,
                                                   const IndexSchema& index);

// Applies a LIKE clause to a new table, in the order of these methods.
class TableCopier {
 public:
  // editor and clause must outlive the result.
  static Result<TableCopier> create(CatalogEditor& editor, const ast::LikeClause& clause);

  [[nodiscard]] std::size_t get_position() const { return clause_->position; }
  Result<void> append_columns(TableSchema& table) const;
  Result<void> copy_primary_key(TableSchema& table) const;
  // Adds the CHECK constraints and the other indexes to a stored table.
  [[nodiscard]] Result<void> copy_constraints(ObjectId table_id) const;

 private:
  TableCopier(CatalogEditor& editor, const ast::LikeClause& clause, const CatalogObject& source)
      : editor_(&editor), clause_(&clause), source_(&source) {}

  Result<void> copy_identity(TableSchema& table, const ColumnSchema& source) const;

  CatalogEditor* editor_;
  const ast::LikeClause* clause_;
  // A table, view or composite type.
  const CatalogObject* source_;
};

}  // namespace quorate
