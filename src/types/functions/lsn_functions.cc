#include "types/functions/registry.h"
#include "types/numeric/numeric.h"

namespace quorate {
namespace {

using enum TypeId;

__int128 get_position(std::int64_t lsn) {
  return static_cast<std::uint64_t>(lsn);
}

Value subtract_lsns(std::int64_t left, std::int64_t right) {
  return make_numeric(get_position(left) - get_position(right));
}

Result<std::int64_t> add_bytes(std::int64_t lsn, const Value& byte_count) {
  if (!is_finite_numeric(byte_count))
    return make_error(ErrorCode::kFeatureNotSupported, "cannot convert NaN or infinity to pg_lsn");
  const Value sum =
      TRY(round_numeric(TRY(add_numerics(make_numeric(get_position(lsn)), byte_count)), 0));
  // The offset makes every position a bigint.
  const Value shifted = TRY(add_numerics(sum, make_numeric(INT64_MIN)));
  if (const std::optional<std::int64_t> position = convert_numeric_to_integer(shifted))
    return static_cast<std::int64_t>(static_cast<__int128>(*position) - INT64_MIN);
  return make_error(ErrorCode::kInvalidParameterValue, "pg_lsn out of range");
}

}  // namespace

void register_lsn_functions(Registry& registry) {
  registry.add_operator("-", {kLsn, kLsn}, kNumeric, adapt<subtract_lsns>());
  registry.add_function("pg_wal_lsn_diff", {kLsn, kLsn}, kNumeric, adapt<subtract_lsns>());
  registry.add_operator("+", {kLsn, kNumeric}, kLsn, adapt<add_bytes>());
  registry.add_operator(
      "+", {kNumeric, kLsn}, kLsn,
      adapt([](const Value& count, std::int64_t lsn) { return add_bytes(lsn, count); }));
  registry.add_operator("-", {kLsn, kNumeric}, kLsn,
                        adapt([](std::int64_t lsn, const Value& count) {
                          return add_bytes(lsn, negate_numeric(count));
                        }));
}

}  // namespace quorate
