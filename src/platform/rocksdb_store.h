#pragma once

#include <filesystem>
#include <memory>

#include "platform/epoll_event_loop.h"
#include "runtime/key_value_store.h"

namespace quorate {

// Returns a KeyValueStore that keeps a RocksDB database in directory. cache_bytes bounds the
// memory for data, index and filter blocks together.
std::unique_ptr<KeyValueStore> create_rocksdb_store(EpollEventLoop& loop,
                                                    std::filesystem::path directory,
                                                    std::size_t cache_bytes);

}  // namespace quorate
