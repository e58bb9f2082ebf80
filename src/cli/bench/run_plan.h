#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "cli/bench/ledger.h"
#include "cli/bench/run_options.h"
#include "cli/bench/variables.h"
#include "cli/bench/workload.h"

namespace quorate::bench {

struct PlannedStatement {
  std::string name;
  ParameterizedSql sql;
  std::int64_t expected_row_count = 1;
};

struct PlannedClass {
  std::string name;
  std::string commit_count_name;
  std::vector<PlannedStatement> statements;
  int weight = 0;
  // Whether the transaction can be sent again when its outcome is unknown.
  bool is_idempotent = false;
  double interactive_probability = 0;
  Procedure procedure;
};

struct PlannedClient {
  Variables constants;
  std::size_t writer_index = 0;
  std::uint64_t seed = 0;
};

// What each client of one run does.
struct RunPlan {
  RunOptions options;
  // With the changes of options applied.
  Mix mix;
  std::vector<std::string> dsns;
  int scale = 0;
  int region_count = 0;
  // The classes that can occur. The bulk update, if any, is last.
  std::vector<PlannedClass> classes;
  std::vector<std::string> set_statements;
  // Ordered by region. The bulk update client, if any, follows the options.client_count others.
  std::vector<PlannedClient> clients;
};

// Plans the run with the number ledger.started_run_count + 1.
Result<RunPlan> plan_run(const std::vector<std::string>& dsns, const RunOptions& options,
                         const Ledger& ledger);

}  // namespace quorate::bench
