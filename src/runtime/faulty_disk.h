#pragma once

#include <deque>
#include <memory>

#include "runtime/event_loop.h"
#include "runtime/key_value_store.h"

namespace quorate {

enum class DiskCondition {
  kHealthy,
  // Operations do not start until the condition changes.
  kStalled,
  // Writes fail with kDiskFull.
  kFull,
};

// Makes the Disk and the KeyValueStore of one node behave as on a faulty device. Preserves the
// order of their operations.
class DiskFaultInjector {
 public:
  explicit DiskFaultInjector(EventLoop& loop) : loop_(loop) {}

  void set_condition(DiskCondition condition);

  // The results refer to this injector.
  std::unique_ptr<Disk> decorate(std::unique_ptr<Disk> disk);
  std::unique_ptr<KeyValueStore> decorate(std::unique_ptr<KeyValueStore> store);

 private:
  class FaultyDisk;
  class FaultyStore;

  struct Operation {
    // Starts the operation, or fails it if is_full.
    absl::AnyInvocable<void(bool is_full)> start;
    bool needs_space = false;
  };

  template <typename T, typename Function>
  void submit(bool needs_space, Completion<T> completion, Function start);
  void start_operations();

  EventLoop& loop_;
  DiskCondition condition_ = DiskCondition::kHealthy;
  std::deque<Operation> waiting_operations_;
  std::size_t running_count_ = 0;
};

}  // namespace quorate
