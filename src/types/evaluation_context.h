#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "types/character_type.h"
#include "types/time_zone.h"
#include "types/type.h"
#include "types/value.h"

namespace quorate {

// Converts microseconds since 1970-01-01 to the representation of timestamptz.
[[nodiscard]] constexpr std::int64_t make_timestamp_from_unix(std::int64_t unix_microseconds) {
  return unix_microseconds - 946'684'800'000'000;
}

// The catalog lookups behind the text forms of regclass, regnamespace and user types.
class ObjectNameResolver {
 public:
  virtual ~ObjectNameResolver() = default;

  // name is as the user wrote it: possibly quoted and qualified. For regtype, these two handle
  // only user types.
  virtual Result<std::uint32_t> resolve_oid(TypeId type, std::string_view name) = 0;
  virtual std::optional<std::string> find_name(TypeId type, std::uint32_t oid) = 0;

  // A regprocedure value holds a signature that does not depend on the session's search_path.
  virtual std::optional<std::string> find_stored_signature(std::uint32_t oid) {
    return find_name(TypeId::kRegprocedure, oid);
  }
  // Returns such a signature as the session must write it.
  virtual std::string format_stored_signature(std::string_view signature) {
    return std::string(signature);
  }

  // Returns the values of an enumerated type in their order.
  virtual std::span<const std::string> list_enum_values(TypeId type) = 0;

  // Fails with kUndefinedObject unless type is an existing composite type.
  virtual Result<std::vector<RecordField>> list_fields(TypeId type) = 0;

  // Fails if value, which can be NULL, violates a constraint of domain. For an array of a domain,
  // checks each element.
  virtual Result<void> check_domain(TypeId domain, const Value& value) = 0;
};

// A counter-mode generator: the output is a cryptographic hash of the seed and a counter, so a
// copy of the generator repeats it, and earlier output does not reveal later output. Seeding is
// as cheap as an assignment.
struct RandomGenerator {
  // Uniqueness of gen_random_uuid() requires a seed pair that no other transaction uses, such as
  // 64 random bits for each session, and a random number incremented for each transaction.
  std::uint64_t seed_high = 0;
  std::uint64_t seed_low = 0;
  std::uint64_t counter = 0;

  std::uint64_t generate_bits();
};

// The order of the fields of a date such as 02/01/27. kDefault reads as kMonthFirst, but says that
// the session has not chosen it.
enum class DateOrder : std::uint8_t { kDefault, kMonthFirst, kDayFirst, kYearFirst };

enum class IntervalStyle : std::uint8_t { kPostgres, kIso8601 };

// Everything besides its arguments that a function, cast or conversion depends on. Restoring the
// timestamps and the generator makes a re-execution compute the same values.
struct EvaluationContext {
  TimeZone time_zone;
  DateOrder date_order = DateOrder::kDefault;
  IntervalStyle interval_style = IntervalStyle::kPostgres;
  // Under DateOrder::kDefault, makes it an error if another order reads a date differently.
  bool rejects_ambiguous_dates = false;
  // Is false for a restore, because earlier releases stored json values of any depth.
  bool limits_json_depth = true;
  // Is true for a restore, because PostgreSQL and earlier releases round up to kEndTimestamp.
  bool accepts_end_timestamp = false;
  // Incremented by each date or time input whose value depends on the clock, time_zone or
  // date_order.
  mutable std::uint64_t session_dependent_input_count = 0;
  int extra_float_digits = 1;
  // That of the database.
  CharacterType character_type = CharacterType::kUnicode;
  // In the representation of timestamptz.
  std::int64_t transaction_timestamp = 0;
  std::int64_t statement_timestamp = 0;
  // The source of clock_timestamp(), which returns statement_timestamp if this is empty.
  std::function<std::int64_t()> read_clock;
  RandomGenerator random;
  // Without it, regclass and regnamespace are read and written as numbers.
  ObjectNameResolver* object_names = nullptr;
};

}  // namespace quorate
