#pragma once

#include <rocksdb/env.h>

#include <string_view>

namespace quorate {

// The table file that the store is about to ingest.
inline constexpr std::string_view kBatchFileName = "batch.tmp";

// Returns an environment in which opening that file reads all of it, so that no later read can fail
// or differ. RocksDB 7.8.3 takes a file whose first block it cannot read for an empty one, and
// reports that it has ingested it.
//
// It also keeps the current manifest and the table that is being ingested, which RocksDB deletes
// after a failed sync although the write may have taken effect. The next opening deletes them if it
// has not.
rocksdb::Env& get_rocksdb_environment();

}  // namespace quorate
