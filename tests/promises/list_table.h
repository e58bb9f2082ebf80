#pragma once

#include <array>
#include <atomic>
#include <map>
#include <random>
#include <vector>

#include "cli/client/connection.h"
#include "tests/promises/history.h"

namespace quorate::promises {

// The lists from this key on are in a table with a generated primary key, and are reached through
// secondary indexes only.
inline constexpr Key kFirstIndexedKey = 1'000'000'000;

// Chooses the keys of operations. A slot is a sequence of keys, each of which receives a bounded
// number of appends, so that lists stay short. Thread-safe.
class KeyGenerator {
 public:
  // Slots below this number belong to SERIALIZABLE clients, and as many again to the others.
  static constexpr int kSlotsPerIsolationLevel = 24;

  explicit KeyGenerator(Key first_key) : first_key_(first_key) {}

  // A few slots get most of the appends. The others keep a key for seconds, which is what lets a
  // read reveal more than a second of staleness.
  Key draw_append_key(bool is_serializable, std::mt19937_64& random);
  Key draw_read_key(bool is_serializable, std::mt19937_64& random) const;

 private:
  Key first_key_;
  std::array<std::atomic<std::int64_t>, 2 * kSlotsPerIsolationLevel> append_counts_ = {};
};

// Replaces the tables of lists by empty ones. Below kFirstIndexedKey, no two slots share a page.
Result<void> create_list_tables(client::Connection& connection);

// Returns the statement that performs operation for the transaction id and returns the list.
std::string format_operation(const Operation& operation, TransactionId id);

// Returns a statement that appends id to the list of key and returns no row.
std::string format_blind_append(Key key, TransactionId id);

// Stores the result of format_operation in operation.
void set_answer(Operation& operation, const client::Rows& rows);

Result<std::map<Key, List>> read_all_lists(client::Connection& connection);

}  // namespace quorate::promises
