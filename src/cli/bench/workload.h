#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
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
  // Returns one line in COPY text format. Variables are drawn anew for each row.
  std::function<std::string(std::int64_t row_index, const Variables&)> format_row;
};

struct TransactionClass {
  // Each must return or change exactly one row; anything else counts as a wrong answer.
  std::vector<std::string> statements;
  // Whether a statement inserts :request_id as a key. Other read-write classes get a further
  // statement that does, so that a repeated transaction fails with 23505.
  bool has_idempotency_key = false;
  // Names the entry of Workload::commit_counts that each commit raises. Empty if read-only.
  std::string commit_count_name;
};

enum class InvariantScope : std::uint8_t { kOnce, kEachRegion, kEachWriter };

// Each query returns rows of (key columns..., number). For every key, the numbers of the left
// queries must have the same sum as those of the right ones.
struct Invariant {
  std::string description;
  InvariantScope scope = InvariantScope::kOnce;
  std::vector<std::string> left_queries;
  std::vector<std::string> right_queries;
};

// A workload, or a feature that extends one.
struct Workload {
  std::string description;
  std::vector<std::string> schema;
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

// A named benchmark: what `load` creates, and the defaults of `run`.
struct Mix {
  // Maps the names of transaction classes to their relative frequencies.
  std::map<std::string, int> weights;
  std::vector<std::string> features;
  double interactive_percent = 0;
  // Region r gets clients in proportion to (r + 1)^-region_skew.
  double region_skew = 0;
};

// Has no weight in any mix: it runs periodically, on a connection of its own.
inline constexpr const char* kBulkUpdateClass = "bulk_update";

const Workload& get_freight_workload();
const std::map<std::string, Workload>& get_features();
const std::map<std::string, Mix>& get_mixes();

// Fails if the mix is unknown or needs a feature that is not in loaded_features.
Result<Mix> find_mix(const std::string& name, const std::vector<std::string>& loaded_features);

// Returns the freight workload extended by the named features.
Result<Workload> build_workload(const std::vector<std::string>& feature_names);

}  // namespace quorate::bench
