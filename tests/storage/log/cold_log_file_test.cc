#include "storage/log/cold_log_file.h"

#include <gtest/gtest.h>

#include "tests/support/memory_file_reader.h"

namespace quorate {
namespace {

constexpr LogIndex kFirstIndex = 100;

// Takes up to three blocks.
LogEntry make_entry(LogIndex index) {
  return {.header = {.position = {.epoch = 1, .index = index}},
          .attempts = std::string(index * 997 % 9000, static_cast<char>(index))};
}

// Each frame has three entries.
std::string make_file(std::size_t frame_count) {
  std::string blocks;
  for (LogIndex index = kFirstIndex; index < kFirstIndex + 3 * frame_count; index += 3) {
    const std::vector entries = {make_entry(index), make_entry(index + 1), make_entry(index + 2)};
    append_cold_log_frame(entries, blocks);
  }
  return blocks;
}

// Checks the entries that follow after_index, and returns their number.
std::size_t check_entries(FileReader& file, LogIndex after_index, std::size_t byte_limit) {
  const std::vector<LogEntry> entries = read_cold_log_file(file, after_index, byte_limit);
  for (const LogEntry& entry : entries) {
    EXPECT_EQ(encode(entry), encode(make_entry(++after_index)));
  }
  return entries.size();
}

TEST(ColdLogFileTest, FindsEachEntryWithoutScanningTheFile) {
  const std::string contents = make_file(200);
  for (LogIndex index = kFirstIndex - 2; index < kFirstIndex + 602; ++index) {
    MemoryFileReader file(contents);
    const bool is_stored = index >= kFirstIndex && index < kFirstIndex + 600;
    EXPECT_EQ(check_entries(file, index - 1, 1), is_stored ? 3 - (index - kFirstIndex) % 3 : 0);
    EXPECT_LE(file.get_read_bytes(), 20 * kDiskBlockBytes);
  }
}

TEST(ColdLogFileTest, ReadContinuesAcrossFrames) {
  const std::string contents = make_file(10);
  MemoryFileReader file(contents);
  EXPECT_EQ(check_entries(file, kFirstIndex, contents.size() + 1), 29);
}

TEST(ColdLogFileTest, DamagedOrAbsentSectorYieldsOnlyEarlierEntries) {
  const std::string contents = make_file(5);
  for (std::size_t offset = 9; offset < contents.size(); offset += kDiskSectorBytes) {
    std::string damaged = contents;
    damaged[offset] = static_cast<char>(~damaged[offset]);
    for (const std::string& variant : {damaged, contents.substr(0, offset)}) {
      MemoryFileReader file(variant);
      EXPECT_LT(check_entries(file, kFirstIndex - 1, contents.size()), 15);
    }
  }
}

TEST(ColdLogFileTest, TornTailHidesNoEarlierEntry) {
  const std::string contents = make_file(5) + std::string(100 * kDiskBlockBytes, '\0');
  MemoryFileReader file(contents);
  EXPECT_EQ(check_entries(file, kFirstIndex + 13, 1), 1);
}

}  // namespace
}  // namespace quorate
