#pragma once

#include "tests/sql/session/session_fixture.h"
#include "tests/support/engine/test_volume.h"

namespace quorate {

// The writers do not receive each other's commits until they ask the storage nodes.
class LaggingSessionFixture : public SessionFixture {
 protected:
  LaggingSessionFixture() {
    writer_.waits_for_replication = false;
    peer_writer_.waits_for_replication = false;
    writer_.get_volume().get_cluster().add_filter([](const simulation::Envelope& envelope) {
      return envelope.get_if<ChosenEntry>() == nullptr;
    });
  }

  TestSession strong_reader_{database_, {{"quorate.read_consistency", "strong"}}};
};

}  // namespace quorate
