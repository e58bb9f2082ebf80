// What the parts of the TPC-C workload share. Clause numbers refer to revision 5.11 of the
// specification. A region of the load generator is a warehouse.

#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "cli/bench/workload.h"

namespace quorate::bench::tpcc {

inline constexpr std::int64_t kItemCount = 100'000;
inline constexpr std::int64_t kDistrictsPerWarehouse = 10;
inline constexpr std::int64_t kCustomersPerDistrict = 3'000;
inline constexpr std::int64_t kLastNameCount = 1'000;

// The constants C of NURand for last names. Clause 2.1.6.1 restricts their difference.
inline constexpr std::int64_t kLoadLastNameOffset = 40;
inline constexpr std::int64_t kRunLastNameOffset = 120;

inline std::int64_t get_warehouse_id(const Variables& variables) {
  return variables.region_id + 1;
}

// Requires 0 <= number < kLastNameCount (clause 4.3.2.3).
std::string format_last_name(std::int64_t number);

// The random values of one row or transaction. Equal variables give equal sequences.
class RandomValues {
 public:
  explicit RandomValues(const Variables& variables)
      : state_(static_cast<std::uint64_t>(variables.tracking_code)) {}

  // All bounds are inclusive.
  std::int64_t draw_uniform(std::int64_t minimum, std::int64_t maximum);
  bool draw_bernoulli(int percent) { return draw_uniform(1, 100) <= percent; }
  std::string draw_letters(std::int64_t minimum_length, std::int64_t maximum_length);
  // Returns a decimal literal with two fractional digits.
  std::string draw_amount(std::int64_t minimum_cents, std::int64_t maximum_cents);

  std::int64_t draw_district_id() { return draw_uniform(1, kDistrictsPerWarehouse); }
  std::int64_t draw_line_count() { return draw_uniform(5, 15); }
  std::int64_t draw_customer_id() { return draw_nonuniform(1023, 1, kCustomersPerDistrict, 613); }
  std::int64_t draw_item_id() { return draw_nonuniform(8191, 1, kItemCount, 4099); }
  std::string draw_last_name(std::int64_t offset) {
    return format_last_name(draw_nonuniform(255, 0, kLastNameCount - 1, offset));
  }

 private:
  // NURand(mask, minimum, maximum) with C = offset (clause 2.1.6).
  std::int64_t draw_nonuniform(std::int64_t mask, std::int64_t minimum, std::int64_t maximum,
                               std::int64_t offset);

  std::uint64_t state_;
};

struct District {
  std::int64_t warehouse_id = 0;
  std::int64_t id = 0;
};

struct OrderLine {
  std::int64_t item_id = 0;
  std::int64_t supply_warehouse_id = 0;
  std::int64_t quantity = 0;

  auto operator<=>(const OrderLine&) const = default;
};

std::vector<OrderLine> draw_order_lines(RandomValues& random, const Variables& variables);
// Returns that of a customer who pays at district.
District draw_customer_district(RandomValues& random, const Variables& variables,
                                District district);

std::map<std::string, TransactionClass> define_classes();

}  // namespace quorate::bench::tpcc
