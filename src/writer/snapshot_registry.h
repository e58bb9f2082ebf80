#pragma once

#include <list>
#include <vector>

#include "protocol/snapshot.h"
#include "runtime/monitor.h"

namespace quorate {

// The snapshots that this writer's transactions are reading. Each includes the earlier ones.
class SnapshotRegistry {
  struct Registration {
    Snapshot snapshot;
    MonotonicTime start_time;
  };

 public:
  // Keeps a snapshot registered. Any thread may destroy it.
  class Pin {
   public:
    // snapshot includes every registered one.
    Pin(SnapshotRegistry& registry, const Snapshot& snapshot, MonotonicTime now)
        : monitor_(registry.monitor_),
          list_(registry.registrations_),
          registration_(list_.insert(list_.end(), {snapshot, now})) {}
    Pin(const Pin&) = delete;
    Pin& operator=(const Pin&) = delete;
    ~Pin() {
      const MonitorScope lock(monitor_);
      list_.erase(registration_);
    }

    [[nodiscard]] const Snapshot& get_snapshot() const { return registration_->snapshot; }
    [[nodiscard]] MonotonicTime get_start_time() const { return registration_->start_time; }

   private:
    Monitor* monitor_;
    std::list<Registration>& list_;
    std::list<Registration>::iterator registration_;
  };

  // monitor, if any, guards the registry.
  explicit SnapshotRegistry(Monitor* monitor = nullptr) : monitor_(monitor) {}

  // Both return nullptr if there is no such snapshot.

  [[nodiscard]] const Snapshot* find_newest() const {
    return registrations_.empty() ? nullptr : &registrations_.back().snapshot;
  }

  [[nodiscard]] const Snapshot* find_oldest(MonotonicTime not_before = MonotonicTime::min()) const {
    for (const Registration& registration : registrations_) {
      if (registration.start_time >= not_before) return &registration.snapshot;
    }
    return nullptr;
  }

  // Returns at most max_count distinct snapshots, oldest first, of those taken from not_before on.
  // The list ends at the first one taken after cutoff, or else with `next`, which includes them
  // all.
  [[nodiscard]] std::vector<Snapshot> list_snapshots(MonotonicTime not_before, MonotonicTime cutoff,
                                                     std::size_t max_count,
                                                     const Snapshot& next) const {
    std::vector<Snapshot> snapshots;
    for (const auto& [snapshot, start_time] : registrations_) {
      if (start_time < not_before) continue;
      if (snapshots.empty() || snapshots.back() != snapshot) snapshots.push_back(snapshot);
      if (start_time >= cutoff || snapshots.size() == max_count) return snapshots;
    }
    snapshots.push_back(next);
    return snapshots;
  }

 private:
  Monitor* monitor_;
  std::list<Registration> registrations_;
};

}  // namespace quorate
