// Only conditions, assigned values and limits get parameters. Elsewhere the binder compares
// expressions with each other, as for GROUP BY and DISTINCT, or reads a number as a column.

#include "sql/parser/parameterize.h"

#include <algorithm>

#include "base/overloaded.h"

namespace quorate {
namespace {

// A list of constants is sorted for a binary search, and a list of parameters is searched linearly.
constexpr std::size_t kMaxListSize = 32;

bool accepts_parameters(const ast::Expression& expression) {
  using enum ast::Construct;
  if (const auto* call = std::get_if<ast::OperatorCall>(&expression.node)) {
    // The planner derives an index range from a constant pattern of LIKE.
    return call->name != "~~";
  }
  if (const auto* call = std::get_if<ast::FunctionCall>(&expression.node)) {
    // It reports the type of a string literal as unknown, which a parameter cannot have.
    return call->name.name != "pg_typeof";
  }
  if (std::holds_alternative<ast::ArrayComparison>(expression.node)) {
    return expression.operands[1].is(kArray);
  }
  const bool is_list = expression.is(kIn) || expression.is(kArray);
  return !is_list || expression.operands.size() <= 1 + kMaxListSize;
}

class Parameterizer {
 public:
  Parameterizer(std::string_view text, std::span<const LiteralToken> literals,
                std::vector<LiteralParameter>& parameters)
      : text_(text), literals_(literals), parameters_(parameters) {}

  void replace_literals(ast::QueryPointer& pointer, bool keeps_limit = false) {
    ast::Query query = *pointer;
    for (ast::CommonTableExpression& common_table : query.with) {
      replace_literals(common_table.query);
    }
    std::visit(
        Overloaded{
            [&](ast::Select& select) { replace_in_each(select.from, select.where); },
            [&](ast::Values& values) { replace_literals(values.rows); },
            [&](ast::SetOperation& operation) { replace_in_each(operation.left, operation.right); },
            [&](ast::Insert& insert) {
              if (insert.source) replace_literals(insert.source);
              if (insert.on_conflict) replace_literals(insert.on_conflict->assignments);
            },
            [&](ast::Update& update) {
              replace_in_each(update.assignments, update.from, update.where);
            },
            [&](ast::Delete& deletion) { replace_in_each(deletion.from, deletion.where); },
            [&](ast::Merge& merge) {
              replace_in_each(merge.source, merge.condition, merge.clauses);
            },
        },
        query.body);
    if (!keeps_limit) replace_in_each(query.limit, query.offset);
    pointer = std::make_shared<const ast::Query>(std::move(query));
  }

 private:
  template <typename... Parts>
  void replace_in_each(Parts&... parts) {
    (replace_literals(parts), ...);
  }

  template <typename Part>
  void replace_literals(std::vector<Part>& parts) {
    for (Part& part : parts) {
      replace_literals(part);
    }
  }

  void replace_literals(std::optional<ast::Expression>& expression) {
    if (expression) replace_literals(*expression);
  }

  void replace_literals(ast::Assignment& assignment) { replace_literals(assignment.value); }

  void replace_literals(ast::MergeClause& clause) {
    replace_literals(clause.condition);
    if (auto* update = std::get_if<ast::Update>(&clause.action))
      replace_literals(update->assignments);
    auto* insert = std::get_if<ast::Insert>(&clause.action);
    if (insert != nullptr && insert->source) replace_literals(insert->source);
  }

  void replace_literals(ast::FromItem& item) {
    if (auto* table = std::get_if<ast::DerivedTable>(&item.source)) replace_literals(table->query);
    if (auto* join = std::get_if<ast::Join>(&item.source)) {
      replace_in_each(join->inputs, join->condition);
    }
  }

  void replace_literals(ast::Expression& expression) {
    if (std::holds_alternative<ast::Literal>(expression.node)) {
      replace_literal(expression);
    } else if (accepts_parameters(expression)) {
      replace_literals(expression.operands);
      if (auto* subquery = std::get_if<ast::Subquery>(&expression.node)) {
        // The binder removes a positive constant limit from EXISTS.
        replace_literals(subquery->query, subquery->kind == ast::Subquery::Kind::kExists);
      }
    }
  }

  void replace_literal(ast::Expression& literal) {
    if (literal.position == 0 || parameters_.size() == ast::kMaxParameterCount) return;
    const char* const start = &text_[literal.position - 1];
    const bool is_negative = *start == '-';
    const auto tokens =
        std::ranges::equal_range(literals_, is_negative ? start + 1 : start, {},
                                 [](const LiteralToken& token) { return token.text.data(); });
    // NULL and the booleans have no token, and a sign can be apart from its number.
    if (tokens.empty()) return;
    parameters_.push_back(
        {static_cast<std::uint32_t>(tokens.begin() - literals_.begin()), is_negative});
    literal.node =
        ast::Parameter{.number = static_cast<int>(parameters_.size()), .is_literal = true};
  }

  std::string_view text_;
  std::span<const LiteralToken> literals_;
  std::vector<LiteralParameter>& parameters_;
};

}  // namespace

std::vector<LiteralParameter> parameterize_query(ast::QueryPointer& query, std::string_view text,
                                                 std::span<const LiteralToken> literals) {
  std::vector<LiteralParameter> parameters;
  Parameterizer(text, literals, parameters).replace_literals(query);
  return parameters;
}

}  // namespace quorate
