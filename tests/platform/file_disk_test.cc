#include "platform/file_disk.h"

#include <gmock/gmock.h>

#include "runtime/faulty_disk.h"
#include "tests/platform/real_loop.h"
#include "tests/support/result_assertions.h"
#include "tests/support/temporary_directory.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

std::string create_blocks(char byte, std::size_t block_count = 1) {
  return std::string(block_count * kDiskBlockBytes, byte);
}

class FileDiskTest : public testing::Test {
 protected:
  void open_disk() {
    disk_ = injector_.decorate(open_file_disk(loop_, directory_.get_path() / "wal").value());
  }

  Completion<void> record_outcome() {
    return [this](const Result<void>& result) { outcomes_.push_back(get_result_sqlstate(result)); };
  }

  void write_blocks(const std::string& name, std::size_t block_index, std::string data) {
    disk_->write_durably(name, block_index * kDiskBlockBytes, std::move(data), record_outcome());
  }

  [[nodiscard]] bool wait_for_outcomes(std::size_t count, Duration timeout = 60s) {
    return run_with_timeout(loop_, [&] { return outcomes_.size() == count; }, timeout);
  }

  void SetUp() override { open_disk(); }

  TemporaryDirectory directory_;
  EpollEventLoop loop_;
  DiskFaultInjector injector_{loop_};
  std::unique_ptr<Disk> disk_;
  std::vector<std::string> outcomes_;
};

TEST_F(FileDiskTest, OverwriteAfterReopenKeepsLaterBlocks) {
  write_blocks("file", 0, create_blocks('a', 63));
  write_blocks("other", 0, create_blocks('x'));
  write_blocks("file", 63, create_blocks('b', 2));
  ASSERT_TRUE(wait_for_outcomes(3));
  open_disk();
  write_blocks("file", 0, create_blocks('c'));
  ASSERT_TRUE(wait_for_outcomes(4));

  EXPECT_THAT(outcomes_, testing::Each("00000"));
  EXPECT_THAT(disk_->list_files().value(), ElementsAre("file", "other"));
  EXPECT_TRUE(disk_->read_file("file").value() ==
              create_blocks('c') + create_blocks('a', 62) + create_blocks('b', 2));
  EXPECT_TRUE(disk_->read_file("other").value() == create_blocks('x'));
}

TEST_F(FileDiskTest, WriteAfterRemovalCreatesNewFile) {
  write_blocks("file", 0, create_blocks('a', 2));
  disk_->remove_file("file", record_outcome());
  write_blocks("file", 0, create_blocks('b'));
  ASSERT_TRUE(wait_for_outcomes(3));
  EXPECT_TRUE(disk_->read_file("file").value() == create_blocks('b'));
}

TEST_F(FileDiskTest, EmptyWriteCreatesTheFile) {
  write_blocks("file", 0, "");
  ASSERT_TRUE(wait_for_outcomes(1));
  EXPECT_THAT(outcomes_, ElementsAre("00000"));
  EXPECT_THAT(disk_->list_files().value(), ElementsAre("file"));
}

TEST_F(FileDiskTest, FailuresNameTheFile) {
  EXPECT_THAT(disk_->read_file("absent").error()->message, testing::HasSubstr("wal/absent"));
  write_blocks("absent/file", 0, create_blocks('a'));
  ASSERT_TRUE(wait_for_outcomes(1));
  EXPECT_THAT(outcomes_, ElementsAre("58030"));
}

TEST_F(FileDiskTest, StalledDiskCompletesOnlyAfterHealing) {
  injector_.set_condition(DiskCondition::kStalled);
  write_blocks("file", 0, create_blocks('a'));
  EXPECT_FALSE(wait_for_outcomes(1, 50ms));
  EXPECT_TRUE(disk_->list_files().value().empty());
  injector_.set_condition(DiskCondition::kHealthy);
  EXPECT_TRUE(wait_for_outcomes(1));
}

TEST_F(FileDiskTest, FullDiskFailsWritesInOrderAndPermitsRemoval) {
  write_blocks("file", 0, create_blocks('a'));
  injector_.set_condition(DiskCondition::kFull);
  write_blocks("file", 1, create_blocks('b'));
  disk_->remove_file("file", record_outcome());
  ASSERT_TRUE(wait_for_outcomes(3));
  EXPECT_THAT(outcomes_, ElementsAre("00000", "53100", "00000"));
}

}  // namespace
}  // namespace quorate
