#pragma once

#include <filesystem>

#include "storage/storage_node.h"

namespace quorate {

// Keeps the writers' last time across a restart of every node, during which the clocks can be set
// back (B11). Each write is synced, because that restart can follow a power loss.
class WriterTimeFile {
 public:
  WriterTimeFile(EventLoop& loop, StorageNode& node, std::filesystem::path path)
      : loop_(loop), node_(node), path_(std::move(path)) {}

  // Precedes the start of the node. Ignores a missing or damaged file.
  void start();

 private:
  void schedule_write();
  void write_time();

  EventLoop& loop_;
  StorageNode& node_;
  std::filesystem::path path_;
};

}  // namespace quorate
