#include "sql/ddl/like_clause.h"

#include <algorithm>

#include "sql/catalog/column_collation.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/relation_references.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/tables.h"
#include "sql/parser/parser.h"
#include "sql/plan/privileges.h"

namespace quorate {

Result<ast::IndexDefinition> make_index_definition(const TableSchema& table,
                                                   const IndexSchema& index) {
  ast::IndexDefinition definition{
      .kind = index.kind, .is_sharded = index.is_sharded, .are_nulls_equal = index.are_nulls_equal};
  for (const IndexColumn& column : index.columns) {
    ast::KeyColumn& key = definition.columns.emplace_back();
    key.direction = {column.is_descending, column.are_nulls_first};
    if (column.expression) {
      key.expression = TRY(parse_expression(column.expression->sql));
    } else {
      key.name = table.get_key_column(column).name;
    }
  }
  if (!index.predicate_sql.empty())
    definition.predicate = TRY(parse_expression(index.predicate_sql));
  for (const std::uint16_t column_index : index.included_columns) {
    definition.included_columns.push_back(table.columns[column_index].name);
  }
  return definition;
}

Result<TableCopier> TableCopier::create(CatalogEditor& editor, const ast::LikeClause& clause) {
  const Catalog& catalog = editor.get_catalog();
  const ast::QualifiedName& name = clause.source;
  const std::optional<TypeId> type =
      catalog.find_user_type(name.schema, name.name, editor.get_context().get_search_path());
  const TypeId row_type =
      type && is_composite_type(*type)
          ? *type
          : make_user_type(
                UserTypeKind::kComposite,
                get_relation_id(*TRY(editor.resolve_relation(name, /*if_exists=*/false))));
  if (const CatalogObject* source = catalog.find_type_object(row_type)) {
    if (!std::holds_alternative<TypeSchema>(*source))
      TRY(check_privilege(editor.get_context(), {get_object_id(*source), Privilege::kSelect}));
    return TableCopier(editor, clause, *source);
  }
  return make_error(ErrorCode::kWrongObjectType, R"("{}" is not a table, view or composite type)",
                    name.name);
}

Result<void> TableCopier::append_columns(TableSchema& table) const {
  for (const ColumnSchema& source : get_object_columns(*source_)) {
    const bool is_identity = source.identity != IdentityKind::kNone;
    TRY(add_bare_column(
        editor_->get_catalog(), table,
        {.name = source.name,
         .type = source.type,
         .is_not_null = source.is_not_null,
         .default_sql = clause_->copies_defaults && !is_identity ? source.default_sql : "",
         .generation_sql = clause_->copies_generation ? source.generation_sql : "",
         .comment = clause_->copies_comments ? source.comment : ""}));
    TRY(set_collation(*editor_, table, table.columns.back(),
                      has_c_collation(editor_->get_catalog(), get_object_id(*source_), source)));
    if (is_identity && clause_->copies_identity) TRY(copy_identity(table, source));
  }
  return {};
}

Result<void> TableCopier::copy_identity(TableSchema& table, const ColumnSchema& source) const {
  const SequenceSchema& sequence = *TRY(find_default_sequence(editor_->get_catalog(), source));
  table.columns.back().identity = source.identity;
  return create_column_sequence(*editor_, table, table.columns.back(),
                                {.increment = sequence.increment,
                                 .start = sequence.start,
                                 .minimum = sequence.minimum,
                                 .maximum = sequence.maximum,
                                 .is_cyclic = sequence.is_cyclic,
                                 .cache_size = editor_->get_catalog().find_cache_size(sequence)});
}

Result<void> TableCopier::copy_primary_key(TableSchema& table) const {
  const auto* source = std::get_if<TableSchema>(source_);
  if (source == nullptr || !clause_->copies_indexes ||
      !source->get_clustered_index().is_constraint())
    return {};
  const IndexSchema& index = source->get_clustered_index();
  table.indexes.front() =
      TRY(define_index(*editor_, table, TRY(make_index_definition(*source, index))));
  if (clause_->copies_comments) table.indexes.front().comment = index.comment;
  return {};
}

Result<void> TableCopier::copy_constraints(ObjectId table_id) const {
  const auto* source = std::get_if<TableSchema>(source_);
  if (source == nullptr) return {};
  const StoredSqlScope scope(editor_->get_context());
  for (const CheckConstraint& check : source->checks) {
    if (!clause_->copies_checks) break;
    TRY(add_constraint(*editor_, table_id,
                       ast::CheckDefinition{check.name, TRY(parse_expression(check.sql))},
                       ExistingRows::kNone));
  }
  for (const IndexSchema& index : std::span(source->indexes).subspan(1)) {
    if (!clause_->copies_indexes || !index.is_readable) continue;
    TRY(add_constraint(*editor_, table_id, TRY(make_index_definition(*source, index)),
                       ExistingRows::kNone));
    if (!clause_->copies_comments || index.comment.empty()) continue;
    TableSchema table = editor_->get_table(table_id);
    table.indexes.back().comment = index.comment;
    TRY(editor_->put_object(std::move(table)));
  }
  return {};
}

}  // namespace quorate
