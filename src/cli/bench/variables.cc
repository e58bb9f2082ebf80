#include "cli/bench/variables.h"

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/check.h"

namespace quorate::bench {
namespace {

constexpr std::uint64_t kOddMultiplier = 0x9E37'79B9'7F4A'7C15;
constexpr std::uint64_t kInverseMultiplier = 0xF1DE'83E1'9937'733D;
static_assert(kOddMultiplier * kInverseMultiplier == 1);

VariablePointer find_variable(std::string_view name) {
  static const std::map<std::string_view, VariablePointer> kVariables = {
      {"region_id", &Variables::region_id},
      {"other_region_id", &Variables::other_region_id},
      {"depot_id", &Variables::depot_id},
      {"shipment_count", &Variables::shipment_count},
      {"request_id", &Variables::request_id},
      {"initial_request_id", &Variables::initial_request_id},
      {"tracking_code", &Variables::tracking_code},
      {"shipment_id", &Variables::shipment_id},
      {"account_id", &Variables::account_id},
      {"hub_id", &Variables::hub_id},
      {"route_id", &Variables::route_id},
      {"status", &Variables::status},
      {"amount_cents", &Variables::amount_cents},
      {"target_hub_id", &Variables::target_hub_id},
      {"low_hub_id", &Variables::low_hub_id},
      {"high_hub_id", &Variables::high_hub_id},
      {"delta", &Variables::delta},
      {"bulk_row_count", &Variables::bulk_row_count},
      {"range_first_id", &Variables::range_first_id},
      {"range_last_id", &Variables::range_last_id},
      {"range_first_code", &Variables::range_first_code},
      {"range_last_code", &Variables::range_last_code},
  };
  CHECK(kVariables.contains(name), "unknown variable :{}", name);
  return kVariables.at(name);
}

std::string replace_variables(std::string_view sql,
                              absl::FunctionRef<std::string(VariablePointer)> get_replacement) {
  std::string result;
  for (auto colon = sql.find(':'); colon != std::string_view::npos; colon = sql.find(':')) {
    result += sql.substr(0, colon);
    sql.remove_prefix(colon + 1);
    const auto name = sql.substr(0, sql.find_first_not_of("abcdefghijklmnopqrstuvwxyz_"));
    result += get_replacement(find_variable(name));
    sql.remove_prefix(name.size());
  }
  return result += sql;
}

}  // namespace

VariableGenerator::VariableGenerator(const Variables& constants, int scale, std::uint64_t seed)
    : variables_(constants), random_(seed) {
  variables_.initial_request_id = constants.request_id;
  variables_.shipment_count = scale * kShipmentsPerScale;
  variables_.account_count = scale * kAccountsPerScale;
  const std::vector<double> hub_weights = compute_zipf_weights(kHubCount, 1.1);
  hub_distribution_ = {hub_weights.begin(), hub_weights.end()};
}

const Variables& VariableGenerator::draw_variables() {
  const std::int64_t region_offset = draw_uniform(1, std::max(variables_.region_count - 1, 1L));
  variables_.other_region_id = (variables_.region_id + region_offset) % variables_.region_count;
  variables_.tracking_code = scramble_bits(++variables_.request_id);
  variables_.shipment_id = draw_skewed(variables_.shipment_count);
  variables_.account_id = draw_skewed(variables_.account_count);
  variables_.hub_id = draw_uniform(1, kHubCount);
  variables_.route_id = variables_.depot_id % kDepotsPerRegion * kHubCount + variables_.hub_id - 1;
  variables_.status = draw_uniform(1, 8);
  variables_.amount_cents = draw_uniform(300, 20'000);
  draw_transfer();
  return variables_;
}

std::int64_t VariableGenerator::draw_uniform(std::int64_t minimum, std::int64_t maximum) {
  return std::uniform_int_distribution(minimum, maximum)(random_);
}

std::int64_t VariableGenerator::draw_skewed(std::int64_t row_count) {
  const double exponent = std::uniform_real_distribution()(random_);
  const double rank = 100 * std::pow(1 + static_cast<double>(row_count) / 100, exponent) - 100.5;
  return scatter_rank(std::max<std::int64_t>(static_cast<std::int64_t>(rank), 0), row_count);
}

void VariableGenerator::draw_transfer() {
  const std::int64_t source = hub_distribution_(random_) + 1;
  std::int64_t target = hub_distribution_(random_) + 1;
  if (target == source) target = source % kHubCount + 1;
  variables_.target_hub_id = target;
  variables_.low_hub_id = std::min(source, target);
  variables_.high_hub_id = std::max(source, target);
  variables_.delta = target < source ? 1 : -1;
}

std::int64_t scramble_bits(std::int64_t value) {
  // Multiplying by an odd number and folding the high half into the low one are both invertible.
  const std::uint64_t product = static_cast<std::uint64_t>(value) * kOddMultiplier;
  return static_cast<std::int64_t>((product ^ (product >> 32U)) * kOddMultiplier);
}

std::int64_t unscramble_bits(std::int64_t value) {
  const std::uint64_t folded = static_cast<std::uint64_t>(value) * kInverseMultiplier;
  return static_cast<std::int64_t>((folded ^ (folded >> 32U)) * kInverseMultiplier);
}

std::int64_t scatter_rank(std::int64_t rank, std::int64_t row_count) {
  // The multiplier is prime, so it permutes the ranks.
  return rank * 2'654'435'761 % row_count;
}

std::vector<double> compute_zipf_weights(std::int64_t count, double exponent) {
  std::vector<double> weights;
  for (std::int64_t rank = 1; rank <= count; ++rank) {
    weights.push_back(std::pow(rank, -exponent));
  }
  return weights;
}

ParameterizedSql parameterize_sql(std::string_view sql) {
  ParameterizedSql result;
  result.sql = replace_variables(sql, [&](VariablePointer variable) {
    result.parameters.push_back(variable);
    return fmt::format("${}", result.parameters.size());
  });
  return result;
}

std::string substitute_variables(std::string_view sql, const Variables& variables) {
  return replace_variables(
      sql, [&](VariablePointer variable) { return std::to_string(variables.*variable); });
}

}  // namespace quorate::bench
