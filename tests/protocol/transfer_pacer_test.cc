#include "protocol/transfer_pacer.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

constexpr std::size_t kEntryBytes = std::size_t{9} << 20U;

TEST(TransferPacerTest, ReaderThatIsBehindExpectsFurtherLargeEntries) {
  TransferPacer pacer;
  const MonotonicTime now;
  EXPECT_EQ(pacer.start_request(10, now).announced_bytes, 0);
  ASSERT_TRUE(pacer.record_announcement({.after_index = 10, .bytes = kEntryBytes}, now));
  for (const LogIndex after_index : {10, 11}) {
    EXPECT_EQ(pacer.start_request(after_index, now).announced_bytes, kEntryBytes);
    pacer.record_progress(/*entry_count=*/1, /*source_index=*/12, now);
  }
  EXPECT_EQ(pacer.start_request(12, now).announced_bytes, 0);
}

// Returns the window factor after 20 replies, during each of which the log grows by growth_count.
int measure_window_factor(LogIndex growth_count) {
  constexpr LogIndex kEntriesPerWindow = 10;
  TransferPacer pacer;
  MonotonicTime now;
  LogIndex received_index = 0;
  for (LogIndex reply_count = 0; reply_count < 20; ++reply_count) {
    const LogIndex entry_count =
        kEntriesPerWindow * pacer.start_request(received_index, now).window_factor;
    now += 100ms;
    pacer.record_progress(entry_count, 10'000 + reply_count * growth_count, now);
    received_index += entry_count;
  }
  return pacer.start_request(received_index, now).window_factor;
}

TEST(TransferPacerTest, WindowGrowsUntilTheReaderIsTwiceAsFastAsTheLog) {
  EXPECT_EQ(measure_window_factor(5), 1);
  EXPECT_EQ(measure_window_factor(20), 4);
  EXPECT_EQ(measure_window_factor(1000), 16);
}

}  // namespace
}  // namespace quorate
