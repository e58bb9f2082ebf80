#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "txn/transaction.h"

namespace quorate {

// The encoded changes that a transaction has made to published tables. They become its
// ChangeRecord (txn/feed/feed_format.h).
class ChangeBuffer {
 public:
  // Assign it to undo the later changes, together with a rollback of the transaction.
  struct State {
    // Null while size is 0. Only the first size bytes count.
    std::shared_ptr<std::string> bytes;
    std::size_t size = 0;
    // Holds the earlier bytes of a large transaction.
    TreeId tree = PageId::kNone;
    std::uint64_t tree_bytes = 0;
  };

  Result<void> append_change(Transaction& transaction, std::string_view change);

  // Passes the changes, if there are any, to transaction, whose commit follows.
  void finish_record(Transaction& transaction, std::int64_t commit_time);

  [[nodiscard]] bool is_empty() const { return state.size == 0 && state.tree_bytes == 0; }

  State state;
  // Beyond this, the bytes move to State::tree, which the transaction can spill.
  std::size_t max_memory_bytes = std::size_t{8} << 20U;
};

}  // namespace quorate
