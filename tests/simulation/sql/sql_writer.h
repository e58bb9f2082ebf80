#pragma once

#include "sql/session/database.h"
#include "tests/simulation/cluster/process.h"
#include "tests/support/memory_temporary_storage.h"

namespace quorate::simulation {

// The SQL layer of one writer process.
struct SqlWriter {
  static constexpr std::size_t kSessionStackBytes = std::size_t{1} << 20U;

  explicit SqlWriter(WriterProcess& process)
      : database(process.loop, process.engine, &temporary_storage),
        sessions(process.loop, kSessionStackBytes) {}

  MemoryTemporaryStorage temporary_storage;
  Database database;
  FiberGroup sessions;
};

// Creates the SQL layer of process at the first call.
inline SqlWriter& get_sql_writer(WriterProcess& process) {
  if (process.sql_layer == nullptr) process.sql_layer = std::make_shared<SqlWriter>(process);
  return *std::static_pointer_cast<SqlWriter>(process.sql_layer);
}

}  // namespace quorate::simulation
