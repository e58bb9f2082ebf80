#include "types/datetime/interval_parser.h"

#include <cmath>
#include <optional>

#include "types/datetime/calendar.h"
#include "types/datetime/datetime_parser.h"
#include "types/datetime/time_unit.h"
#include "types/text.h"
#include "types/typmod.h"

namespace quorate {
namespace {

using enum TimeUnit;

constexpr std::size_t kMaxInputBytes = 256;

// A decimal number. Both parts are magnitudes.
struct Quantity {
  int sign = 1;
  std::int64_t whole = 0;
  std::string_view fraction;  // Empty, or with its decimal point.
};

TimeUnit get_default_unit(std::uint32_t fields) {
  if ((fields & kIntervalSecondBit) != 0) return kSecond;
  if ((fields & kIntervalMinuteBit) != 0) return kMinute;
  if ((fields & kIntervalHourBit) != 0) return kHour;
  if ((fields & kIntervalDayBit) != 0) return kDay;
  return (fields & kIntervalMonthBit) != 0 ? kMonth : kYear;
}

class IntervalParser {
 public:
  IntervalParser(std::string_view text, std::int32_t typmod)
      : text_(text), fields_(get_interval_fields(typmod)), scanner_(text) {}

  Result<Interval> parse_value() {
    TRY(require(text_.size() <= kMaxInputBytes));
    TRY(scanner_.consume_character('P') ? scan_iso_fields() : scan_verbose_fields());
    TRY(require(used_units_ != 0));
    const Result<Interval> interval =
        check_interval(sign_ * months_, sign_ * days_, sign_ * microseconds_);
    TRY(require_in_range(interval.has_value()));
    return *interval;
  }

 private:
  [[nodiscard]] Result<void> require(bool is_valid) const {
    if (!is_valid) return make_syntax_error(TypeId::kInterval, text_);
    return {};
  }

  [[nodiscard]] Result<void> require_in_range(bool is_in_range) const {
    if (is_in_range) return {};
    return make_error(ErrorCode::kIntervalFieldOverflow,
                      "interval field value out of range: \"{}\"", text_);
  }

  Result<Quantity> scan_unsigned_quantity() {
    const std::string_view digits = scanner_.take_while(is_digit);
    Quantity quantity;
    if (scanner_.peek_character() == '.') {
      quantity.fraction =
          scanner_.take_bytes(scanner_.get_remainder().find_first_not_of(kDecimalDigits, 1));
    }
    TRY(require(quantity.fraction.empty() ? !digits.empty() : quantity.fraction != "."));
    const auto whole = parse_number<std::int64_t>(digits.empty() ? "0" : digits);
    TRY(require_in_range(whole.has_value()));
    quantity.whole = whole.value_or(0);
    return quantity;
  }

  Result<Quantity> scan_quantity() {
    const bool has_sign = scanner_.peek_character() == '+' || scanner_.peek_character() == '-';
    const bool is_negative = scanner_.consume_sign();
    TRY(require(!has_sign || is_digit(scanner_.peek_character())));
    Quantity quantity = TRY(scan_unsigned_quantity());
    quantity.sign = is_negative ? -1 : 1;
    return quantity;
  }

  Result<void> scan_iso_fields() {
    bool is_time_part = false;
    while (!scanner_.is_at_end()) {
      if (!is_time_part && scanner_.consume_character('T')) {
        is_time_part = true;
        continue;
      }
      TRY(require(scanner_.peek_character() != '+'));
      const Quantity quantity = TRY(scan_quantity());
      const std::string_view designators = is_time_part ? "HMS" : "YMWD";
      const std::array units = is_time_part ? std::array{kHour, kMinute, kSecond, kSecond}
                                            : std::array{kYear, kMonth, kWeek, kDay};
      const std::size_t index = designators.find(scanner_.peek_character());
      TRY(require(index != std::string_view::npos));
      scanner_.take_bytes(1);
      TRY(add_quantity(quantity, units.at(index)));
    }
    return {};
  }

  void skip_separators() {
    scanner_.take_while([](char character) {
      return is_whitespace(character) || character == ',' || character == '@';
    });
  }

  Result<void> scan_verbose_fields() {
    for (skip_separators(); !scanner_.is_at_end(); skip_separators()) {
      if (is_letter(scanner_.peek_character())) {
        sign_ = -1;
        return require(convert_to_lower(trim_whitespace(scanner_.get_remainder())) == "ago");
      }
      const Quantity quantity = TRY(scan_quantity());
      if (scanner_.consume_character(':')) {
        TRY(scan_clock_time(quantity));
      } else if (scanner_.consume_character('-')) {
        TRY(scan_years_and_months(quantity));
      } else {
        TRY(add_quantity(quantity, TRY(scan_unit())));
      }
    }
    return {};
  }

  Result<TimeUnit> scan_unit() {
    scanner_.skip_whitespace();
    if (scanner_.is_at_end()) return get_default_unit(fields_);
    const std::string word = convert_to_lower(scanner_.take_while(is_letter));
    if (word.empty()) {
      // A number without a unit counts days if a clock time follows it.
      TextScanner next_field = scanner_;
      next_field.consume_sign();
      TRY(require(!next_field.take_while(is_digit).empty() && next_field.consume_character(':')));
      return kDay;
    }
    const std::optional<TimeUnit> unit = find_time_unit(word);
    // PostgreSQL joins what directly follows a word to that word, except in forms like "1h30m".
    const char next = scanner_.peek_character();
    const bool is_joined = next == '-' || next == '.' || next == '+' ||
                           (is_digit(next) && (word.size() > 1 || word == "w" || word == "c"));
    TRY(require(unit && unit != kQuarter && !is_joined));
    return unit.value_or(kSecond);
  }

  Result<void> scan_years_and_months(Quantity years) {
    const Quantity months = TRY(scan_unsigned_quantity());
    TRY(require(years.fraction.empty() && months.fraction.empty()));
    TRY(require_in_range(months.whole < kMonthsPerYear));
    // The day of a date such as 2020-01-02 must not be read as a negative field.
    TRY(require(scanner_.peek_character() != '-'));
    months_ += years.sign * ((__int128{years.whole} * kMonthsPerYear) + months.whole);
    return mark_used(kMonth);
  }

  Result<void> scan_clock_time(Quantity first) {
    Quantity hours = first;
    Quantity minutes = TRY(scan_unsigned_quantity());
    Quantity seconds;
    if (scanner_.consume_character(':')) {
      seconds = TRY(scan_unsigned_quantity());
    } else if (!minutes.fraction.empty() || fields_ == (kIntervalMinuteBit | kIntervalSecondBit)) {
      seconds = std::exchange(minutes, std::exchange(hours, {}));
    }
    TRY(require(hours.fraction.empty() && minutes.fraction.empty()));
    TRY(require_in_range(minutes.whole < 60 && seconds.whole <= 60));
    // PostgreSQL reads fields from right to left, and a clock time replaces the microseconds that
    // fractions of the later fields have carried. Rejecting such input avoids either surprise.
    has_clock_time_ = true;
    microseconds_ += first.sign * ((__int128{hours.whole} * kMicrosecondsPerHour) +
                                   __int128{(minutes.whole * kMicrosecondsPerMinute) +
                                            (seconds.whole * kMicrosecondsPerSecond) +
                                            parse_second_fraction(seconds.fraction)});
    for (const TimeUnit unit : {kHour, kMinute, kSecond, kMillisecond, kMicrosecond}) {
      TRY(mark_used(unit));
    }
    return {};
  }

  Result<void> mark_used(TimeUnit unit) {
    const std::uint32_t bit = 1U << static_cast<unsigned>(unit);
    TRY(require((used_units_ & bit) == 0));
    used_units_ |= bit;
    return {};
  }

  // A fraction of a year is rounded to months. Any other fraction is carried to smaller fields.
  Result<void> add_quantity(Quantity quantity, TimeUnit unit) {
    const __int128 whole = __int128{quantity.sign} * quantity.whole;
    const double fraction = quantity.sign * parse_number<double>(quantity.fraction).value_or(0);
    const std::int64_t length = get_unit_length(unit);
    TRY(require(fraction == 0 || !has_clock_time_));
    if (unit > kMonth) {
      months_ += (whole * length) + std::llrint(fraction * static_cast<double>(length));
    } else if (unit == kMonth) {
      months_ += whole;
      add_fractional_days(fraction * kDaysPerMonth);
    } else if (unit >= kDay) {
      const std::int64_t day_count = length / kMicrosecondsPerDay;
      days_ += whole * day_count;
      add_fractional_days(fraction * static_cast<double>(day_count));
    } else {
      microseconds_ += whole * length;
      add_fractional_microseconds(fraction * static_cast<double>(length));
    }
    if (unit == kSecond && fraction != 0) {
      TRY(mark_used(kMillisecond));
      TRY(mark_used(kMicrosecond));
    }
    return mark_used(unit);
  }

  void add_fractional_days(double days) {
    days_ += static_cast<std::int64_t>(days);
    add_fractional_microseconds((days - std::trunc(days)) * kMicrosecondsPerDay);
  }

  // Rounds half toward zero.
  void add_fractional_microseconds(double microseconds) {
    const double whole = std::trunc(microseconds);
    microseconds_ += static_cast<std::int64_t>(whole) + std::llrint(microseconds - whole);
  }

  std::string_view text_;
  std::uint32_t fields_;
  TextScanner scanner_;
  std::uint32_t used_units_ = 0;
  bool has_clock_time_ = false;
  int sign_ = 1;
  __int128 months_ = 0;
  __int128 days_ = 0;
  __int128 microseconds_ = 0;
};

}  // namespace

Result<Interval> parse_interval(std::string_view text, std::int32_t typmod) {
  return IntervalParser(text, typmod).parse_value();
}

}  // namespace quorate
