#include "sql/ddl/comments.h"

#include <algorithm>

namespace quorate {
namespace {

// For a table or a view.
template <typename Schema>
Result<void> put_comment(CatalogEditor& editor, Schema schema, const ast::SetComment& statement) {
  const auto column = std::ranges::find(schema.columns, statement.column, &ColumnSchema::name);
  if (!statement.kind && column == schema.columns.end()) {
    return make_error(ErrorCode::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                      statement.column, schema.name);
  }
  (statement.kind ? schema.comment : column->comment) = statement.text;
  return editor.put_object(std::move(schema));
}

}  // namespace

Result<void> set_comment(CatalogEditor& editor, const ast::SetComment& statement) {
  const Relation relation = *TRY(editor.resolve_relation(statement.relation, /*if_exists=*/false));
  const auto* view = get_relation_as<ViewSchema>(relation);
  TRY(check_kind(
      relation, statement.relation.name,
      statement.kind.value_or(view != nullptr ? ast::ObjectKind::kView : ast::ObjectKind::kTable)));
  if (view != nullptr) return put_comment(editor, *view, statement);
  if (const auto* table = get_relation_as<TableSchema>(relation)) {
    return put_comment(editor, *table, statement);
  }
  if (const auto* index = std::get_if<IndexReference>(&relation)) {
    TableSchema table = *index->table;
    std::ranges::find(table.indexes, index->index->id, &IndexSchema::id)->comment = statement.text;
    return editor.put_object(std::move(table));
  }
  SequenceSchema sequence = *get_relation_as<SequenceSchema>(relation);
  sequence.comment = statement.text;
  return editor.put_object(std::move(sequence));
}

}  // namespace quorate
