#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <utility>

#include "tests/support/engine/test_writer.h"
#include "tests/support/manual_event_loop.h"
#include "tests/support/test_session.h"

namespace quorate {

// Two writers of one volume, with a session on each.
class SessionFixture : public testing::Test {
 protected:
  // Runs action once, just before the commit of writer_ that follows skipped_count others.
  void run_before_commit(std::function<void()> action, int skipped_count = 0) {
    writer_.before_commit = [this, action = std::move(action), skipped_count] {
      if (skipped_count > 0) {
        run_before_commit(action, skipped_count - 1);
      } else {
        writer_.before_commit = nullptr;
        action();
      }
    };
  }

  ManualEventLoop loop_;
  TestWriter writer_;
  TestWriter peer_writer_{writer_, /*slot=*/1};
  Database database_{loop_, writer_};
  Database peer_database_{loop_, peer_writer_};
  TestSession session_{database_};
  TestSession peer_{peer_database_};
};

// Matches a Transcript.
template <typename... Responses>
auto has_responses(const Responses&... responses) {
  return testing::ElementsAre(std::string(responses)...);
}

}  // namespace quorate
