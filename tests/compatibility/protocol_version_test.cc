#include <gtest/gtest.h>

#include "platform/handshake.h"

namespace quorate {
namespace {

// Nodes of versions 1 to 6 would misread the present messages.
TEST(ReleasedProtocolTest, IsRefused) {
  EXPECT_GT(ProtocolVersions().oldest, 6);
}

}  // namespace
}  // namespace quorate
