#pragma once

#include "node/data_directory.h"
#include "platform/rocksdb_store.h"
#include "platform/worker_pool.h"
#include "runtime/disk_snapshots.h"

namespace quorate {

// Keeps each snapshot as a complete data directory under `quarantine/`. It copies the WAL, whose
// files are reused, and shares the table files with the page store.
class QuarantineDirectory final : public DiskSnapshots {
 public:
  QuarantineDirectory(EpollEventLoop& loop, const DataDirectory& data_directory,
                      LocalKeyValueStore& store);

  Result<std::vector<std::string>> load_names() override;
  void create_snapshot(const std::string& name, Completion<void> completion) override;
  void remove_snapshot(const std::string& name, Completion<void> completion) override;

 private:
  // These run on worker_, before and after the copy of the page store.
  [[nodiscard]] Result<void> start_snapshot() const;
  [[nodiscard]] Result<void> publish_snapshot(const std::string& name) const;

  const DataDirectory& data_directory_;
  LocalKeyValueStore& store_;
  const std::filesystem::path path_;
  // Holds a snapshot while it is being created or deleted.
  const std::filesystem::path incomplete_path_;
  WorkerPool worker_;
};

}  // namespace quorate
