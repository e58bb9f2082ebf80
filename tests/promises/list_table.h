#pragma once

#include <array>
#include <atomic>
#include <map>
#include <random>
#include <vector>

#include "cli/client/connection.h"
#include "tests/promises/history.h"

namespace quorate::promises {

// Chooses the keys of operations. A slot is a sequence of keys, each of which receives a bounded
// number of appends, so that lists stay short. Thread-safe.
class KeyGenerator {
 public:
  // Slots below this number belong to SERIALIZABLE clients, and as many again to the others.
  static constexpr int kSlotsPerIsolationLevel = 24;

  // A few slots get most of the appends. The others keep a key for seconds, which is what lets a
  // read reveal more than a second of staleness.
  Key draw_append_key(bool is_serializable, std::mt19937_64& random);
  Key draw_read_key(bool is_serializable, std::mt19937_64& random) const;

 private:
  std::array<std::atomic<std::int64_t>, 2 * kSlotsPerIsolationLevel> append_counts_ = {};
};

// Replaces the table of lists by an empty one in which no two slots share a page.
Result<void> create_list_table(client::Connection& connection);

// Returns the statement that performs operation for the transaction id and returns the list.
std::string format_operation(const Operation& operation, TransactionId id);

// Stores the result of that statement in operation.
void set_answer(Operation& operation, const client::Rows& rows);

Result<std::map<Key, List>> read_all_lists(client::Connection& connection);

}  // namespace quorate::promises
