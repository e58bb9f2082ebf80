#include "sql/plan_cache/query_template.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "types/wire_format.h"

namespace quorate {
namespace {

// A full cache is emptied. Each template is charged for its text and a constant.
constexpr std::size_t kMaxChargedBytes = std::size_t{2} << 20U;
constexpr std::size_t kBytesPerTemplate = 512;
// If a fixed literal keeps changing, further templates would not be used again.
constexpr std::size_t kMaxVariantCount = 16;

// An error of these statements has no position, which would refer to another text.
bool is_transaction_control(const ast::Statement& statement) {
  const auto* utility = std::get_if<ast::UtilityStatement>(&statement.body);
  return utility != nullptr && (std::holds_alternative<ast::BeginTransaction>(utility->body) ||
                                std::holds_alternative<ast::EndTransaction>(utility->body));
}

Value unquote_string(std::string_view literal) {
  const std::string_view text = literal.substr(1, literal.size() - 2);
  if (text.find('\'') == std::string_view::npos) return Value::from_string(text);
  return Value::from_string(absl::StrReplaceAll({text.data(), text.size()}, {{"''", "'"}}));
}

std::optional<Value> read_literal(const LiteralToken& literal, bool is_negative,
                                  const EvaluationContext& context) {
  if (literal.type == TypeId::kText) return unquote_string(literal.text);
  const std::string_view text = is_negative ? literal.get_signed_text() : literal.text;
  // The minimum of an integer type has a narrower type than its absolute value.
  if (is_negative && get_number_type(text) != literal.type) return std::nullopt;
  Result<Value> value = parse_text({literal.type}, text, context);
  return value ? std::optional(std::move(*value)) : std::nullopt;
}

}  // namespace

std::shared_ptr<const QueryTemplate> QueryTemplate::create(std::string_view sql,
                                                           std::span<const LiteralToken> literals) {
  Result<std::vector<ast::Statement>> statements = parse_statements(sql);
  if (!statements || statements->empty()) return nullptr;
  const auto source = std::make_shared<const std::string>(sql);
  auto result = std::make_shared<QueryTemplate>();
  std::vector<bool> is_parameter(literals.size());
  for (ast::Statement& statement : *statements) {
    std::vector<LiteralParameter>& parameters = result->parameters_.emplace_back();
    if (auto* query = std::get_if<ast::QueryPointer>(&statement.body)) {
      parameters = parameterize_query(*query, sql, literals);
    } else if (!is_transaction_control(statement)) {
      return nullptr;
    }
    std::vector<Type> types;
    for (const LiteralParameter& parameter : parameters) {
      is_parameter[parameter.literal_index] = true;
      types.push_back({literals[parameter.literal_index].type});
    }
    result->statements_.push_back(
        std::make_shared<ParsedStatement>(source, std::move(statement), std::move(types)));
  }
  for (std::size_t index = 0; index < literals.size(); ++index) {
    if (!is_parameter[index]) result->fixed_literals_.emplace_back(index, literals[index].text);
  }
  return result;
}

bool QueryTemplate::matches_literals(std::span<const LiteralToken> literals) const {
  return std::ranges::all_of(fixed_literals_, [&](const auto& fixed) {
    return literals[fixed.first].text == fixed.second;
  });
}

bool QueryTemplate::bind_literals(std::size_t statement_index, const Plan& plan,
                                  std::span<const LiteralToken> literals,
                                  EvaluationContext& context, ParameterValues& values) const {
  const std::vector<LiteralParameter>& parameters = parameters_[statement_index];
  if (plan.has_index_with_constant && !parameters.empty()) return false;
  values.reserve(plan.parameter_types.size());
  for (const LiteralParameter& parameter : parameters) {
    std::optional<Value> value =
        read_literal(literals[parameter.literal_index], parameter.is_negative, context);
    if (!value) return false;
    values.push_back(std::move(*value));
  }
  for (const plan::LiteralCast& conversion : plan.literal_casts) {
    Result<Value> value = conversion.cast.apply(values[conversion.source_index], context);
    if (!value) return false;
    values.push_back(std::move(*value));
  }
  return true;
}

TemplateMatch QueryTemplateCache::find_template(std::string_view sql) {
  if (!StatementCache::is_cacheable(sql) || !scan_literals(sql, scanned_)) return {};
  if (const auto entry = variants_by_shape_.find(scanned_.shape);
      entry != variants_by_shape_.end()) {
    const Variants& variants = entry->second;
    for (const std::shared_ptr<const QueryTemplate>& variant : variants) {
      if (variant->matches_literals(scanned_.literals)) return {variant, scanned_.literals};
    }
    if (variants.empty() || variants.size() >= kMaxVariantCount) return {};
  } else if (!record_shape(scanned_.shape)) {
    return {};
  }
  // Parsing can suspend, and other sessions then overwrite scanned_.
  ScannedText scanned = scanned_;
  std::shared_ptr<const QueryTemplate> query_template =
      QueryTemplate::create(sql, scanned.literals);
  add_template(scanned.shape, query_template, sql.size());
  return {std::move(query_template), std::move(scanned.literals)};
}

bool QueryTemplateCache::record_shape(std::string_view shape) {
  const auto hash = static_cast<std::uint32_t>(std::hash<std::string_view>()(shape));
  return std::exchange(recent_shape_hashes_[hash % recent_shape_hashes_.size()], hash) == hash;
}

void QueryTemplateCache::add_template(const std::string& shape,
                                      const std::shared_ptr<const QueryTemplate>& query_template,
                                      std::size_t text_bytes) {
  if (charged_bytes_ > kMaxChargedBytes) {
    variants_by_shape_.clear();
    charged_bytes_ = 0;
  }
  charged_bytes_ += kBytesPerTemplate + text_bytes;
  Variants& variants = variants_by_shape_[shape];
  if (query_template) variants.push_back(query_template);
}

}  // namespace quorate
