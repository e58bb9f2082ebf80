#include "sql/ddl/relation_references.h"

#include <algorithm>
#include <vector>

#include "sql/catalog/object_names.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/views.h"
#include "sql/parser/format.h"
#include "sql/parser/parser.h"

namespace quorate {
namespace {

// Every stored literal has a cast, unless its relation did not exist when it was stored.
bool has_relation_operand(const ast::Expression& expression) {
  if (const auto* cast = std::get_if<ast::Cast>(&expression.node)) {
    return cast->type.name == "regclass" && !cast->type.is_array;
  }
  const auto* call = std::get_if<ast::FunctionCall>(&expression.node);
  return call != nullptr && !expression.operands.empty() &&
         (call->name.name == "nextval" || call->name.name == "currval" ||
          call->name.name == "setval");
}

std::string* find_relation_name(ast::Expression& expression) {
  if (!has_relation_operand(expression)) return nullptr;
  auto* literal = std::get_if<ast::Literal>(&expression.operands.front().node);
  return literal != nullptr && literal->kind == ast::Literal::Kind::kString ? &literal->text
                                                                            : nullptr;
}

std::vector<std::string*> find_relation_names(ast::Expression& root) {
  std::vector<std::string*> names;
  visit_expressions(root, [&](ast::Expression& expression) {
    if (std::string* name = find_relation_name(expression)) names.push_back(name);
  });
  return names;
}

}  // namespace

Result<std::string> format_nextval_call(std::string_view namespace_name,
                                        std::string_view sequence_name) {
  ast::Expression call = TRY(parse_expression("nextval(''::regclass)"));
  *find_relation_names(call).front() =
      format_qualified_name(get_stored_qualifier(namespace_name), sequence_name);
  return format_expression(call);
}

Result<const SequenceSchema*> find_default_sequence(const Catalog& catalog,
                                                    const ColumnSchema& column) {
  ast::Expression root = TRY(parse_expression(column.default_sql));
  const std::vector<std::string*> names = find_relation_names(root);
  if (names.empty()) return nullptr;
  return get_relation_as<SequenceSchema>(TRY(resolve_relation_text(catalog, *names.front())));
}

std::optional<ObjectId> find_named_relation(const Catalog& catalog, ast::Expression& expression) {
  const std::string* name = find_relation_name(expression);
  if (name == nullptr) return std::nullopt;
  const Result<Relation> relation = resolve_relation_text(catalog, *name);
  return relation ? std::optional(get_relation_id(*relation)) : std::nullopt;
}

Result<void> rename_relation(CatalogEditor& editor, const Relation& relation,
                             const std::string& new_name) {
  const ObjectId id = get_relation_id(relation);
  const auto* index = std::get_if<IndexReference>(&relation);
  TRY(editor.check_unused_name(index != nullptr ? index->table->id : id, new_name));
  const std::string new_literal = format_qualified_name(
      get_stored_qualifier(editor.get_catalog().get_namespace_of(relation)), new_name);
  const Catalog& old_catalog = editor.get_catalog();
  const auto rename_literal = [&](ast::Expression& expression) {
    if (find_named_relation(old_catalog, expression) != id) return false;
    *find_relation_name(expression) = new_literal;
    return true;
  };
  TRY(rewrite_stored_expressions(editor, rename_literal));
  if (index != nullptr) {
    TableSchema table = editor.get_table(index->table->id);
    if (index->index->is_constraint()) TRY(check_constraint_name(table, new_name));
    std::ranges::find(table.indexes, id, &IndexSchema::id)->name = new_name;
    return put_renamed_object(editor, id, std::move(table), new_literal);
  }
  CatalogObject object = *editor.get_catalog().find_any_object(id);
  std::visit([&](auto& schema) { schema.name = new_name; }, object);
  return put_renamed_object(editor, id, std::move(object), new_literal);
}

}  // namespace quorate
