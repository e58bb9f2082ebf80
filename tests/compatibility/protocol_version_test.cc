#include <gtest/gtest.h>

#include "platform/handshake.h"

namespace quorate {
namespace {

// Nodes of versions 1 to 7 would misread the present messages.
TEST(ReleasedProtocolTest, IsRefused) {
  EXPECT_GT(ProtocolVersions().oldest, 7);
}

}  // namespace
}  // namespace quorate
