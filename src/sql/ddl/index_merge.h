#pragma once

#include "sql/ddl/index_runs.h"

namespace quorate {

// Appends the next max_entry_count entries of runs to index, in shard if it is sharded. Returns
// whether more remain.
Result<bool> merge_next_entries(StatementContext& context, const TableSchema& table,
                                const IndexSchema& index, std::uint8_t shard, IndexRuns& runs,
                                std::size_t max_entry_count);

}  // namespace quorate
