#include "sql/binder/index_time_zones.h"

#include "sql/parser/parser.h"
#include "types/time_zone.h"

namespace quorate {
namespace {

// A zone that is not a literal can be any zone.
std::uint32_t compute_operand_checksum(const ast::Expression& operand) {
  if (const auto* cast = std::get_if<ast::Cast>(&operand.node))
    return cast->type.name == "interval" ? 0 : compute_operand_checksum(operand.operands.front());
  const auto* literal = std::get_if<ast::Literal>(&operand.node);
  if (literal == nullptr) return TimeZone::compute_database_checksum();
  const Result<TimeZone> zone = TimeZone::parse_with_abbreviations(literal->text);
  return zone ? zone->compute_rule_checksum() : 0;
}

void append_checksums(const ast::Expression& expression, std::string& checksums) {
  const auto* call = std::get_if<ast::FunctionCall>(&expression.node);
  const auto& operands = expression.operands;
  if (call != nullptr && call->name.name == "timezone" && operands.size() == 2)
    checksums += fmt::format("{:08x}", compute_operand_checksum(operands.front()));
  for (const ast::Expression& operand : operands) {
    append_checksums(operand, checksums);
  }
}

}  // namespace

std::string get_time_zone_option_name(TreeId tree) {
  return fmt::format("time_zones.{}", static_cast<std::uint64_t>(tree));
}

Result<std::optional<std::string>> compute_time_zone_checksum(const IndexSchema& index) {
  std::string checksums;
  if (!index.predicate_sql.empty())
    append_checksums(TRY(parse_expression(index.predicate_sql)), checksums);
  for (const IndexColumn& column : index.columns) {
    if (column.expression)
      append_checksums(TRY(parse_expression(column.expression->sql)), checksums);
  }
  if (checksums.empty()) return std::nullopt;
  return checksums;
}

Result<bool> has_current_time_zones(const Catalog& catalog, const TableSchema& table,
                                    const IndexSchema& index) {
  const ObjectOption* option =
      catalog.find_option({table.id}, get_time_zone_option_name(index.tree));
  return option == nullptr || option->value == TRY(compute_time_zone_checksum(index));
}

}  // namespace quorate
