#pragma once

#include <list>

#include "protocol/snapshot.h"
#include "runtime/event_loop.h"

namespace quorate {

// The snapshots that this writer's transactions are reading. Each includes the earlier ones.
class SnapshotRegistry {
  struct Registration {
    Snapshot snapshot;
    MonotonicTime start_time;
  };

 public:
  // Keeps a snapshot registered.
  class Pin {
   public:
    // snapshot includes every registered one.
    Pin(SnapshotRegistry& registry, const Snapshot& snapshot, MonotonicTime now)
        : list_(registry.registrations_),
          registration_(list_.insert(list_.end(), {snapshot, now})) {}
    Pin(const Pin&) = delete;
    Pin& operator=(const Pin&) = delete;
    ~Pin() { list_.erase(registration_); }

    [[nodiscard]] const Snapshot& get_snapshot() const { return registration_->snapshot; }

   private:
    std::list<Registration>& list_;
    std::list<Registration>::iterator registration_;
  };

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

 private:
  std::list<Registration> registrations_;
};

}  // namespace quorate
