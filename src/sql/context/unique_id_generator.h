#pragma once

#include <atomic>
#include <cstdint>

#include "sql/catalog/statement_context.h"
#include "txn/transaction_manager.h"

namespace quorate {

// No two processes have the same epoch, so ids need no coordination. Each generator numbers its ids
// from a block of its own, so that concurrent inserts land on different leaves.
class UniqueIdGenerator {
 public:
  // block_count is the number of blocks that the generators of this process have taken.
  UniqueId generate_id(WriterEpoch writer_epoch, std::atomic<std::uint64_t>& block_count);

 private:
  std::uint64_t next_number_ = 0;
};

}  // namespace quorate
