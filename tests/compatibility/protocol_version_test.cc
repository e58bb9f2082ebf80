#include <gtest/gtest.h>

#include "platform/handshake.h"

namespace quorate {
namespace {

// Nodes of versions 1 and 2 would misread the present messages.
TEST(ReleasedProtocolTest, IsRefused) {
  EXPECT_GT(ProtocolVersions().oldest, 2);
}

}  // namespace
}  // namespace quorate
