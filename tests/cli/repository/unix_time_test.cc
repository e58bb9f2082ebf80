#include "cli/repository/unix_time.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

TEST(UnixTimeTest, AcceptsTheOutputOfPostgreSqlAndOfDate) {
  for (const char* text :
       {"2027-01-31T13:05:59.250000Z", "2027-01-31 14:05:59.25+01", "2027-01-31 18:35:59.25+05:30",
        "2027-01-31 08:05:59.25 -0500", "2027-01-31 13:05:59.250000999+00:00"}) {
    EXPECT_EQ(format_unix_time(parse_unix_time(text).value_or(0)), "2027-01-31T13:05:59.250000Z")
        << text;
  }
}

TEST(UnixTimeTest, RejectsAmbiguousAndInvalidText) {
  for (const char* text : {"", "2027-01-31", "2027-01-31 13:05:59", "27-01-31 13:05:59Z",
                           "2027-02-31 13:05:59Z", "2027-01-31 13:05:59 CET", "infinite-past"}) {
    EXPECT_FALSE(parse_unix_time(text)) << text;
  }
}

}  // namespace
}  // namespace quorate
