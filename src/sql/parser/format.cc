#include "sql/parser/format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "sql/catalog/object_names.h"
#include "types/type.h"

namespace quorate {
namespace {

// Formats one node, given its formatted operands. Every result can be the operand of any other
// node without more parentheses.
class NodeFormatter {
 public:
  explicit NodeFormatter(std::span<const std::string> operands) : operands_(operands) {}

  Result<std::string> operator()(const ast::Literal& literal) const {
    switch (literal.kind) {
      case ast::Literal::Kind::kNull:
        return "NULL";
      case ast::Literal::Kind::kBoolean:
        return literal.integer != 0 ? "true" : "false";
      case ast::Literal::Kind::kString:
        return fmt::format("'{}'", absl::StrReplaceAll(literal.text, {{"'", "''"}}));
      case ast::Literal::Kind::kBitString:
        return fmt::format("{}'{}'", literal.text.front(), literal.text.substr(1));
      case ast::Literal::Kind::kInteger:
        return protect_sign(std::to_string(literal.integer));
      case ast::Literal::Kind::kNumber:
        break;
    }
    return protect_sign(literal.text);
  }

  // The qualifier is dropped, because the table can be renamed.
  Result<std::string> operator()(const ast::ColumnReference& reference) const {
    return reference.column.empty() ? "*" : quote_identifier(reference.column);
  }

  Result<std::string> operator()(ast::Parameter parameter) const {
    return fmt::format("${}", parameter.number);
  }

  Result<std::string> operator()(const ast::OperatorCall& call) const {
    if (operands_.size() == 1) return fmt::format("({} {})", call.name, operands_[0]);
    return fmt::format("({} {} {})", operands_[0], call.name, operands_[1]);
  }

  Result<std::string> operator()(const ast::ArrayComparison& comparison) const {
    return fmt::format("({} {} {} ({}))", operands_[0], comparison.operator_name,
                       comparison.is_all ? "ALL" : "ANY", operands_[1]);
  }

  Result<std::string> operator()(const ast::FunctionCall& call) const {
    if (call.has_star || call.is_distinct || !call.order_by.empty() || call.filter || call.window) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        "an aggregate or window function cannot be stored");
    }
    constexpr std::array<std::string_view, 5> kKeywords{
        "current_date", "current_timestamp", "localtimestamp", "current_user", "session_user"};
    if (operands_.empty() && std::ranges::count(kKeywords, call.name.name) != 0) {
      return absl::AsciiStrToUpper(call.name.name);
    }
    std::vector<std::string> arguments(operands_.begin(), operands_.end());
    std::size_t index = arguments.size() - call.argument_names.size();
    for (const std::string& name : call.argument_names) {
      arguments[index++].insert(0, quote_identifier(name) + " => ");
    }
    if (call.is_variadic) arguments.back().insert(0, "VARIADIC ");
    const std::string& schema = call.name.schema;
    return fmt::format(
        "{}({})", format_qualified_name(schema == kSystemNamespace ? "" : schema, call.name.name),
        fmt::join(arguments, ", "));
  }

  Result<std::string> operator()(const ast::Cast& cast) const {
    if (!is_built_in_type_name(cast.type.name)) {
      return fmt::format("{}::{}{}", operands_[0],
                         format_qualified_name(cast.type.schema, cast.type.name),
                         cast.type.is_array ? "[]" : "");
    }
    const Type type = TRY(resolve_type(cast.type.name, cast.type.modifiers, cast.type.is_array));
    return fmt::format("{}::{}", operands_[0], format_declared_type(type));
  }

  Result<std::string> operator()(ast::Case syntax) const {
    std::string text = syntax.has_subject ? "CASE " + operands_[0] : "CASE";
    for (std::size_t index = syntax.has_subject ? 1 : 0; index + 1 < operands_.size(); index += 2) {
      text += fmt::format(" WHEN {} THEN {}", operands_[index], operands_[index + 1]);
    }
    return fmt::format("{} ELSE {} END", text, operands_.back());
  }

  Result<std::string> operator()(const ast::Subquery& /*subquery*/) const {
    return make_error(ErrorCode::kFeatureNotSupported, "a subquery cannot be stored");
  }

  Result<std::string> operator()(const ast::FieldSelection& field) const {
    return fmt::format("({}).{}", operands_[0],
                       field.name.empty() ? "*" : quote_identifier(field.name));
  }

  Result<std::string> operator()(ast::Construct construct) const {
    using enum ast::Construct;
    switch (construct) {
      case kAnd:
        return format_infix(" AND ");
      case kOr:
        return format_infix(" OR ");
      case kNot:
        return fmt::format("(NOT {})", operands_[0]);
      case kIsNull:
        return format_postfix("IS NULL");
      case kIsNotNull:
        return format_postfix("IS NOT NULL");
      case kIsTrue:
        return format_postfix("IS TRUE");
      case kIsFalse:
        return format_postfix("IS FALSE");
      case kIsUnknown:
        return format_postfix("IS UNKNOWN");
      case kIsDistinct:
        return format_infix(" IS DISTINCT FROM ");
      case kIn:
        return format_postfix(fmt::format("IN ({})", fmt::join(operands_.subspan(1), ", ")));
      case kBetween:
        return format_postfix(fmt::format("BETWEEN {} AND {}", operands_[1], operands_[2]));
      case kBetweenSymmetric:
        return format_postfix(
            fmt::format("BETWEEN SYMMETRIC {} AND {}", operands_[1], operands_[2]));
      case kCoalesce:
        return format_call("COALESCE");
      case kNullIf:
        return format_call("NULLIF");
      case kGreatest:
        return format_call("GREATEST");
      case kLeast:
        return format_call("LEAST");
      case kRow:
        return format_call("ROW");
      case kArray:
        return fmt::format("ARRAY[{}]", fmt::join(operands_, ", "));
      case kSubscript:
      case kSlice:
        return fmt::format("({})[{}]", operands_[0], fmt::join(operands_.subspan(1), ":"));
      case kCollate:
        return format_postfix("COLLATE \"C\"");
      case kCollateDefault:
        return format_postfix("COLLATE \"default\"");
      case kDefault:
        break;
    }
    return "DEFAULT";
  }

 private:
  // A cast binds more tightly than a minus sign.
  static std::string protect_sign(const std::string& number) {
    return number.starts_with('-') ? fmt::format("({})", number) : number;
  }

  [[nodiscard]] std::string format_call(std::string_view name) const {
    return fmt::format("{}({})", name, fmt::join(operands_, ", "));
  }
  [[nodiscard]] std::string format_infix(std::string_view separator) const {
    return fmt::format("({})", fmt::join(operands_, separator));
  }
  [[nodiscard]] std::string format_postfix(std::string_view suffix) const {
    return fmt::format("({} {})", operands_[0], suffix);
  }

  std::span<const std::string> operands_;
};

enum class ColumnStyle : std::uint8_t { kName, kValueKeyword, kQualifiedName };

Result<std::string> format_tree(const ast::Expression& expression, ColumnStyle style) {
  if (const auto* reference = std::get_if<ast::ColumnReference>(&expression.node)) {
    if (style == ColumnStyle::kValueKeyword) return "VALUE";
    if (style == ColumnStyle::kQualifiedName && !reference->table.empty()) {
      return quote_identifier(reference->table) + "." +
             TRY(NodeFormatter(std::span<const std::string>())(*reference));
    }
  }
  std::vector<std::string> operands;
  operands.reserve(expression.operands.size());
  for (const ast::Expression& operand : expression.operands) {
    operands.push_back(TRY(format_tree(operand, style)));
  }
  return std::visit(NodeFormatter(operands), expression.node);
}

}  // namespace

Result<std::string> format_expression(const ast::Expression& expression) {
  return format_tree(expression, ColumnStyle::kName);
}

Result<std::string> format_domain_check(const ast::Expression& condition) {
  return format_tree(condition, ColumnStyle::kValueKeyword);
}

Result<std::string> format_qualified_expression(const ast::Expression& condition) {
  return format_tree(condition, ColumnStyle::kQualifiedName);
}

}  // namespace quorate
