#pragma once

#include <string>
#include <vector>

#include "runtime/disk.h"

namespace quorate {

// Named copies of a storage node's WAL and page store, from each of which a node can start.
// Requires at most one running operation.
class DiskSnapshots {
 public:
  virtual ~DiskSnapshots() = default;

  // Blocks, and is for use at start only. Also deletes the remains of an interrupted operation.
  virtual Result<std::vector<std::string>> load_names() = 0;

  // Atomic and durable. Requires an unused name and an open page store, and that the WAL is not
  // written until the completion.
  virtual void create_snapshot(const std::string& name, Completion<void> completion) = 0;

  // Atomic and durable. It can be repeated after a failure.
  virtual void remove_snapshot(const std::string& name, Completion<void> completion) = 0;
};

}  // namespace quorate
