#pragma once

#include <rocksdb/options.h>

#include "runtime/key_value_store.h"

namespace quorate {

// Returns the options of a database that is written by file ingestion only. The measurements
// behind them are in journal/decisions/rocksdb-settings.md.
rocksdb::Options create_rocksdb_options(KeyValueStore::MergeFunction merge,
                                        std::size_t cache_bytes);

// Returns the options for writing a file that a database with `options` will ingest.
rocksdb::Options create_batch_options(rocksdb::Options options);

rocksdb::ReadOptions create_read_options(bool fills_cache);

// Damaged, missing and unreadable data is kDataCorrupted.
Result<void> convert_status(const rocksdb::Status& status);

// Returns whether the message of a status reports that the device has failed a read.
bool is_media_error(const std::string& message);

}  // namespace quorate
