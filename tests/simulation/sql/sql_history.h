#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/result.h"

namespace quorate::simulation {

// The data of the SQL workload as named numbers, of which zero means absent. The name "a/b" stands
// for a row that a cascade deletes with "a". The changes of transactions commute in this form, so
// the expected final state needs no commit order.
using Quantities = std::map<std::string, std::int64_t>;

// Adds row, of the form "name|number". Ignores other responses.
void add_quantity(Quantities& quantities, std::string_view row);

struct SqlTransactionRecord {
  // What the client has been told.
  enum class Outcome : std::uint8_t { kNotCommitted, kUnknown, kCommitted };

  // The key of the row that the transaction inserts into its client's table of receipts.
  std::size_t id = 0;
  Outcome outcome = Outcome::kNotCommitted;
  // What its statements have reported.
  Quantities changes;
  // The result of pg_current_xact_id, if it was called.
  std::string server_id{};
  std::size_t client_index = 0;
};

struct SqlHistory {
  // Indexed by id.
  std::deque<SqlTransactionRecord> transactions;
  std::optional<std::size_t> last_acknowledged_id;
  // The receipts that any query has returned.
  std::set<std::size_t> observed_ids;
  std::set<std::int64_t> sequence_values;
  // The exclusive grants of each lock.
  std::map<std::string, std::uint64_t> grant_counts;
  // Programs by name and result.
  std::map<std::string, std::uint64_t> counters;
};

struct SqlFinalState {
  std::set<std::size_t> receipts;
  Quantities quantities;
};

// Checks that state is the result of the acknowledged transactions and of some with unknown
// outcome.
Result<void> check_sql_history(const SqlHistory& history, const SqlFinalState& state);

}  // namespace quorate::simulation
