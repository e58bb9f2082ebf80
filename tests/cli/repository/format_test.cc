// Pins format version 1. A failure means that existing repositories would be misread: give the
// changed record a new kind or version, and keep this one readable.

#include <absl/strings/escaping.h>

#include "base/checksum.h"
#include "sql/copy/big_endian.h"
#include "storage/pages/page_history.h"
#include "tests/cli/repository/repository_fixture.h"

namespace quorate {
namespace {

// Adjacent fields have different values, so that exchanging two of them changes the bytes.
class RepositoryFormatTest : public testing::Test {
 protected:
  // Returns the hexadecimal digits of the file after its header.
  std::string format_file(const RepositoryRecord& record) {
    EXPECT_TRUE(is_success(replace_file(path_, encode_repository_file(record))));
    const std::string bytes = read_whole_file(path_).value();
    EXPECT_EQ(encode(decode_repository_file(path_, bytes).value()), encode(record));
    EXPECT_THAT(bytes, testing::StartsWith(file_header_));
    return absl::BytesToHexString(bytes.substr(file_header_.size()));
  }

  const std::string file_header_{"QUORATE REPOSITORY\r\n\0\0\0\1", 24};
  const EntryHeader header_{{1, 2}, EntryKind::kCommit, {{3, 4}}, 5, 6, 7, {TreeId{8}}};
  TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "file";
};

TEST_F(RepositoryFormatTest, Files) {
  const ArchiveState state{{9, "id", 10, 11}, {12, 13}, {header_}, {{14, 15}}};
  const BackupStart start{16, state, Snapshot{{17}}};
  const PageRange range{PageId{18}, PageId{19}};
  const auto repeat_zero = [](std::size_t byte_count) { return std::string(2 * byte_count, '0'); };
  const std::string state_hex =
      "090269640a0b0c1a0102020304" + repeat_zero(14) + "0506070108" + repeat_zero(345) + "010e1e";
  const std::string start_hex = "10" + state_hex + "0111" + repeat_zero(15);

  EXPECT_EQ(format_file(state), "00" + state_hex + "aab307b4");
  EXPECT_EQ(format_file(LogFile{state, 20, {"z"}}), "01" + state_hex + "28017aef32b633");
  EXPECT_EQ(format_file(start), "02" + start_hex + "a753ed7b");
  EXPECT_EQ(format_file(PageFile{21, range, {{"z"}}}), "0315121301017a1227c810");
  EXPECT_EQ(format_file(BackupManifest{start, {{range, 22}}, {{23}}, 24, true}),
            "04" + start_hex + "0112131617" + repeat_zero(15) + "300131c15441");
}

// Another release of Zstandard may compress differently, so these are only read.
TEST_F(RepositoryFormatTest, CompressedValues) {
  const PageBlock block{absl::HexStringToBytes("28b52ffd2009490000010906020304010172")};
  const std::vector<CopiedPage> pages = block.decompress_value().value();
  ASSERT_EQ(pages.size(), 1);
  EXPECT_EQ(pages[0].page, PageId{9});
  EXPECT_EQ(pages[0].history, encode(PageRevision{2, {3, 4}, true, "r"}));

  const Compressed<EntriesBySlot> entries{
      absl::HexStringToBytes("28b52ffd202dc500008001010202030400050607010804090a0002000039073002")};
  EntriesBySlot expected;
  expected[0].push_back({header_, encode(AttemptRecords{.sequence = 9, .priority = 10})});
  EXPECT_EQ(encode(entries.decompress_value().value()), encode(expected));
}

TEST_F(RepositoryFormatTest, RefusesAnotherVersion) {
  std::string bytes = file_header_;
  bytes.back() = 2;
  append_big_endian(compute_checksum(bytes), bytes);
  EXPECT_THAT(is_success(decode_repository_file(path_, bytes)).message(),
              testing::HasSubstr("has format version 2, expected 1"));
}

}  // namespace
}  // namespace quorate
