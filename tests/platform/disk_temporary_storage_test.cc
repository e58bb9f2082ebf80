#include "platform/disk_temporary_storage.h"

#include <gmock/gmock.h>

#include "tests/support/temporary_directory.h"

namespace quorate {
namespace {

class DiskTemporaryStorageTest : public testing::Test {
 protected:
  EpollEventLoop loop_;
  TemporaryDirectory directory_;
};

TEST_F(DiskTemporaryStorageTest, FileKeepsItsBytesAndHasNoName) {
  const auto storage = create_disk_temporary_storage(loop_, directory_.get_path());
  loop_.run_on_fiber([&] {
    const std::unique_ptr<TemporaryFile> file = storage->create_file().value();
    EXPECT_TRUE(std::filesystem::is_empty(directory_.get_path()));
    ASSERT_TRUE(file->write_bytes(0, "abc"));
    ASSERT_TRUE(file->write_bytes(3, "defg"));
    EXPECT_EQ(file->read_bytes(2, 4).value(), "cdef");
    EXPECT_EQ(file->read_bytes(5, 4).error()->code, ErrorCode::kIoError);
  });
}

TEST_F(DiskTemporaryStorageTest, ErrorNamesAMissingDirectory) {
  const std::filesystem::path missing_directory = directory_.get_path() / "missing";
  const auto storage = create_disk_temporary_storage(loop_, missing_directory);
  loop_.run_on_fiber([&] {
    EXPECT_THAT(storage->create_file().error()->message,
                testing::HasSubstr(missing_directory.native()));
  });
}

}  // namespace
}  // namespace quorate
