#include "storage/write_ahead_log.h"

#include <gtest/gtest.h>

#include "storage/wal_frame.h"
#include "tests/support/manual_event_loop.h"

namespace quorate {
namespace {

class MemoryDisk final : public Disk {
 public:
  explicit MemoryDisk(EventLoop& loop) : loop_(loop) {}

  Result<std::vector<std::string>> list_files() override { return names; }
  Result<std::string> read_file(const std::string& name) override {
    if (name == unreadable_name)
      return make_error(ErrorCode::kDataCorrupted, "cannot read {}", name);
    return files.at(name);
  }

  void write_durably(const std::string& name, std::uint64_t offset, std::string data,
                     Completion<void> completion) override {
    if (!files.contains(name)) names.push_back(name);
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

  // In the order of creation.
  std::vector<std::string> names;
  std::map<std::string, std::string> files;
  std::string unreadable_name;
  bool is_read_only = false;

 private:
  EventLoop& loop_;
};

// Each frame holds one letter, and each file three frames.
class WriteAheadLogTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(replay_letters(), "");
    write_letters("abcdefghi");
  }

  // Opens the WAL anew, and returns its letters with a '?' for each gap.
  std::string replay_letters() {
    std::string letters;
    wal_ = std::make_unique<WriteAheadLog>(loop_, disk_, 3 * kDiskBlockBytes);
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

  void flip_bit(std::size_t file_index, std::size_t frame_index, std::size_t bit_index) {
    char& byte = disk_.files.at(disk_.names.at(file_index))
                     .at(frame_index * kDiskBlockBytes + bit_index / 8);
    byte = static_cast<char>(byte ^ (1U << (bit_index % 8)));
  }

  static constexpr std::size_t kFrameBitCount = (kWalFrameHeaderBytes + 1) * 8;

  ManualEventLoop loop_;
  MemoryDisk disk_{loop_};
  std::unique_ptr<WriteAheadLog> wal_;
};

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
    disk_.unreadable_name = disk_.names.back();
    disk_.is_read_only = is_read_only;
    ASSERT_TRUE(replay_letters().ends_with('?'));
    wal_->resume_writes();
    loop_.run_until_idle();
    EXPECT_EQ(wal_->get_write_start_time().has_value(), is_read_only);
  }
}

TEST_F(WriteAheadLogTest, TornLastFrameIsNoGap) {
  flip_bit(2, 2, kFrameBitCount - 1);
  EXPECT_EQ(replay_letters(), "abcdefgh");
  write_letters("j");
  EXPECT_EQ(replay_letters(), "abcdefghj");
}

TEST_F(WriteAheadLogTest, FramesOfAnEarlierUseAreNoDamage) {
  wal_->release_files_before(2);
  write_letters("jklm");
  // The only gap stands for the released file.
  EXPECT_EQ(replay_letters(), "?defghijklm");
  flip_bit(0, 0, kFrameBitCount - 1);
  EXPECT_EQ(replay_letters(), "?defghijkl");
}

}  // namespace
}  // namespace quorate
