#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "cli/bench/procedure.h"
#include "cli/bench/variables.h"

namespace quorate::bench {

// In all SQL below, ":name" stands for the member of Variables with that name.

// The initial rows of one table.
struct TableData {
  std::string table_name;
  bool is_regional = true;
  // Per region if is_regional. The row count is row_count + row_count_per_scale * scale.
  std::int64_t row_count = 0;
  std::int64_t row_count_per_scale = 0;
  // Returns the lines for row_index in COPY text format, usually one. The variables of a row_index
  // have the same tracking_code in every table of a region.
  std::function<std::string(std::int64_t row_index, const Variables&)> format_row;
  // Whether a repeated row fails with 23505.
  bool has_unique_key = true;
};

struct TransactionClass {
  // Each must return or change exactly one row; anything else counts as a wrong answer.
  std::vector<std::string> statements;
  // Replaces statements. It is always interactive, unless it sends a single statement.
  Procedure procedure;
  bool is_single_statement = false;
  // Whether a statement inserts :request_id or :tracking_code as a key. Other lists of statements
  // that write get a further one that does, so that a repeated transaction fails with 23505.
  bool has_idempotency_key = false;
  // Names the entry of Workload::commit_counts that each commit raises. Empty if read-only.
  std::string commit_count_name;
};

enum class InvariantScope : std::uint8_t { kOnce, kEachRegion, kEachWriter };

// Each query returns rows of (key columns..., number). For every key, the numbers of the left
// queries must have the same sum as those of the right ones. A query with a variable ":range_..."
// runs once for each range: of its region under kEachRegion, and of every region under kOnce.
struct Invariant {
  std::string description;
  InvariantScope scope = InvariantScope::kOnce;
  std::vector<std::string> left_queries;
  std::vector<std::string> right_queries;
};

// A workload, or a feature that extends one.
struct Workload {
  std::string description;
  // Whether the feature needs the tables of the freight workload.
  bool extends_freight = true;
  std::vector<std::string> schema;
  // A feature's table replaces that of the same name, if there is one.
  std::vector<TableData> tables;
  // Statements that run after the load, because the tables are filled in parallel.
  std::vector<std::string> constraints;
  // A feature's statements are appended to the class of the same name, if there is one.
  std::map<std::string, TransactionClass> classes;
  // Queries for the number of transactions stored. A feature's replace those of the same name.
  std::map<std::string, std::string> commit_counts;
  std::vector<Invariant> invariants;
  // The descriptions of other invariants that do not hold with this feature.
  std::vector<std::string> removed_invariants;
};

// Adds an index on column, and an invariant that counts the rows through it. minimum must be at
// most every value of column.
void add_checked_index(Workload& workload, std::string_view table, std::string_view column,
                       std::string_view minimum);

// A named benchmark: what `load` creates, and the defaults of `run`.
struct Mix {
  // Maps the names of transaction classes to their relative frequencies.
  std::map<std::string, int> weights;
  std::vector<std::string> features;
  double interactive_percent = 0;
  // Region r gets clients in proportion to (r + 1)^-region_skew.
  double region_skew = 0;
  Routing routing = Routing::kRegional;
  // As in SQL. Empty keeps the default of the server.
  std::string isolation_level;
};

// Has no weight in any mix: it runs periodically, on a connection of its own.
inline constexpr const char* kBulkUpdateClass = "bulk_update";
// Its commit rate is the result of TPC-C.
inline constexpr const char* kNewOrderClass = "new_order";

const std::map<std::string, Workload>& get_features();
const std::map<std::string, Mix>& get_mixes();

// Fails if the mix is unknown or needs a feature that is not in loaded_features.
Result<Mix> find_mix(const std::string& name, const std::vector<std::string>& loaded_features);

// Returns the union of the named features. It includes the freight workload if one of them extends
// it, or if none is named.
Result<Workload> build_workload(const std::vector<std::string>& feature_names);

}  // namespace quorate::bench
