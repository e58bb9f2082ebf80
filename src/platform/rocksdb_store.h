#pragma once

#include <filesystem>
#include <memory>

#include "platform/epoll_event_loop.h"
#include "runtime/key_value_store.h"

namespace quorate {

// A KeyValueStore in a directory of the local file system.
class LocalKeyValueStore : public KeyValueStore {
 public:
  // Durably creates directory, which opens as a store with the values and the lost keys as of the
  // earlier calls. On the same file system, the two stores share their table files.
  virtual void create_snapshot(std::filesystem::path directory, Completion<void> completion) = 0;
};

// Returns a store that keeps a RocksDB database in directory. cache_bytes bounds the
// memory for data, index and filter blocks together. A load that could leave less than
// min_free_bytes on the file system fails with kDiskFull, and starts a compaction.
std::unique_ptr<LocalKeyValueStore> create_rocksdb_store(EpollEventLoop& loop,
                                                         std::filesystem::path directory,
                                                         std::size_t cache_bytes,
                                                         std::uint64_t min_free_bytes = 0);

}  // namespace quorate
