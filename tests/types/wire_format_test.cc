#include "types/wire_format.h"

#include <fmt/format.h>

#include "tests/types/differential_fixture.h"

namespace quorate {
namespace {

using enum TypeId;

constexpr int kSamplesPerType = 400;

class WireFormatTest : public DifferentialTest {
 protected:
  std::string describe_literal(const Literal& literal) {
    const Result<Value> value = parse_literal(literal);
    return value ? describe_values(literal.type.id, {&*value, 1}) : describe_error(value.error());
  }

  void compare_text(const Literal& literal) {
    expect_outcome(literal.format_sql(), describe_literal(literal));
  }

  void compare_binary(const Literal& literal) {
    const PostgresResult reference = connection_.execute_binary("SELECT " + literal.format_sql());
    const std::string& expected = reference.rows.at(0).at(0).value();
    std::string actual;
    append_binary(literal.type.id, parse_literal(literal).value(), actual);
    // PostgreSQL leaves a meaningless scale in the last byte of an infinite numeric.
    const bool is_infinite =
        literal.type.id == kNumeric && literal.text->find('n') != std::string::npos;
    const std::size_t size = is_infinite ? expected.size() - 1 : std::string::npos;
    EXPECT_EQ(actual.substr(0, size), expected.substr(0, size)) << literal.format_sql();
    const Value decoded = parse_binary(literal.type, expected, context_).value();
    EXPECT_EQ(describe_values(literal.type.id, {&decoded, 1}), describe_literal(literal));
  }
};

TEST_F(WireFormatTest, ValidInputMatchesPostgres) {
  for (const TypeId type : get_sampled_types()) {
    std::vector<std::string> texts = get_boundary_texts(type);
    while (texts.size() < kSamplesPerType) {
      texts.push_back(samples_.generate_text(type));
    }
    for (const std::string& text : texts) {
      compare_text({{type}, text});
      compare_binary({{type}, text});
    }
  }
  for (const TypeId type : {kInt2Vector, kOidVector}) {
    for (const std::string text : {"", "1", " 1  2 3"}) {
      compare_text({{type}, text});
      compare_binary({{type}, text});
    }
  }
}

// Some spellings that PostgreSQL accepts are rejected, but none may be read differently.
TEST_F(WireFormatTest, MutatedInputIsNeverMisread) {
  for (const TypeId type : get_sampled_types()) {
    for (int count = 0; count < 5 * kSamplesPerType; ++count) {
      const Literal literal = {{type}, samples_.mutate_text(samples_.generate_text(type))};
      if (parse_literal(literal)) compare_text(literal);
    }
  }
}

TEST_F(WireFormatTest, InvalidInputHasPostgresSqlstate) {
  const std::vector<std::pair<TypeId, std::vector<std::string>>> cases = {
      {kBool, {"", "o", "truee", "2"}},
      {kInt2, {"", "32768", "1.0", "1 2", "--1", "0x1"}},
      {kInt8, {"9223372036854775808", "-99999999999999999999999"}},
      {kOid, {"4294967296", "x"}},
      {kNumeric, {"", ".", "1e", "1,5", "-nan", "1e131072", "1e-16384", "1e99999999999"}},
      {kFloat4, {"", "1e39", "1e-46", "+-1"}},
      {kFloat8, {"1e309", "1e-400", "1.5x"}},
      {kBytea, {"\\x0", "\\xzz", "\\9", "\\400"}},
      {kUuid, {"", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1", "{a0eebc999c0b4ef8bb6d6bb9bd380a11"}},
      {kDate,
       {"", "2023-02-29", "13/01/2024", "31.12.2024", "0000-01-01", "2024-01", "5874898-01-01",
        "x"}},
      {kTime, {"25:00", "24:00:01", "12:60", "13:00 PM", "2024-01-01"}},
      {kTimestampTz,
       {"2024-01-01 10:00+16", "2024-01-01 10:00 Mars/Olympus", "294277-01-02", "10:00"}},
      {kInterval,
       {"", "1 fortnight", "1 day 2 days", "1:60", "2147483648 days", "P", "1 2", "2020-01-02",
        "-1-2-3 days", "1-2-3:04", "2020-12-02"}},
      {kJsonb,
       {"", "{", "[1,]", "01", "'a'", "\"\\u0000\"", "\"\\ud800\"", "nul", "1 2", "\uFEFF1"}},
      {kInt4Array, {"", "{", "{1,}", "{,}", "{1}x", "{a}", "{1 2}", "{\"1\"2}"}},
  };
  for (const auto& [type, texts] : cases) {
    for (const std::string& text : texts) {
      EXPECT_FALSE(parse_text({type}, text, context_)) << text;
      compare_text({{type}, text});
    }
  }
}

TEST_F(WireFormatTest, SettingsMatchPostgres) {
  for (const std::string zone :
       {"utc", "australia/lord_howe", "Europe/Dublin", "-3.5", "GMT+05:30", "<+03>-03"}) {
    set_time_zone(zone);
    EXPECT_EQ(connection_.execute("SHOW TimeZone").rows.at(0).at(0), context_.time_zone.get_name());
    for (int count = 0; count < kSamplesPerType; ++count) {
      compare_text({{kTimestampTz}, samples_.generate_text(kTimestampTz)});
    }
  }
  for (const int extra_digits : {-15, -3, 0, 3}) {
    context_.extra_float_digits = extra_digits;
    connection_.execute(fmt::format("SET extra_float_digits = {}", extra_digits));
    for (int count = 0; count < kSamplesPerType; ++count) {
      compare_text({{kFloat4}, samples_.generate_text(kFloat4)});
      compare_text({{kFloat8}, samples_.generate_text(kFloat8)});
    }
  }
  for (const PostgresResult::Row& row :
       connection_.execute("SELECT abbrev FROM pg_timezone_abbrevs").rows) {
    const Literal literal = {{kTimestampTz}, "2024-07-01 12:00 " + *row.front()};
    if (parse_literal(literal)) compare_text(literal);
  }
}

TEST(WireFormatErrorTest, RejectsInvalidUtf8) {
  const EvaluationContext context;
  for (const std::string& text :
       {std::string("\xC0\x80"), std::string("\xED\xA0\x80"), std::string("a\xE2\x82"),
        std::string("\xF4\x90\x80\x80"), std::string("a\0b", 3)}) {
    EXPECT_EQ(parse_text({kText}, text, context).error()->code,
              ErrorCode::kCharacterNotInRepertoire);
    EXPECT_EQ(parse_binary({kText}, text, context).error()->code,
              ErrorCode::kCharacterNotInRepertoire);
  }
}

TEST(WireFormatErrorTest, CorruptedBinaryIsRejectedOrYieldsAValidValue) {
  const EvaluationContext context;
  SampleGenerator samples;
  for (const TypeId type : get_sampled_types()) {
    for (int count = 0; count < kSamplesPerType; ++count) {
      std::string bytes;
      append_binary(type, parse_text({type}, samples.generate_text(type), context).value(), bytes);
      const Result<Value> value = parse_binary({type}, samples.mutate_text(bytes), context);
      if (!value) continue;
      const std::string text = format_value(type, *value, context);
      const Result<Value> reparsed = parse_text({type}, text, context);
      ASSERT_TRUE(reparsed) << reparsed.error()->message;
      EXPECT_EQ(format_value(type, *reparsed, context), text);
    }
  }
}

}  // namespace
}  // namespace quorate
