#pragma once

#include <cstdint>
#include <random>
#include <string>
#include <string_view>
#include <vector>

namespace quorate::bench {

inline constexpr int kDefaultRegionCount = 6;
inline constexpr std::int64_t kDepotsPerRegion = 150;
inline constexpr std::int64_t kHubCount = 24;
// Per region and unit of scale.
inline constexpr std::int64_t kShipmentsPerScale = 10'000;
inline constexpr std::int64_t kAccountsPerScale = 1'000;
inline constexpr std::int64_t kRequestIdsPerClient = 1'000'000'000;

// The values that a statement can refer to, as ":name".
struct Variables {
  std::int64_t region_count = 0;
  std::int64_t region_id = 0;
  // Differs from region_id, unless region_count is 1.
  std::int64_t other_region_id = 0;
  std::int64_t client_index = 0;
  std::int64_t depot_id = 0;
  // Loaded rows per region.
  std::int64_t shipment_count = 0;
  std::int64_t account_count = 0;
  // Unique over all runs and clients, ascending per client, and at least shipment_count.
  std::int64_t request_id = 0;
  // The request_id before the client's first.
  std::int64_t initial_request_id = 0;
  // As unique as request_id, but in random order.
  std::int64_t tracking_code = 0;
  // Loaded rows. The one of rank k has a weight of about 1 / (k + 100).
  std::int64_t shipment_id = 0;
  std::int64_t account_id = 0;
  // Uniform over the depot's routes.
  std::int64_t hub_id = 0;
  std::int64_t route_id = 0;
  std::int64_t status = 0;
  std::int64_t amount_cents = 0;
  // A transfer between two Zipf-distributed hubs. delta is the change at the low one.
  std::int64_t target_hub_id = 0;
  std::int64_t low_hub_id = 0;
  std::int64_t high_hub_id = 0;
  std::int64_t delta = 0;
  std::int64_t bulk_row_count = 0;
  // The inclusive bounds of one range of a check. Those of shipment_id divide each region, and
  // those of tracking_code divide all regions together.
  std::int64_t range_first_id = 0;
  std::int64_t range_last_id = 0;
  std::int64_t range_first_code = 0;
  std::int64_t range_last_code = 0;
};

using VariablePointer = std::int64_t Variables::*;

// Draws the variables of one client's successive transactions.
class VariableGenerator {
 public:
  // Reads region_count, region_id, client_index, depot_id, request_id and bulk_row_count from
  // constants.
  VariableGenerator(const Variables& constants, int scale, std::uint64_t seed);

  // Changes region_id for the following calls of draw_variables.
  void draw_region() { variables_.region_id = draw_uniform(0, variables_.region_count - 1); }

  // The result is valid until the next call.
  const Variables& draw_variables();

 private:
  std::int64_t draw_uniform(std::int64_t minimum, std::int64_t maximum);
  std::int64_t draw_skewed(std::int64_t row_count);
  void draw_transfer();

  Variables variables_;
  std::mt19937_64 random_;
  std::discrete_distribution<std::int64_t> hub_distribution_;
};

// A bijection that gives consecutive values unrelated results.
std::int64_t scramble_bits(std::int64_t value);
std::int64_t unscramble_bits(std::int64_t value);

// Maps row_count consecutive ranks to different row indexes, so that busy rows are on many pages.
std::int64_t scatter_rank(std::int64_t rank, std::int64_t row_count);

// Returns rank^-exponent for the ranks 1 to count.
std::vector<double> compute_zipf_weights(std::int64_t count, double exponent);

// SQL in which each occurrence of a variable has become a parameter.
struct ParameterizedSql {
  std::string sql;
  std::vector<VariablePointer> parameters;
};

ParameterizedSql parameterize_sql(std::string_view sql);

// Replaces each variable in sql by its value.
std::string substitute_variables(std::string_view sql, const Variables& variables);

}  // namespace quorate::bench
