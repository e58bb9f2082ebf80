#include "sql/binder/column_name.h"

#include <string_view>

namespace quorate::binder {
namespace {

constexpr std::string_view kDefaultName = "?column?";

struct ColumnName {
  std::string_view text = kDefaultName;
  // A weak name gives way to that of an enclosing cast or CASE.
  bool is_weak = true;
  // If set, the name is that of its column.
  const ast::Query* subquery = nullptr;
};

ColumnName derive_name(const ast::Expression& expression);

ColumnName get_strong_name(const ast::Expression& expression, std::string_view fallback) {
  const ColumnName name = derive_name(expression);
  return name.is_weak ? ColumnName{fallback} : name;
}

struct NameVisitor {
  const std::vector<ast::Expression>& operands;

  ColumnName operator()(const ast::ColumnReference& reference) const {
    return reference.column.empty() ? ColumnName() : ColumnName{reference.column, false};
  }
  ColumnName operator()(const ast::FunctionCall& call) const { return {call.name.name, false}; }
  ColumnName operator()(const ast::FieldSelection& field) const { return {field.name, false}; }
  ColumnName operator()(const ast::Cast& cast) const {
    return get_strong_name(operands[0], cast.type.name);
  }
  ColumnName operator()(ast::Case /*syntax*/) const {
    return get_strong_name(operands.back(), "case");
  }

  ColumnName operator()(const ast::Subquery& subquery) const {
    switch (subquery.kind) {
      case ast::Subquery::Kind::kExists:
        return {"exists", false};
      case ast::Subquery::Kind::kArray:
        return {"array", false};
      case ast::Subquery::Kind::kScalar:
        return {.is_weak = false, .subquery = subquery.query.get()};
      default:
        return {};
    }
  }

  ColumnName operator()(ast::Construct construct) const {
    switch (construct) {
      case ast::Construct::kCoalesce:
        return {"coalesce", false};
      case ast::Construct::kNullIf:
        return {"nullif", false};
      case ast::Construct::kGreatest:
        return {"greatest", false};
      case ast::Construct::kLeast:
        return {"least", false};
      case ast::Construct::kArray:
        return {"array", false};
      case ast::Construct::kRow:
        return {"row", false};
      case ast::Construct::kSubscript:
      case ast::Construct::kSlice:
      case ast::Construct::kCollate:
        return derive_name(operands[0]);
      default:
        return {};
    }
  }

  template <typename Node>
  ColumnName operator()(const Node& /*node*/) const {
    return {};
  }
};

ColumnName derive_name(const ast::Expression& expression) {
  return std::visit(NameVisitor{expression.operands}, expression.node);
}

}  // namespace

std::string choose_column_name(const ast::Expression& expression,
                               const SubqueryNames& subquery_names) {
  const ColumnName name = derive_name(expression);
  const auto entry = subquery_names.find(name.subquery);
  return entry != subquery_names.end() ? entry->second : std::string(name.text);
}

}  // namespace quorate::binder
