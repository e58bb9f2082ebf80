#include "cli/backup/backup_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "tests/support/result_assertions.h"
#include "tests/support/temporary_directory.h"

namespace quorate {
namespace {

using testing::HasSubstr;

class BackupFileTest : public testing::Test {
 protected:
  void SetUp() override {
    BackupWriter writer = BackupWriter::create(path_).value();
    for (const BackupStep& step : steps_) {
      ASSERT_TRUE(is_success(writer.append_step(step)));
      step_ends_.push_back(writer.get_size());
    }
    ASSERT_TRUE(is_success(writer.finish()));
    contents_ = read_whole_file(path_).value();
  }

  [[nodiscard]] Result<std::vector<BackupStep>> read_steps() const {
    const BackupReader reader = TRY(BackupReader::open(path_));
    std::vector<BackupStep> steps;
    BackupPosition position = BackupReader::get_first_position();
    while (const std::optional<BackupStep> step = TRY(reader.read_step(position))) {
      steps.push_back(*step);
    }
    return steps;
  }

  // Returns the error message for a file with contents, or an empty string if it is accepted.
  [[nodiscard]] std::string get_read_error(const std::string& contents) const {
    std::ofstream(path_, std::ios::binary) << contents;
    const Result<std::vector<BackupStep>> steps = read_steps();
    return steps ? "" : steps.error()->message;
  }

  const std::vector<BackupStep> steps_ = {
      {.stage = "tables", .statement = "CREATE TABLE t (id integer)"},
      {.stage = "rows", .table_name = "t", .row_count = 2, .rows = "1\n2\n"},
      {.stage = "rows", .table_name = "t", .row_count = 1, .rows = "3\n"}};
  TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "backup";
  std::string contents_;
  std::vector<std::size_t> step_ends_;
};

TEST_F(BackupFileTest, ReturnsTheWrittenSteps) {
  EXPECT_EQ(read_steps().value(), steps_);
}

TEST_F(BackupFileTest, OnlyTheOwnerCanReadTheFile) {
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path_).permissions(), perms::owner_read | perms::owner_write);
}

TEST_F(BackupFileTest, KeepsAFileThatAppearsDuringTheBackup) {
  std::filesystem::remove(path_);
  BackupWriter writer = BackupWriter::create(path_).value();
  std::ofstream(path_) << "other";
  EXPECT_THAT(is_success(writer.finish()).message(), HasSubstr("File exists"));
  EXPECT_EQ(read_whole_file(path_).value(), "other");
}

TEST_F(BackupFileTest, DetectsEveryTruncation) {
  for (std::size_t size = 0; size < contents_.size(); ++size) {
    EXPECT_THAT(get_read_error(contents_.substr(0, size)), HasSubstr("is incomplete")) << size;
  }
}

TEST_F(BackupFileTest, DetectsEveryBitFlip) {
  for (std::size_t bit_index = 0; bit_index < 8 * contents_.size(); ++bit_index) {
    std::string damaged = contents_;
    char& byte = damaged[bit_index / 8];
    byte = static_cast<char>(static_cast<unsigned char>(byte) ^ (1U << bit_index % 8));
    EXPECT_NE(get_read_error(damaged), "") << bit_index;
  }
}

TEST_F(BackupFileTest, DetectsAMissingStepAndAppendedData) {
  EXPECT_THAT(get_read_error(contents_.substr(0, step_ends_[0]) + contents_.substr(step_ends_[1])),
              HasSubstr("checksum mismatch"));
  EXPECT_THAT(get_read_error(contents_ + contents_), HasSubstr("data after the end marker"));
}

TEST_F(BackupFileTest, NamesAnotherFormatOrVersion) {
  EXPECT_THAT(get_read_error("CREATE TABLE t ();"), HasSubstr("is not a Quorate backup"));
  constexpr std::size_t kLastVersionByte = 19;
  contents_[kLastVersionByte] = 2;
  EXPECT_THAT(get_read_error(contents_), HasSubstr("format version 2, expected 1"));
}

TEST_F(BackupFileTest, UnfinishedBackupExcludesOtherWritersAndLeavesNoFile) {
  ASSERT_TRUE(is_success(remove_file_durably(path_)));
  {
    const BackupWriter writer = BackupWriter::create(path_).value();
    EXPECT_FALSE(is_existing_path(path_));
    EXPECT_FALSE(BackupWriter::create(path_));
  }
  EXPECT_TRUE(std::filesystem::is_empty(directory_.get_path()));
}

TEST_F(BackupFileTest, InheritsNothingFromAnExistingPartialFile) {
  using std::filesystem::perms;
  const std::filesystem::path path = directory_.get_path() / "second";
  const std::filesystem::path partial_path = directory_.get_path() / "second.partial";
  std::filesystem::create_hard_link(path_, partial_path);
  std::filesystem::permissions(partial_path, perms::all);
  ASSERT_TRUE(is_success(BackupWriter::create(path).value().finish()));
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_EQ(read_whole_file(path_).value(), contents_);
}

}  // namespace
}  // namespace quorate
