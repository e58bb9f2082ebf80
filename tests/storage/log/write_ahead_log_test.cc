#include "storage/log/write_ahead_log.h"

#include <gtest/gtest.h>

#include <bitset>

#include "storage/log/wal_frame.h"
#include "tests/support/manual_event_loop.h"
#include "tests/support/memory_file_reader.h"

namespace quorate {
namespace {

const std::string kNewestFileRecordName = "written-sequence";

class MemoryDisk final : public Disk {
 public:
  explicit MemoryDisk(EventLoop& loop) : loop_(loop) {}

  Result<std::vector<std::string>> list_files() override {
    std::vector<std::string> all_names = names;
    if (files.contains(kNewestFileRecordName)) all_names.push_back(kNewestFileRecordName);
    return all_names;
  }
  Result<std::string> read_file(const std::string& name) override {
    if (name == unreadable_name)
      return make_error(ErrorCode::kDataCorrupted, "cannot read {}", name);
    return files.at(name);
  }

  Result<std::uint64_t> get_file_size(const std::string& name) override {
    return files.at(name).size();
  }
  void query_file(const std::string& name, FileQuery query, Completion<void> completion) override {
    loop_.post([result = query_memory_file(files, name, query),
                completion = std::move(completion)]() mutable { completion(result); });
  }

  void write_durably(const std::string& name, std::uint64_t offset, std::string data,
                     Completion<void> completion) override {
    if (!files.contains(name) && name != kNewestFileRecordName) names.push_back(name);
    if (remaining_write_count-- == 0) {
      files[name].resize(std::max(files[name].size(), offset + data.size()));
      for (std::size_t index = 0; index < data.size() / kDiskSectorBytes; ++index) {
        if (!torn_write_sectors[index % torn_write_sectors.size()]) continue;
        const std::size_t begin = index * kDiskSectorBytes;
        files[name].replace(offset + begin, kDiskSectorBytes, data, begin, kDiskSectorBytes);
      }
      return;
    }
    files[name].replace(offset, data.size(), data);
    loop_.post([completion = std::move(completion)]() mutable { completion({}); });
  }

  void remove_file(const std::string& name, Completion<void> completion) override {
    if (is_read_only) {
      loop_.post([name, completion = std::move(completion)]() mutable {
        completion(make_error(ErrorCode::kDataCorrupted, "cannot remove {}", name));
      });
      return;
    }
    files.erase(name);
    std::erase(names, name);
    loop_.post([completion = std::move(completion)]() mutable { completion({}); });
  }

  // In the order of creation, without kNewestFileRecordName.
  std::vector<std::string> names;
  std::map<std::string, std::string> files;
  std::string unreadable_name;
  bool is_read_only = false;
  // The write after this many never completes, and stores a repeating pattern of its sectors.
  std::int64_t remaining_write_count = -1;
  std::bitset<3> torn_write_sectors;

 private:
  EventLoop& loop_;
};

// Each file has its empty frame, and three frames of one letter each.
class WriteAheadLogTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(replay_letters(), "");
    write_letters("abcdefghi");
  }

  // Opens the WAL anew, and returns its letters with a '?' for each gap.
  std::string replay_letters() {
    std::string letters;
    wal_ = std::make_unique<WriteAheadLog>(loop_, disk_, 4 * kDiskBlockBytes);
    const auto add_letters = [&](std::string_view records) -> Result<void> {
      letters += records;
      return {};
    };
    EXPECT_TRUE(wal_->replay(add_letters, [&] { letters += '?'; }));
    return letters;
  }

  void write_letters(std::string_view letters) {
    for (const char letter : letters) {
      wal_->append(static_cast<std::uint8_t>(letter));
      loop_.run_until_idle();
    }
  }

  void write_frame(std::string_view letters) {
    for (const char letter : letters) {
      wal_->append(static_cast<std::uint8_t>(letter));
    }
    loop_.run_until_idle();
  }

  void flip_bit(std::size_t file_index, std::size_t frame_index, std::size_t bit_index) {
    char& byte = disk_.files.at(disk_.names.at(file_index))
                     .at((frame_index + 1) * kDiskBlockBytes + bit_index / 8);
    byte = static_cast<char>(byte ^ (1U << (bit_index % 8)));
  }

  static constexpr std::size_t kFrameBitCount = (kWalFrameHeaderBytes + 1) * 8;

  ManualEventLoop loop_;
  MemoryDisk disk_{loop_};
  std::unique_ptr<WriteAheadLog> wal_;
};

TEST_F(WriteAheadLogTest, DeferredRecordsWaitForTheIntervalOrForAnotherRecord) {
  constexpr Duration kInterval = WriteAheadLog::kDeferredWriteInterval;
  std::string durable_letters;
  const auto append_deferred_letter = [&](char letter) {
    wal_->run_with_deferred_write([&] { wal_->append(static_cast<std::uint8_t>(letter)); });
    wal_->run_when_durable(this, [&durable_letters, letter] { durable_letters += letter; });
    loop_.run_until_idle();
  };
  append_deferred_letter('j');
  loop_.advance(kInterval / 2);
  append_deferred_letter('k');
  EXPECT_EQ(durable_letters, "");
  loop_.advance(kInterval / 2);
  EXPECT_EQ(durable_letters, "jk");

  append_deferred_letter('l');
  write_letters("m");
  EXPECT_EQ(durable_letters, "jkl");

  loop_.advance(kInterval);
  append_deferred_letter('n');
  EXPECT_EQ(durable_letters, "jkln");
  EXPECT_EQ(replay_letters(), "abcdefghijklmn");
}

TEST_F(WriteAheadLogTest, AnyFlippedBitOfAFrameWithASuccessorIsAGap) {
  for (std::size_t file_index = 0; file_index < 3; ++file_index) {
    for (std::size_t frame_index = 0; frame_index < 2; ++frame_index) {
      for (std::size_t bit_index = 0; bit_index < kFrameBitCount; ++bit_index) {
        flip_bit(file_index, frame_index, bit_index);
        ASSERT_EQ(replay_letters().find('?'), 3 * file_index + frame_index) << bit_index;
        flip_bit(file_index, frame_index, bit_index);
      }
    }
  }
}

TEST_F(WriteAheadLogTest, AnyDamagedByteOfAnEmptyFrameIsAGap) {
  for (std::size_t file_index = 0; file_index < 3; ++file_index) {
    for (std::size_t offset = 0; offset < kWalFrameHeaderBytes; ++offset) {
      char& byte = disk_.files.at(disk_.names.at(file_index)).at(offset);
      byte = static_cast<char>(~byte);
      ASSERT_EQ(replay_letters().find('?'), 3 * file_index) << offset;
      byte = static_cast<char>(~byte);
    }
  }
}

TEST_F(WriteAheadLogTest, FramesAfterTheDamageAreReplayed) {
  flip_bit(2, 1, kFrameBitCount - 1);
  EXPECT_EQ(replay_letters(), "abcdefg?i");
}

TEST_F(WriteAheadLogTest, UnreadableFileIsAGapAndIsRemovedBeforeAnyWrite) {
  disk_.unreadable_name = disk_.names.back();
  ASSERT_EQ(replay_letters(), "abcdef?");
  const auto initial_files = disk_.files;
  write_letters("j");
  EXPECT_EQ(disk_.files, initial_files);
  wal_->resume_writes();
  loop_.run_until_idle();
  EXPECT_FALSE(disk_.files.contains(disk_.unreadable_name));
  EXPECT_EQ(replay_letters(), "abcdefj");
}

TEST_F(WriteAheadLogTest, RemovalOfAnUnreadableFileIsAnUnfinishedWriteUntilItSucceeds) {
  for (const bool is_read_only : {false, true}) {
    disk_.unreadable_name = disk_.names.front();
    disk_.is_read_only = is_read_only;
    ASSERT_TRUE(replay_letters().ends_with('?'));
    wal_->resume_writes();
    loop_.run_until_idle();
    EXPECT_EQ(wal_->get_write_start_time().has_value(), is_read_only);
  }
}

TEST_F(WriteAheadLogTest, CrashAfterTheRemovalOfAnUnreadableFileKeepsTheGap) {
  disk_.unreadable_name = disk_.names.back();
  for (std::int64_t write_count = 0; disk_.files.contains(disk_.unreadable_name); ++write_count) {
    ASSERT_EQ(replay_letters(), "abcdef?");
    disk_.remaining_write_count = write_count;
    wal_->resume_writes();
    write_letters("j");
  }
  EXPECT_EQ(replay_letters(), "abcdef?");
  write_letters("k");
  EXPECT_EQ(replay_letters(), "abcdefk");
}

TEST_F(WriteAheadLogTest, AnyFlippedBitOfTheLastFrameOfAFileIsAGap) {
  for (std::size_t file_index = 0; file_index < 3; ++file_index) {
    for (std::size_t bit_index = 0; bit_index < kFrameBitCount; ++bit_index) {
      flip_bit(file_index, 2, bit_index);
      ASSERT_EQ(replay_letters().find('?'), 3 * file_index + 2) << bit_index;
      flip_bit(file_index, 2, bit_index);
    }
  }
}

TEST_F(WriteAheadLogTest, ZeroedOrTruncatedLastFrameIsAGap) {
  write_frame(std::string(2 * kDiskBlockBytes, 'j'));
  std::string& contents = disk_.files.at(disk_.names.back());
  const std::string intact = contents;
  for (std::size_t offset = kDiskBlockBytes; offset <= 3 * kDiskBlockBytes;
       offset += kDiskSectorBytes) {
    contents = intact;
    contents.replace(offset, kDiskSectorBytes, kDiskSectorBytes, '\0');
    EXPECT_EQ(replay_letters(), "abcdefghi?") << offset;
    contents.resize(offset);
    EXPECT_EQ(replay_letters(), "abcdefghi?") << offset;
    contents.resize(intact.size());
    EXPECT_EQ(replay_letters(), "abcdefghi?") << offset;
  }
}

TEST_F(WriteAheadLogTest, OverwrittenLastFileIsAGapUntilTheNextFrame) {
  std::ranges::fill(disk_.files.at(disk_.names.back()), 'x');
  EXPECT_EQ(replay_letters(), "abcdef?");
  EXPECT_EQ(replay_letters(), "abcdef?");
  write_letters("j");
  EXPECT_EQ(replay_letters(), "abcdefj");
}

TEST_F(WriteAheadLogTest, MissingNewestFileIsAGapAlsoAfterAnInterruptedWrite) {
  disk_.remove_file(std::string(disk_.names.back()), [](const Result<void>& /*result*/) {});
  for (std::int64_t write_count = 0; write_count < 4; ++write_count) {
    ASSERT_TRUE(replay_letters().starts_with("abcdef?")) << write_count;
    disk_.remaining_write_count = write_count;
    write_letters("j");
  }
  ASSERT_EQ(replay_letters(), "abcdef?");
  write_letters("k");
  EXPECT_EQ(replay_letters(), "abcdef?k");
}

TEST_F(WriteAheadLogTest, EarlierUseOfTheNewestFileIsAGap) {
  const std::string name = disk_.names.front();
  const std::string earlier_contents = disk_.files.at(name);
  write_letters("j");
  wal_->release_files_before(2);
  write_letters("klm");
  ASSERT_EQ(replay_letters(), "?defghijklm");
  disk_.files.at(name) = earlier_contents;
  EXPECT_EQ(replay_letters(), "abcdefghijkl?");
}

TEST_F(WriteAheadLogTest, LostRecordOfTheNewestFileIsNoGap) {
  disk_.unreadable_name = kNewestFileRecordName;
  EXPECT_EQ(replay_letters(), "abcdefghi");
  disk_.unreadable_name.clear();
  std::ranges::fill(disk_.files.at(kNewestFileRecordName), 'x');
  EXPECT_EQ(replay_letters(), "abcdefghi");
  disk_.files.erase(kNewestFileRecordName);
  EXPECT_EQ(replay_letters(), "abcdefghi");
}

TEST_F(WriteAheadLogTest, TornWriteIsNoGap) {
  const auto initial_state = std::pair(disk_.names, disk_.files);
  const std::string records(5 * kDiskBlockBytes, 'j');
  for (const bool reuses_file : {false, true}) {
    // The writes are the extension of the file, its empty frame, the record of the newest file, and
    // the records.
    for (std::int64_t write_count = 0; write_count < 4; ++write_count) {
      for (unsigned sectors = 0; sectors < 7; ++sectors) {
        std::tie(disk_.names, disk_.files) = initial_state;
        ASSERT_EQ(replay_letters(), "abcdefghi");
        if (reuses_file) wal_->release_files_before(2);
        disk_.remaining_write_count = write_count;
        disk_.torn_write_sectors = sectors;
        write_frame(records);
        ASSERT_TRUE(replay_letters().ends_with("defghi")) << write_count << " " << sectors;
        write_letters("k");
        ASSERT_TRUE(replay_letters().ends_with("defghik")) << write_count << " " << sectors;
      }
    }
  }
}

TEST_F(WriteAheadLogTest, FramesOfAnEarlierUseAreNoDamage) {
  write_letters("jk");
  wal_->release_files_before(2);
  write_letters("lm");
  // The only gap stands for the released file.
  EXPECT_EQ(replay_letters(), "?defghijklm");
}

}  // namespace
}  // namespace quorate
