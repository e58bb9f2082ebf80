#include "runtime/time_slice.h"

#include <absl/functional/function_ref.h>
#include <gtest/gtest.h>

#include "tests/support/manual_event_loop.h"
#include "types/function.h"
#include "types/json/json_format.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

// Calls function on a fiber whose time slice has expired. Returns whether other_task ran meanwhile.
bool does_yield(absl::FunctionRef<void()> function, Task other_task = [] {}) {
  ManualEventLoop loop;
  bool has_run = false;
  return loop.run_on_fiber([&] {
    loop.post([&] {
      other_task();
      has_run = true;
    });
    TimeSliceClock::add_ticks(TimeSliceClock::kTicksPerSlice);
    function();
    return has_run;
  });
}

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
