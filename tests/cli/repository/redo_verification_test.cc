#include "cli/repository/redo_verification.h"

#include "page/redo.h"
#include "tests/cli/repository/repository_fixture.h"

namespace quorate {
namespace {

using testing::HasSubstr;

// The parameter is memory_bytes.
class RedoVerificationTest : public RepositoryFixture,
                             public testing::WithParamInterface<std::size_t> {
 protected:
  static constexpr std::uint64_t kPageCount = 10;
  static constexpr PageVersion kVersionCount = 2000;

  // The backup has version 1 of the page with id 0, and the logs write every other version.
  RedoVerificationTest() {
    const std::string insertion = encode(PageOperation(InsertEntry{.key = "k", .value = "v"}));
    const PageRevision stored{.version = 1, .redo = insertion};
    write_backup(10, /*is_full=*/true, {}, {{PageId{0}, encode(stored)}});
    for (std::uint64_t page = 1; page < kPageCount; ++page) {
      add_entry(0, 20, {}, {{.page = PageId{page}, .redo = insertion}});
    }
    for (PageVersion version = 1; version < kVersionCount; ++version) {
      add_patch(PageId{0}, version, 0);
    }
  }

  // Only index 0 exists.
  void add_patch(PageId page, PageVersion base_version, std::uint16_t index) {
    const std::string redo = encode(PageOperation(PatchValue{.index = index, .bytes = "w"}));
    add_entry(0, 20, {}, {{.page = page, .base_version = base_version, .redo = redo}});
  }

  // Returns the error, or an empty string.
  std::string verify_redo() {
    write_log_file(30);
    ProgressPrinter progress;
    const Result<RestoreSource> source = select_restore_source(repository_, {}, progress);
    const Result<void> result =
        source ? verify_archived_redo(*source, GetParam(), progress) : Failure(source.error());
    return result ? "" : result.error()->message;
  }
};

TEST_P(RedoVerificationTest, AcceptsValidRedo) {
  EXPECT_EQ(verify_redo(), "");
}

TEST_P(RedoVerificationTest, CountsInvalidRedoOfEveryPage) {
  add_patch(PageId{0}, kVersionCount, 1);
  for (std::uint64_t page = 1; page < kPageCount; ++page) {
    add_patch(PageId{page}, 1, 1);
  }
  EXPECT_THAT(verify_redo(), HasSubstr("leave 10 of its pages unreadable"));
}

TEST_P(RedoVerificationTest, FindsInvalidRedoBeforeLaterValidRedo) {
  add_patch(PageId{0}, kVersionCount, 1);
  for (PageVersion version = kVersionCount + 1; version < 3 * kVersionCount; ++version) {
    add_patch(PageId{0}, version, 0);
  }
  EXPECT_THAT(verify_redo(), HasSubstr("leave 1 of its pages unreadable"));
}

INSTANTIATE_TEST_SUITE_P(MemoryBytes, RedoVerificationTest,
                         testing::Values(1, 3 * kPageBytes, std::size_t{1} << 30U));

}  // namespace
}  // namespace quorate
