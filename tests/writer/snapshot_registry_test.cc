#include "writer/snapshot_registry.h"

#include <gtest/gtest.h>

#include "tests/support/manual_event_loop.h"

namespace quorate {
namespace {

TEST(SnapshotRegistryTest, PinnedSnapshotEndsWithTheLastEarlierOne) {
  const ManualEventLoop loop;
  SnapshotRegistry registry(loop);
  auto earlier_state = registry.register_state({.snapshot = {{1}}});
  registry.pin_state({.snapshot = {{2}}});
  registry.tick();
  EXPECT_EQ(*registry.find_newest(), Snapshot{{2}});

  const auto later_state = registry.register_state({.snapshot = {{3}}});
  earlier_state = nullptr;
  registry.tick();
  EXPECT_EQ(*registry.find_oldest(), later_state->snapshot);
}

}  // namespace
}  // namespace quorate
