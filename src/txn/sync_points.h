#pragma once

#include <deque>
#include <memory>

#include "writer/writer.h"

namespace quorate {

// The applied snapshot at the completion of a sync_logs round. It includes every commit that was
// acknowledged before the point was requested, and few later ones.
struct SyncPoint {
  std::uint64_t round = 0;
  // Both are set when the round completes.
  std::shared_ptr<const Snapshot> snapshot;
  std::uint64_t schema_version = 0;
};

using SyncPointRef = std::shared_ptr<const SyncPoint>;

class SyncPoints {
 public:
  explicit SyncPoints(Writer& writer) : writer_(writer) {}

  // Does not wait.
  SyncPointRef request_point();

  void handle_sync_completion();

 private:
  Writer& writer_;
  // The points whose rounds are not complete, in round order.
  std::deque<std::weak_ptr<SyncPoint>> points_;
};

}  // namespace quorate
