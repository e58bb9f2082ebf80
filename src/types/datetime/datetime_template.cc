#include "types/datetime/datetime_template.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "types/datetime/calendar.h"
#include "types/datetime/datetime_format.h"
#include "types/numeric/numeric.h"
#include "types/text.h"

namespace quorate {
namespace {

using std::int64_t;

constexpr std::size_t kMaxTemplateBytes = 65536;

// All of PostgreSQL's patterns. A pattern comes before those that are a prefix of it.
constexpr auto kPatterns = std::to_array<std::string_view>(
    {"a.d.", "a.m.", "ad",  "am",   "b.c.", "bc",  "cc",    "day",   "ddd",  "dd",   "dy",
     "d",    "ff1",  "ff2", "ff3",  "ff4",  "ff5", "ff6",   "fx",    "hh24", "hh12", "hh",
     "iddd", "id",   "iw",  "iyyy", "iyy",  "iy",  "i",     "j",     "mi",   "mm",   "month",
     "mon",  "ms",   "of",  "p.m.", "pm",   "q",   "rm",    "sssss", "ssss", "ss",   "tm",
     "tzh",  "tzm",  "tz",  "us",   "ww",   "w",   "y,yyy", "yyyy",  "yyy",  "yy",   "y"});

struct Token {
  std::string_view pattern;  // In lower case. Empty for literal text.
  std::string_view text;     // As written.
  bool is_unpadded = false;
  std::string_view ordinal_suffix;  // "TH", "th" or empty.
};

std::string capitalize_word(std::string_view word) {
  return convert_to_upper(word.substr(0, 1)).append(word.substr(1));
}

// A pattern is written in lower case or upper case, and a name also with a capital.
std::string_view find_pattern(std::string_view format) {
  if (format.empty() || !is_letter(format.front())) return "";
  const char first_letter = absl::ascii_tolower(format.front());
  const auto* pattern = std::ranges::find_if(kPatterns, [&](std::string_view name) {
    if (name.front() != first_letter || name.size() > format.size() ||
        name.back() != absl::ascii_tolower(format[name.size() - 1])) {
      return false;
    }
    const bool is_name = name == "day" || name == "dy" || name.starts_with("mon");
    return format.starts_with(name) || format.starts_with(convert_to_upper(name)) ||
           (is_name && format.starts_with(capitalize_word(name)));
  });
  return pattern != kPatterns.end() ? *pattern : "";
}

std::string_view take_modifier(TextScanner& scanner, std::string_view upper,
                               std::string_view lower) {
  const std::string_view next = scanner.get_remainder().substr(0, 2);
  return next == upper || next == lower ? scanner.take_bytes(2) : "";
}

Result<std::vector<Token>> split_template(std::string_view format) {
  if (format.size() > kMaxTemplateBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded, "template exceeds the limit of {} bytes",
                      kMaxTemplateBytes);
  }
  std::vector<Token> tokens;
  tokens.reserve(format.size());
  bool is_quoted = false;
  for (TextScanner scanner(format); !scanner.is_at_end();) {
    Token token;
    if (!is_quoted) {
      token.is_unpadded = !take_modifier(scanner, "FM", "fm").empty();
      token.pattern = find_pattern(scanner.get_remainder());
    }
    if (!token.pattern.empty()) {
      token.text = scanner.take_bytes(token.pattern.size());
      token.ordinal_suffix = take_modifier(scanner, "TH", "th");
      if (token.ordinal_suffix.empty()) take_modifier(scanner, "SP", "SP");
    } else if (scanner.consume_character('"')) {
      is_quoted = !is_quoted;
    } else {
      const char next = scanner.peek_character(1);
      if (is_quoted ? next != '\0' : next == '"') scanner.consume_character('\\');
      token.text = scanner.take_bytes(1);
    }
    if (!token.text.empty()) tokens.push_back(token);
  }
  return tokens;
}

Failure make_unsupported_error(const Token& token) {
  return make_error(ErrorCode::kFeatureNotSupported,
                    "template pattern \"{}\" is not supported here", token.text);
}

struct Number {
  int64_t value;
  std::size_t width;
};

// What a template can show. An interval has neither date nor zone.
struct Moment {
  int64_t time = 0;
  std::optional<int64_t> date;
  int64_t year = 0;
  int64_t month = 0;
  int64_t day = 0;
  std::int32_t offset = 0;
  std::string zone_abbreviation;
};

std::optional<Number> get_time_number(std::string_view pattern, int64_t time) {
  const int64_t hour = time / kMicrosecondsPerHour;
  const int64_t fraction = time % kMicrosecondsPerSecond;
  if (pattern == "hh24") return Number{hour, 2};
  if (pattern == "hh12" || pattern == "hh") return Number{hour % 12 == 0 ? 12 : hour % 12, 2};
  if (pattern == "mi") return Number{time / kMicrosecondsPerMinute % 60, 2};
  if (pattern == "ss") return Number{time / kMicrosecondsPerSecond % 60, 2};
  if (pattern.starts_with("ssss")) return Number{time / kMicrosecondsPerSecond, 0};
  if (pattern == "ms") return Number{fraction / 1000, 3};
  if (pattern == "us") return Number{fraction, 6};
  if (!pattern.starts_with("ff")) return std::nullopt;
  const int digit_count = pattern.back() - '0';
  return Number{fraction / get_power_of_ten(6 - digit_count),
                static_cast<std::size_t>(digit_count)};
}

Number get_year_digits(int64_t year, std::size_t digit_count) {
  return {digit_count < 4 ? year % get_power_of_ten(static_cast<int>(digit_count)) : year,
          digit_count};
}

int64_t remove_era(int64_t year) {
  return year > 0 ? year : 1 - year;
}

std::optional<Number> get_date_number(std::string_view pattern, const Moment& moment) {
  if (pattern == "mm") return Number{moment.month, 2};
  if (pattern == "dd") return Number{moment.day, 2};
  if (std::string_view("yyyy").starts_with(pattern)) {
    return get_year_digits(moment.date ? remove_era(moment.year) : moment.year, pattern.size());
  }
  if (!moment.date) return std::nullopt;
  const int64_t date = *moment.date;
  const int day_of_year = absl::GetYearDay(convert_to_civil(date));
  if (pattern == "ddd") return Number{day_of_year, 3};
  if (pattern == "d") return Number{get_day_of_week(date) + 1, 1};
  if (pattern == "id") return Number{get_iso_day_of_week(date), 1};
  if (pattern == "w") return Number{(moment.day + 6) / 7, 1};
  if (pattern == "ww") return Number{(day_of_year + 6) / 7, 2};
  if (pattern == "iw") return Number{get_iso_week(date).week, 2};
  if (pattern == "q") return Number{(moment.month + 2) / 3, 1};
  if (pattern == "j") return Number{date - kJulianEpochDate, 0};
  if (!std::string_view("iyyy").starts_with(pattern)) return std::nullopt;
  return get_year_digits(remove_era(get_iso_week(date).year), pattern.size());
}

std::string_view get_ordinal_suffix(int64_t number) {
  static constexpr std::array kSuffixes = {"th", "st", "nd", "rd"};
  const auto last_digit = static_cast<std::size_t>(std::abs(number % 10));
  const bool is_regular = last_digit >= kSuffixes.size() || std::abs(number / 10 % 10) == 1;
  return kSuffixes.at(is_regular ? 0 : last_digit);
}

std::string match_case(std::string_view word, std::string_view example) {
  if (example == convert_to_lower(example)) return convert_to_lower(word);
  return example == convert_to_upper(example) ? convert_to_upper(word) : capitalize_word(word);
}

std::string format_number(const Token& token, Number number) {
  const bool is_fraction =
      token.pattern == "ms" || token.pattern == "us" || token.pattern.starts_with("ff");
  std::string text = number.value < 0 ? "-" : "";
  append_integer(std::abs(number.value), text,
                 token.is_unpadded && !is_fraction ? 0 : number.width);
  if (token.ordinal_suffix.empty()) return text;
  return text + match_case(get_ordinal_suffix(number.value), token.ordinal_suffix);
}

std::optional<std::string> format_word(const Token& token, const Moment& moment) {
  const std::string_view pattern = token.pattern;
  if (pattern == "am" || pattern == "pm") {
    return match_case(moment.time / kMicrosecondsPerHour % 24 >= 12 ? "pm" : "am", token.text);
  }
  if (!moment.date) return std::nullopt;
  if (pattern == "ad" || pattern == "bc") {
    return match_case(moment.year > 0 ? "ad" : "bc", token.text);
  }
  if (pattern == "tz") return match_case(moment.zone_abbreviation, token.text);
  if (pattern == "tzm") return fmt::format("{:02}", std::abs(moment.offset) / 60 % 60);
  if (pattern == "tzh" || (pattern == "of" && !token.is_unpadded)) {
    std::string offset;
    append_utc_offset(moment.offset, offset);
    return offset.substr(0, pattern == "tzh" ? 3 : 6);
  }
  const bool is_month = pattern.starts_with("mon");
  if (!is_month && pattern != "day" && pattern != "dy") return std::nullopt;
  const std::string name = match_case(
      is_month ? kMonthNames.at(static_cast<std::size_t>(moment.month - 1))
               : kWeekdayNames.at(static_cast<std::size_t>(get_day_of_week(*moment.date))),
      token.text);
  if (pattern == "mon" || pattern == "dy") return name.substr(0, 3);
  return token.is_unpadded ? name : fmt::format("{:9}", name);
}

Result<std::string> format_moment(const Moment& moment, std::string_view format) {
  std::string result;
  for (const Token& token : TRY(split_template(format))) {
    if (token.pattern.empty()) {
      result += token.text;
    } else if (const auto time_number = get_time_number(token.pattern, moment.time)) {
      result += format_number(token, *time_number);
    } else if (const auto date_number = get_date_number(token.pattern, moment)) {
      result += format_number(token, *date_number);
    } else if (const auto word = format_word(token, moment)) {
      result += *word;
    } else {
      return make_unsupported_error(token);
    }
  }
  return result;
}

// Reads the fields of a timestamp, keyed by a canonical pattern.
class TemplateParser {
 public:
  explicit TemplateParser(std::string_view text) : text_(text), scanner_(text) {}

  Result<int64_t> parse_timestamp(std::string_view format) {
    for (const Token& token : TRY(split_template(format))) {
      TRY(token.pattern.empty() ? scan_literal(token.text.front()) : scan_field(token));
    }
    TRY(require(trim_whitespace(scanner_.get_remainder()).empty()));
    return build_timestamp();
  }

 private:
  [[nodiscard]] Result<void> require(bool is_valid) const {
    if (is_valid) return {};
    return make_error(ErrorCode::kInvalidDatetimeFormat,
                      "\"{}\" does not match the template at offset {}", text_,
                      text_.size() - scanner_.get_remainder().size());
  }

  // Any separator matches any other.
  Result<void> scan_literal(char expected) {
    const auto is_separator = [](char character) {
      return character >= ' ' && character <= '~' && !is_letter(character) && !is_digit(character);
    };
    const char actual = scanner_.peek_character();
    TRY(require(actual == expected || (is_separator(actual) && is_separator(expected))));
    scanner_.take_bytes(1);
    return {};
  }

  Result<void> set_field(std::string_view pattern, int64_t value) {
    return require(fields_.emplace(pattern, value).second);
  }

  Result<void> scan_word(std::string_view pattern, std::span<const std::string_view> words,
                         std::size_t length) {
    const auto word = std::ranges::find_if(words, [&](std::string_view candidate) {
      candidate = candidate.substr(0, length);
      return convert_to_lower(scanner_.get_remainder().substr(0, candidate.size())) == candidate;
    });
    TRY(require(word != words.end()));
    scanner_.take_bytes(std::min(word->size(), length));
    return set_field(pattern, word - words.begin() + 1);
  }

  Result<void> scan_number(std::string_view pattern, std::size_t width) {
    const std::string_view digits = scanner_.take_bytes(
        std::min(width, scanner_.get_remainder().find_first_not_of(kDecimalDigits)));
    TRY(require(!digits.empty()));
    int64_t value = parse_number<int64_t>(digits).value_or(0);
    if (pattern == "yy") return set_field("yyyy", value + (value < 70 ? 2000 : 1900));
    if (pattern != "ms" && pattern != "us") return set_field(pattern, value);
    value *= get_power_of_ten(6 - static_cast<int>(digits.size()));
    return set_field("us", value);
  }

  Result<void> scan_field(const Token& token) {
    static constexpr auto kHalves = std::to_array<std::string_view>({"am", "pm"});
    const std::string_view pattern = token.pattern;
    scanner_.skip_whitespace();
    if (!token.ordinal_suffix.empty()) return make_unsupported_error(token);
    if (pattern == "mon") return scan_word("mm", kMonthNames, 3);
    if (pattern == "month") return scan_word("mm", kMonthNames, std::string_view::npos);
    if (pattern == "am" || pattern == "pm") return scan_word("am", kHalves, 2);
    if (pattern == "hh" || pattern == "hh12") return scan_number("hh", 2);
    if (pattern == "yyyy") return scan_number(pattern, 4);
    if (pattern == "ms") return scan_number(pattern, 3);
    if (pattern == "us") return scan_number(pattern, 6);
    for (const std::string_view two_digits : {"yy", "mm", "dd", "hh24", "mi", "ss"}) {
      if (pattern == two_digits) return scan_number(pattern, 2);
    }
    return make_unsupported_error(token);
  }

  [[nodiscard]] int64_t get_field(std::string_view pattern, int64_t default_value) const {
    const auto field = fields_.find(pattern);
    return field != fields_.end() ? field->second : default_value;
  }

  [[nodiscard]] Result<int64_t> build_timestamp() const {
    int64_t hour = get_field("hh24", 0);
    if (fields_.contains("hh") || fields_.contains("am")) {
      const int64_t clock_hour = get_field("hh", 0);
      TRY(require(!fields_.contains("hh24") && clock_hour >= 1 && clock_hour <= 12));
      hour = (clock_hour % 12) + ((get_field("am", 1) - 1) * 12);
    }
    if (hour >= 24 || get_field("mi", 0) >= 60 || get_field("ss", 0) >= 60) {
      return make_error(ErrorCode::kDatetimeFieldOverflow,
                        "date/time field value out of range: \"{}\"", text_);
    }
    const int64_t date =
        TRY(build_date(get_field("yyyy", 0), get_field("mm", 1), get_field("dd", 1)));
    return (date * kMicrosecondsPerDay) + (hour * kMicrosecondsPerHour) +
           (get_field("mi", 0) * kMicrosecondsPerMinute) +
           (get_field("ss", 0) * kMicrosecondsPerSecond) + get_field("us", 0);
  }

  std::string_view text_;
  TextScanner scanner_;
  absl::flat_hash_map<std::string_view, int64_t> fields_;
};

}  // namespace

Result<std::string> format_with_template(int64_t timestamp, const TimeZone* zone,
                                         std::string_view format) {
  Moment moment;
  if (zone != nullptr) {
    moment.offset = zone->get_offset_at_utc(timestamp);
    moment.zone_abbreviation = zone->get_abbreviation(timestamp);
  }
  const int64_t local = timestamp + (moment.offset * kMicrosecondsPerSecond);
  const absl::CivilDay day = convert_to_civil(get_date_of(local));
  moment.time = get_time_of(local);
  moment.date = get_date_of(local);
  moment.year = day.year();
  moment.month = day.month();
  moment.day = day.day();
  return format_moment(moment, format);
}

Result<std::string> format_with_template(Interval interval, std::string_view format) {
  if (interval.microseconds < 0 || interval.days < 0 || interval.months < 0) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "to_char of an interval with a negative field is not supported");
  }
  return format_moment({.time = interval.microseconds,
                        .year = interval.months / kMonthsPerYear,
                        .month = interval.months % kMonthsPerYear,
                        .day = interval.days},
                       format);
}

Result<int64_t> parse_with_template(std::string_view text, std::string_view format) {
  return TemplateParser(text).parse_timestamp(format);
}

}  // namespace quorate
