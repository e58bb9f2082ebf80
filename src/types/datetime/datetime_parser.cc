#include "types/datetime/datetime_parser.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>
#include <optional>

#include "types/datetime/calendar.h"
#include "types/text.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxInputBytes = 128;
constexpr std::int64_t kMaxOffsetHours = 15;

// Saturates, so that the range check of the field rejects a number that is too long.
std::int64_t parse_field(std::string_view digits) {
  if (digits.empty()) return 0;
  return parse_number<std::int32_t>(digits).value_or(std::numeric_limits<std::int32_t>::max());
}

// Returns the index of word, or of the name that it abbreviates to three letters.
std::optional<int> find_name(std::span<const std::string_view> names, std::string_view word) {
  const auto name = std::ranges::find_if(names, [word](std::string_view candidate) {
    return word == candidate || word == candidate.substr(0, 3);
  });
  if (name == names.end()) return std::nullopt;
  return static_cast<int>(name - names.begin());
}

std::optional<int> find_month(std::string_view word) {
  const std::optional<int> index = find_name(kMonthNames, word == "sept" ? "sep" : word);
  return index ? std::optional(*index + 1) : std::nullopt;
}

bool is_date_separator(char character) {
  return character == '-' || character == '/' || character == '.';
}

// Collects the fields of the input, which can come in any order, and then combines them.
class DatetimeParser {
 public:
  DatetimeParser(TypeId type, std::string_view text, const EvaluationContext& context)
      : type_(type), text_(text), context_(context), scanner_(text) {}

  Result<std::int64_t> parse_value() {
    TRY(require(text_.size() <= kMaxInputBytes));
    while (skip_separators()) {
      TRY(scan_field());
    }
    if (special_timestamp_) return build_special_value(*special_timestamp_);
    const std::int64_t time = TRY(build_time());
    if (type_ == TypeId::kTime) {
      if (has_date()) TRY(build_full_date());
      TRY(require(time_.has_value()));
      return time;
    }
    const std::int64_t date = TRY(build_full_date());
    if (type_ == TypeId::kDate) return date;
    __int128 timestamp = (__int128{date} * kMicrosecondsPerDay) + time;
    if (type_ == TypeId::kTimestampTz) {
      if (!zone_) ++context_.session_dependent_input_count;
      // The local time of one of the last timestamps can be out of range.
      const std::int64_t local =
          TRY(check_timestamp(std::min<__int128>(timestamp, kEndTimestamp - 1)));
      timestamp -= __int128{(zone_ ? *zone_ : context_.time_zone).get_offset_at_local(local)} *
                   kMicrosecondsPerSecond;
    }
    if (timestamp == kEndTimestamp && context_.accepts_end_timestamp) return kEndTimestamp;
    return check_timestamp(timestamp);
  }

 private:
  [[nodiscard]] Result<void> require(bool is_valid) const {
    if (!is_valid) return make_syntax_error(type_, text_);
    return {};
  }

  [[nodiscard]] Result<void> require_in_range(bool is_in_range) const {
    if (is_in_range) return {};
    return make_error(ErrorCode::kDatetimeFieldOverflow,
                      "date/time field value out of range: \"{}\"", text_);
  }

  template <typename T>
  Result<void> set_once(std::optional<T>& field, T value) {
    TRY(require(!field));
    field = std::move(value);
    return {};
  }

  // Returns whether a field follows.
  bool skip_separators() {
    scanner_.take_while(
        [](char character) { return is_whitespace(character) || character == ','; });
    return !scanner_.is_at_end();
  }

  [[nodiscard]] bool has_date() const { return !date_numbers_.empty() || month_ || date_; }
  [[nodiscard]] bool has_complete_date() const {
    return date_ || date_numbers_.size() + (month_ ? 1 : 0) >= 3;
  }

  Result<void> scan_field() {
    ++field_count_;
    const char first = scanner_.peek_character();
    if (is_digit(first)) return scan_number();
    if (is_letter(first)) return scan_word();
    TRY(require(first == '+' || first == '-'));
    const bool is_negative = scanner_.consume_sign();
    if (is_digit(scanner_.peek_character())) return scan_offset(is_negative);
    TRY(require(is_negative && convert_to_lower(scanner_.take_while(is_letter)) == "infinity"));
    return set_once(special_timestamp_, kMinusInfinityTimestamp);
  }

  Result<void> scan_number() {
    const std::string_view digits = scanner_.take_while(is_digit);
    if (scanner_.peek_character() == ':') return scan_time(digits);
    const bool is_compact_time = (digits.size() == 4 || digits.size() == 6) &&
                                 (has_complete_date() || (type_ == TypeId::kTime && !has_date() &&
                                                          scanner_.peek_character() != '-'));
    if (is_compact_time) {
      return set_time(digits.substr(0, 2), digits.substr(2, 2), digits.substr(4),
                      digits.size() == 6 ? scan_fraction() : "");
    }
    if (is_date_separator(scanner_.peek_character())) return scan_separated_date(digits);
    if (digits.size() >= 6 && !has_date()) {
      const std::size_t year_size = digits.size() - 4;
      date_numbers_ = {digits.substr(0, year_size), digits.substr(year_size, 2),
                       digits.substr(year_size + 2)};
      is_year_first_ = true;
      return {};
    }
    // A day or a year next to the name of a month.
    TRY(require(digits.size() < 6));
    requires_month_name_ = true;
    return add_date_part(digits);
  }

  // Scans the second and third part of a date such as 2024-03-01 or 1-Mar-2024.
  Result<void> scan_separated_date(std::string_view first_part) {
    TRY(require(!has_date() && !time_));
    TRY(add_date_part(first_part));
    const char separator = scanner_.peek_character();
    for (int part_index = 1; part_index < 3; ++part_index) {
      TRY(require(scanner_.consume_character(separator)));
      TRY(add_date_part(is_digit(scanner_.peek_character()) ? scanner_.take_while(is_digit)
                                                            : scanner_.take_while(is_letter)));
    }
    const char next = scanner_.peek_character();
    return require(!is_date_separator(next) &&
                   (next != '+' || (!month_ && type_ != TypeId::kTime)));
  }

  Result<void> add_date_part(std::string_view part) {
    TRY(require(!part.empty() && !has_complete_date()));
    if (is_digit(part.front())) {
      // PostgreSQL reads three digits after a year as the day of that year.
      TRY(require(part.size() != 3 || date_numbers_.size() != 1 || date_numbers_[0].size() < 3));
      date_numbers_.push_back(part);
      return {};
    }
    const std::optional<int> month = find_month(convert_to_lower(part));
    TRY(require(month.has_value()));
    return set_once(month_, month.value_or(0));
  }

  std::string_view scan_fraction() {
    if (scanner_.peek_character() != '.') return "";
    return scanner_.take_bytes(scanner_.get_remainder().find_first_not_of(kDecimalDigits, 1));
  }

  Result<void> scan_time(std::string_view first) {
    scanner_.consume_character(':');
    const std::string_view second = scanner_.take_while(is_digit);
    TRY(require(!second.empty()));
    if (scanner_.peek_character() == '.') return set_time("", first, second, scan_fraction());
    if (!scanner_.consume_character(':')) return set_time(first, second, "", "");
    const std::string_view third = scanner_.take_while(is_digit);
    TRY(require(!third.empty()));
    return set_time(first, second, third, scan_fraction());
  }

  Result<void> set_time(std::string_view hour, std::string_view minute, std::string_view second,
                        std::string_view fraction) {
    TRY(require(fraction != "."));
    TRY(require_in_range(parse_field(hour) <= 24 && parse_field(minute) < 60 &&
                         parse_field(second) <= 60));
    const std::int64_t time = (parse_field(hour) * kMicrosecondsPerHour) +
                              (parse_field(minute) * kMicrosecondsPerMinute) +
                              (parse_field(second) * kMicrosecondsPerSecond) +
                              parse_second_fraction(fraction);
    TRY(require_in_range(time <= kMicrosecondsPerDay));
    hour_ = parse_field(hour);
    return set_once(time_, time);
  }

  // Scans hh, hhmm, hh:mm or hh:mm:ss.
  Result<void> scan_offset(bool is_negative) {
    const std::string_view digits = scanner_.take_while(is_digit);
    const bool is_compact = digits.size() > 2 && scanner_.peek_character() != ':';
    const auto scan_next_field = [this] {
      return scanner_.consume_character(':') ? parse_field(scanner_.take_while(is_digit)) : 0;
    };
    const std::int64_t hours = is_compact ? parse_field(digits) / 100 : parse_field(digits);
    const std::int64_t minutes = is_compact ? parse_field(digits) % 100 : scan_next_field();
    const std::int64_t seconds = scan_next_field();
    if (hours > kMaxOffsetHours || minutes >= 60 || seconds >= 60) {
      return make_error(ErrorCode::kInvalidTimeZoneDisplacement,
                        "time zone displacement out of range: \"{}\"", text_);
    }
    const auto offset = static_cast<std::int32_t>((((hours * 60) + minutes) * 60) + seconds);
    return set_once(zone_, TimeZone::from_offset(is_negative ? -offset : offset));
  }

  Result<void> scan_word() {
    const std::string word = convert_to_lower(scanner_.take_while(is_letter));
    if (word == "t") {
      return require(type_ != TypeId::kTime && has_complete_date() &&
                     is_digit(scanner_.peek_character()));
    }
    if (word == "am" || word == "pm") return set_once(is_afternoon_, word == "pm");
    if (word == "ad" || word == "bc") return set_once(is_before_christ_, word == "bc");
    if (word == "infinity") return set_once(special_timestamp_, kInfinityTimestamp);
    if (word == "epoch") return set_once(special_timestamp_, kUnixEpochTimestamp);
    if (word == "now") return set_now();
    if (word == "yesterday") return set_relative_date(-1);
    if (word == "today") return set_relative_date(0);
    if (word == "tomorrow") return set_relative_date(1);
    if (const std::optional<int> weekday = find_name(kWeekdayNames, word)) {
      return set_once(weekday_, *weekday);
    }
    if (!find_month(word)) return scan_zone_name(word);
    return is_date_separator(scanner_.peek_character()) ? scan_separated_date(word)
                                                        : add_date_part(word);
  }

  Result<void> scan_zone_name(const std::string& prefix) {
    const std::string_view suffix = scanner_.take_while(
        [](char character) { return !is_whitespace(character) && character != ','; });
    // Almost any letters and digits form a POSIX zone, and so would hide a typing error.
    TRY(require(suffix.empty() || suffix.starts_with('/') || (time_ && prefix.size() >= 3)));
    Result<TimeZone> zone = TimeZone::parse_with_abbreviations(prefix + std::string(suffix));
    TRY(require(zone || suffix.starts_with('/')));
    // The offset of a zone with rules depends on the date.
    TRY(require(type_ != TypeId::kTime || has_date() || !suffix.starts_with('/')));
    return set_once(zone_, TRY(std::move(zone)));
  }

  [[nodiscard]] std::int64_t read_clock() const {
    ++context_.session_dependent_input_count;
    return context_.transaction_timestamp;
  }

  Result<void> set_now() {
    const std::int64_t now = read_clock();
    if (type_ == TypeId::kTimestampTz) return set_once(special_timestamp_, now);
    const std::int64_t local = TRY(convert_utc_to_local(now, context_.time_zone));
    TRY(set_relative_date(0));
    return set_once(time_, get_time_of(local));
  }

  Result<void> set_relative_date(int days_from_today) {
    TRY(require(!has_date()));
    const auto now = TRY(convert_utc_to_local(read_clock(), context_.time_zone));
    date_ = get_date_of(now) + days_from_today;
    return {};
  }

  [[nodiscard]] Result<std::int64_t> build_special_value(std::int64_t timestamp) const {
    TRY(require(field_count_ == 1 && type_ != TypeId::kTime));
    return type_ == TypeId::kDate ? convert_timestamp_to_date(timestamp) : timestamp;
  }

  [[nodiscard]] Result<std::int64_t> build_time() const {
    if (!is_afternoon_) return time_.value_or(0);
    TRY(require_in_range(hour_ <= 12));
    const std::int64_t hour = (hour_ % 12) + (*is_afternoon_ ? 12 : 0);
    return time_.value_or(0) + ((hour - hour_) * kMicrosecondsPerHour);
  }

  [[nodiscard]] Result<std::int64_t> build_year(std::string_view digits) const {
    const std::int64_t year = parse_field(digits);
    const bool is_before_christ = is_before_christ_.value_or(false);
    if (digits.size() <= 2 && !is_before_christ) return year + (year < 70 ? 2000 : 1900);
    TRY(require_in_range(year > 0));
    return is_before_christ ? 1 - year : year;
  }

  [[nodiscard]] Result<std::int64_t> build_full_date() const {
    TRY(require(has_complete_date() && (month_ || !requires_month_name_)));
    if (date_) {
      TRY(require(!is_before_christ_));
      return *date_;
    }
    if (date_numbers_.front().size() > 2) return build_ordered_date(DateOrder::kYearFirst);
    if (is_year_first_) return build_compact_date();
    ++context_.session_dependent_input_count;
    if (month_) {
      const bool is_year_first =
          context_.date_order == DateOrder::kYearFirst && date_numbers_.back().size() <= 2;
      return build_ordered_date(is_year_first ? DateOrder::kYearFirst : DateOrder::kMonthFirst);
    }
    Result<std::int64_t> date = build_ordered_date(context_.date_order);
    if (date && context_.date_order == DateOrder::kDefault && context_.rejects_ambiguous_dates &&
        has_other_reading(*date)) {
      date = make_ambiguity_error();
    }
    if (!date) {
      date.error()->hint =
          "Choose the order with SET DateStyle = DMY, MDY or YMD, or write dates as YYYY-MM-DD.";
    }
    return date;
  }

  // As in PostgreSQL, six digits start with the year whatever the order of the session.
  [[nodiscard]] Result<std::int64_t> build_compact_date() const {
    const std::int64_t date = TRY(build_ordered_date(DateOrder::kYearFirst));
    if (!context_.rejects_ambiguous_dates || context_.date_order == DateOrder::kYearFirst ||
        !has_other_reading(date)) {
      return date;
    }
    Failure failure = make_ambiguity_error();
    failure.value()->hint = "For YYMMDD, run SET DateStyle = YMD. Other orders need separators.";
    return failure;
  }

  [[nodiscard]] bool has_other_reading(std::int64_t date) const {
    using enum DateOrder;
    return std::ranges::any_of(
        std::array{kMonthFirst, kDayFirst, kYearFirst},
        [&](DateOrder order) { return build_ordered_date(order).value_or(date) != date; });
  }

  [[nodiscard]] Failure make_ambiguity_error() const {
    return make_error(ErrorCode::kInvalidDatetimeFormat,
                      "the order of day, month and year is ambiguous in \"{}\"", text_);
  }

  [[nodiscard]] Result<std::int64_t> build_ordered_date(DateOrder order) const {
    // Becomes the month unless it has a name, the day, and the year.
    auto numbers = date_numbers_;
    if (order == DateOrder::kYearFirst) std::ranges::rotate(numbers, numbers.begin() + 1);
    if (order == DateOrder::kDayFirst) std::swap(numbers[0], numbers[1]);
    const Result<std::int64_t> date =
        build_date(TRY(build_year(numbers.back())), month_.value_or(parse_field(numbers.front())),
                   parse_field(numbers[numbers.size() - 2]));
    TRY(require_in_range(date.has_value()));
    return *date;
  }

  TypeId type_;
  std::string_view text_;
  const EvaluationContext& context_;
  TextScanner scanner_;
  int field_count_ = 0;

  absl::InlinedVector<std::string_view, 3> date_numbers_;
  bool is_year_first_ = false;
  bool requires_month_name_ = false;
  std::optional<int> month_;
  std::optional<int> weekday_;
  std::optional<bool> is_before_christ_;
  std::optional<std::int64_t> date_;  // Set by a word such as "today".

  std::optional<std::int64_t> time_;
  std::int64_t hour_ = 0;
  std::optional<bool> is_afternoon_;
  std::optional<TimeZone> zone_;
  std::optional<std::int64_t> special_timestamp_;
};

}  // namespace

Result<std::int64_t> parse_datetime(TypeId type, std::string_view text,
                                    const EvaluationContext& context) {
  return DatetimeParser(type, text, context).parse_value();
}

std::int64_t parse_second_fraction(std::string_view fraction) {
  return std::llrint(parse_number<double>(fraction).value_or(0) * kMicrosecondsPerSecond);
}

}  // namespace quorate
