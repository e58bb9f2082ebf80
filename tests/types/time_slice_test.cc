#include <gtest/gtest.h>

#include "tests/support/does_yield.h"
#include "types/function.h"
#include "types/json/json_format.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

std::string replace_matches(std::string_view text, std::string_view pattern) {
  EvaluationContext context;
  const std::array arguments = {Value::from_string(text), Value::from_string(pattern),
                                Value::from_string("-"), Value::from_string("g")};
  const Function function =
      resolve_function("regexp_replace", std::vector(4, TypeId::kText)).value();
  return std::string(function.evaluate(arguments, context).value().get_string());
}

TEST(TimeSliceTest, ParsersYieldWithinOneValue) {
  EXPECT_TRUE(does_yield([] { EXPECT_TRUE(validate_json("[1, 2]")); }));
  EXPECT_TRUE(does_yield([] { EXPECT_EQ(make_jsonb("[1,2]").value().get_string(), "[1, 2]"); }));
  EXPECT_TRUE(does_yield([] { EXPECT_TRUE(parse_text({TypeId::kTextArray}, "{a,b}", {})); }));
}

TEST(TimeSliceTest, ByteLoopsYieldWithinALargeValue) {
  const std::string letters(1 << 18, 'a');
  for (const auto& [type, text] :
       {std::pair(TypeId::kBytea, "\\x" + letters), {TypeId::kBytea, letters}}) {
    Value value;
    EXPECT_TRUE(does_yield([&] { value = parse_text({type}, text, {}).value(); }));
    std::string output;
    EXPECT_TRUE(does_yield([&] { EXPECT_TRUE(append_text(type, value, {}, output)); }));
    EXPECT_EQ(output.size(), 2 + (2 * value.get_string().size()));
  }
}

TEST(TimeSliceTest, SuspendedMatchSurvivesTheEvictionOfItsPattern) {
  EXPECT_TRUE(does_yield([] { EXPECT_EQ(replace_matches("a1b22", "[0-9]+"), "a-b-"); },
                         [] {
                           for (int number = 0; number < 200; ++number) {
                             replace_matches("", std::to_string(number));
                           }
                         }));
}

}  // namespace
}  // namespace quorate
