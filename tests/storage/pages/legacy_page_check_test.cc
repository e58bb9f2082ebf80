#include "storage/pages/legacy_page_check.h"

#include <gtest/gtest.h>

#include "page/redo.h"

namespace quorate {
namespace {

constexpr PageId kPage{1};

// Entry n of log 0 writes version n.
std::string make_revision(PageVersion version, std::string_view value = "a") {
  const std::string redo = encode(PageOperation(InsertEntry{.value = value}));
  return encode(PageRevision{.version = version, .origin = {.index = version}, .redo = redo});
}

CopyPagesReply make_replica(LogIndex held_index, const std::string& history) {
  CopyPagesReply replica{.held = {{held_index}}, .last_page = kPage};
  if (!history.empty()) replica.pages.push_back({kPage, history});
  return replica;
}

bool conflicts_with_current_replica(const CopyPagesReply& replica) {
  const CopyPagesReply current = make_replica(10, make_revision(1) + make_revision(2));
  const bool has_conflict = have_conflicting_pages(replica, current);
  EXPECT_EQ(have_conflicting_pages(current, replica), has_conflict);
  return has_conflict;
}

TEST(LegacyPageCheckTest, OtherContentsOrVersionsConflict) {
  EXPECT_TRUE(conflicts_with_current_replica(make_replica(1, make_revision(1, "b"))));
  EXPECT_TRUE(conflicts_with_current_replica(make_replica(2, make_revision(1))));
  EXPECT_TRUE(conflicts_with_current_replica(make_replica(2, "")));
  EXPECT_TRUE(conflicts_with_current_replica(make_replica(0, make_revision(3))));
}

TEST(LegacyPageCheckTest, LaggingEmptyCompactedOrDamagedReplicaDoesNotConflict) {
  EXPECT_FALSE(conflicts_with_current_replica(make_replica(1, make_revision(1))));
  EXPECT_FALSE(conflicts_with_current_replica(make_replica(0, "")));
  EXPECT_FALSE(conflicts_with_current_replica(make_replica(0, make_revision(2))));

  const std::string image = compact_histories(
      std::array<std::string_view, 2>{make_revision(1), make_revision(2)}, {.horizon = {{2}}});
  EXPECT_FALSE(conflicts_with_current_replica(make_replica(10, image)));

  CopyPagesReply damaged = make_replica(10, make_revision(1));
  damaged.damaged_ranges = {{kPage, kPage}};
  EXPECT_FALSE(conflicts_with_current_replica(damaged));
}

}  // namespace
}  // namespace quorate
