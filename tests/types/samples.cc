#include "tests/types/samples.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <cmath>

#include "types/array.h"

namespace quorate {

using enum TypeId;

std::span<const TypeId> get_sampled_types() {
  static constexpr std::array kTypes = {
      kBool,      kInt2,      kInt4, kInt8,      kNumeric,     kFloat4,   kFloat8, kText,
      kVarchar,   kBpchar,    kName, kChar,      kBytea,       kUuid,     kOid,    kXid8,
      kRegtype,   kDate,      kTime, kTimestamp, kTimestampTz, kInterval, kJson,   kJsonb,
      kInt4Array, kTextArray, kInet, kCidr,      kBit,         kVarbit,   kLsn};
  return kTypes;
}

namespace {

std::vector<std::string> get_number_boundaries(TypeId type) {
  switch (type) {
    case kBool:
      return {"t", "false", " YES ", "of", "1", "n"};
    case kInt2:
      return {"0", "1", "-1", "2", " +7 ", "32767", "-32768"};
    case kInt4:
      return {"0", "1", "1", "-1", "2", "3", "-2", "12", "2147483647", "-2147483648"};
    case kInt8:
      return {"0", "1", "-1", "235", "236", "9223372036854775807", "-9223372036854775808"};
    case kOid:
      return {"0", "23", "4294967295", "-1"};
    case kXid8:
      return {"0", "7", "18446744073709551615"};
    case kLsn:
      return {"0/0", "0/1", "16/b374D848", "80000000/0", "FFFFFFFF/FFFFFFFF"};
    case kRegtype:
      return {"integer", "int8", "character varying", "text[]", "_bool", "25", "-", "\"char\""};
    case kNumeric:
      return {"0",
              "0.00",
              "1",
              "1.0",
              "-1",
              "0.5",
              "-2.5",
              "10",
              "2",
              "1.05",
              "9999.9999",
              "NaN",
              "Infinity",
              "-inf",
              "1e20",
              "1.5E-7",
              ".5",
              "5.",
              "9223372036854775807",
              "-9223372036854775808",
              "92233720368547758.08",
              "1e-30",
              "10000"};
    case kFloat4:
      return {"0",         "-0",           "1",     "-1.5", "2.5",    "NaN",    "inf",
              "-Infinity", "3.4028235e38", "1e-45", "1e6",  "999999", "0.0001", "0.00001",
              "16777216",  "9e9"};
    case kFloat8:
      return {"0",
              "-0",
              "1",
              "-1.5",
              "2.5",
              "0.5",
              "nan",
              "Infinity",
              "-inf",
              "5e-324",
              "1e15",
              "1.7976931348623157e308",
              "999999999999999",
              "0.0001",
              "1e23",
              "9223372036854775808"};
    default:
      return {};
  }
}

std::vector<std::string> get_string_boundaries(TypeId type) {
  switch (type) {
    case kText:
    case kVarchar:
    case kBpchar:
    case kName:
      return {"",
              "a",
              "b",
              "a ",
              " a",
              "ab",
              "A",
              "é",
              "日本語",
              "a,b,,c",
              "Hello big-world 2x",
              "it's",
              "a\\b",
              "\"q\"",
              "null",
              "select",
              "a\001\002\n",
              "1",
              "-1",
              std::string(70, 'x')};
    case kChar:
      return {"", "a", "r", "\\", "\\351", "ab"};
    case kBytea:
      return {"",         "\\x00", "\\x0001",     "\\x01",
              "\\xFF fe", "abc",   "a\\000\\\\b", std::string(60, 'y')};
    case kInet:
      return {"0.0.0.0/0",          "10.1.2.3",  "10.1.2.3/8",
              "10.0.0.0/8",         "10.1/16",   "010.129.0.1/9",
              "255.255.255.255/31", "::",        "::1/0",
              "::ffff:10.1.2.3",    "::1.2.3.4", "2001:DB8:0:0:1::1/61",
              "1:0:2:0:0:3:0:0/127"};
    case kCidr:
      return {"0/0", "10",    "10.1.2.3", "10.128/9", "128", "192.168",
              "224", "225.1", "240",      "::/0",     "::1", "2001:db8::/32"};
    case kBit:
    case kVarbit:
      return {"",
              "0",
              "1",
              "10",
              "01",
              "100",
              "B11111111",
              "x0F",
              "XfFfFfFfF",
              "100000001",
              std::string(65, '1')};
    case kUuid:
      return {"00000000-0000-0000-0000-000000000000", "{A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11}",
              "ffffffffffffffffffffffffffffffff", "a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11"};
    default:
      return {};
  }
}

std::vector<std::string> get_datetime_boundaries(TypeId type) {
  switch (type) {
    case kDate:
      return {"2000-01-01", "2024-02-29",       "1999-12-31",    "0001-01-01",  "0001-12-31 BC",
              "epoch",      "4714-11-24 BC",    "5874897-12-31", "infinity",    "-infinity",
              "20240131",   "240131",           "1/8/1999",      "01-02-03",    "January 8, 1999",
              "8 Jan 99",   "1999-Jan-08",      "08-jan-1999",   "Jan-08-1999", "2021.01.03",
              "2024/12/30", "Fri Sept 13 2024", "2024-01-01 -05"};
    case kTime:
      return {"00:00",    "24:00:00",           "23:59:59.999999",
              "23:59:60", "12:30 AM",           "4:05 pm",
              "040506",   "04:05:06.7890125",   "04:05:06+02",
              "1:2.5",    "2003-04-12 04:05:06"};
    case kTimestamp:
    case kTimestampTz:
      return {"2000-01-01",
              "2024-02-29 23:59:59.999999",
              "2024-01-31T10:00:00Z",
              "epoch",
              "infinity",
              "-infinity",
              "2024-03-10 02:30:00",
              "2024-11-03 01:30:00",
              "2024-03-09 02:30",
              "1800-06-01 12:00",
              "0044-03-15 12:00 BC",
              "2040-07-01 12:00",
              "4713-01-01 00:00 BC",
              "294276-06-01 00:00",
              "2024-06-01 12:00:00+05:30",
              "2024-06-01 12:00:00.5 -0800",
              "2024-06-01 12:00 Europe/Berlin",
              "20240601T120000",
              "2024-06-01 12:00 PST",
              "2024-06-01 24:00",
              "Wed Dec 17 07:37:16 1997 EST",
              "12/17/1997 7:37 PM",
              "2024-06-01 12:00 GMT+2",
              "2024-06-01 12:00:00+00:19:32"};
    case kInterval:
      return {"0",
              "1 day",
              "24:00:00",
              "1 mon",
              "30 days",
              "-1 year 2 mons",
              "1 day -02:03:04.5",
              "1.5 years 1.5 weeks",
              "@ 3 hours 2 mins ago",
              "1-2",
              "-1-2 +3 4:05:06",
              "90",
              "P1Y2M3DT4H5M6.5S",
              "PT-1.5H",
              "P2W",
              "1.75 months",
              "1h30m",
              "3 ms 4 us",
              "1:30",
              "2 centuries 1 decade",
              "2147483647 days",
              "178956970 years",
              "2562047788 hours"};
    default:
      return {};
  }
}

std::vector<std::string> get_container_boundaries(TypeId type) {
  switch (type) {
    case kJson:
    case kJsonb:
      return {"null",
              "true",
              "1",
              "1.0",
              "-0",
              "1e2",
              "\"a\"",
              "[]",
              "{}",
              " [1, [2, \"a\"] ,{}] ",
              R"({"b":1,"a":{"b":[null,2]},"ab":null,"b":2})",
              R"("\u00e9\ud83d\ude00\n\/\u0001")",
              R"(["a","b","a"])",
              "123456789012345678901234567890.10",
              R"({"a":"x\"]"})"};
    case kInt4Array:
      return {"{}", "{1}", " { 1 , NULL, \"3\" } ", "{1,2,3}", "{2,1,1}"};
    case kTextArray:
      return {"{}",   "{a}",   "{a,b}",   "{0}",
              "{-1}", "{1,0}", "{a,b,1}", R"({"NULL",null,"",a b,"x\"y",\,z})"};
    default:
      return {};
  }
}

}  // namespace

std::vector<std::string> get_boundary_texts(TypeId type) {
  for (const auto get_texts : {get_number_boundaries, get_string_boundaries,
                               get_datetime_boundaries, get_container_boundaries}) {
    if (std::vector<std::string> texts = get_texts(type); !texts.empty()) return texts;
  }
  return {};
}

SampleGenerator::SampleGenerator() : random_(GTEST_FLAG_GET(random_seed)) {}

std::size_t SampleGenerator::generate_index(std::size_t count) {
  return random_() % count;
}

std::string SampleGenerator::generate_text(TypeId type) {
  const bool is_boundary = generate_index(2) == 0;
  return is_boundary ? choose_element(get_boundary_texts(type)) : generate_random_text(type);
}

std::string SampleGenerator::mutate_text(std::string text) {
  const std::size_t offset = generate_index(text.size() + 1);
  if (offset < text.size() && static_cast<unsigned char>(text[offset]) >= 0x80) return text;
  const std::size_t erased_count = generate_index(2);
  const std::size_t inserted_count = generate_index(3) == 0 ? 0 : 1;
  return text.replace(offset, erased_count, inserted_count,
                      choose_element(std::string_view("0123456789 -+.:/,eT\"\\{}[]")));
}

std::int64_t SampleGenerator::generate_integer(int maximum_bits) {
  const std::size_t bit_count = 1 + generate_index(maximum_bits);
  return static_cast<std::int64_t>(random_()) >> (64 - bit_count);
}

std::string SampleGenerator::generate_digits(std::size_t count) {
  std::string digits;
  while (digits.size() < count) {
    digits += choose_element(std::string_view("00123456789959"));
  }
  return digits;
}

// Braced lists fix the order of evaluation, and so the sample for a seed.

std::string SampleGenerator::generate_date() {
  const std::array fields = {1890 + generate_index(200), 1 + generate_index(12),
                             1 + generate_index(28)};
  return fmt::format("{:02}", fmt::join(fields, "-"));
}

std::string SampleGenerator::generate_time() {
  const std::array fields = {generate_index(24), generate_index(60), generate_index(60)};
  return fmt::format("{:02}.0{}", fmt::join(fields, ":"), generate_digits(generate_index(7)));
}

std::string SampleGenerator::generate_json(int depth) {
  const std::size_t kind = generate_index(depth == 0 ? 1 : 3);
  if (kind == 0) return choose_element(std::array{"null", "true", "1", "1.00", "\"a\"", "\"b\""});
  std::vector<std::string> children(generate_index(4));
  for (std::string& child : children) {
    if (kind == 2) child = choose_element(std::array{"\"a\":", "\"b\": ", "\"ab\":", "\"1\":"});
    child += generate_json(depth - 1);
  }
  return fmt::format(fmt::runtime(kind == 2 ? "{{{}}}" : "[{}]"), fmt::join(children, ","));
}

std::string SampleGenerator::generate_array(TypeId element_type) {
  std::vector<std::string> elements(generate_index(4));
  for (std::string& element : elements) {
    element = element_type == kText ? choose_element(std::array{"a", "b", "ab", "0", "1", "NULL"})
                                    : std::to_string(generate_integer(3));
  }
  return fmt::format("{{{}}}", fmt::join(elements, ","));
}

std::string SampleGenerator::generate_random_text(TypeId type) {
  using Parts = std::vector<std::string>;
  const auto join_parts = [](const Parts& parts) { return fmt::to_string(fmt::join(parts, "")); };
  switch (type) {
    case kInt2:
      return std::to_string(generate_integer(16));
    case kInt4:
      return std::to_string(generate_integer(generate_index(2) == 0 ? 6 : 32));
    case kInt8:
      return std::to_string(generate_integer(64));
    case kNumeric:
      return join_parts({generate_index(3) == 0 ? "-0" : "0",
                         generate_digits(generate_index(generate_index(3) == 0 ? 30 : 5)), ".",
                         generate_digits(generate_index(generate_index(3) == 0 ? 30 : 5))});
    case kFloat4:
    case kFloat8:
      return join_parts(
          {std::to_string(generate_integer(40)), "e", std::to_string(generate_integer(5) - 3)});
    case kText:
    case kVarchar:
    case kBpchar: {
      Parts parts(generate_index(7));
      for (std::string& part : parts) {
        part = choose_element(std::array{"a", "a", "b", "A", " ", "é", "%", "_", "\\", ","});
      }
      return join_parts(parts);
    }
    case kDate:
      return generate_date();
    case kTime:
      return generate_time();
    case kTimestamp:
    case kTimestampTz:
      return join_parts({generate_date(), " ", generate_time()});
    case kInterval:
      return join_parts({std::to_string(generate_integer(9)), " mons ",
                         std::to_string(generate_integer(9)), " days ",
                         std::to_string(generate_integer(42)), " us"});
    case kJson:
    case kJsonb:
      return generate_json(3);
    case kInt4Array:
    case kTextArray:
      return generate_array(get_element_type(type));
    default:
      return choose_element(get_boundary_texts(type));
  }
}

}  // namespace quorate
