#pragma once

#include <deque>
#include <memory>

#include "writer/writer.h"

namespace quorate {

// The applied snapshot at the completion of a sync_logs round. It includes every commit that was
// acknowledged before the point was requested, and few later ones.
struct SyncPoint {
  std::uint64_t round = 0;
  // The end of the writer's own log at the last request, if it was available then.
  std::optional<LogPosition> own_position;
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

  // Returns true if this writer replaced the version of leaf only after point was requested, so
  // that no earlier commit can have changed it. Requires that the round is complete.
  [[nodiscard]] bool is_replaced_after(const SyncPoint& point, PageRead leaf) const;

  void handle_sync_completion();

 private:
  Writer& writer_;
  // The points whose rounds are not complete, in round order.
  std::deque<std::weak_ptr<SyncPoint>> points_;
};

}  // namespace quorate
