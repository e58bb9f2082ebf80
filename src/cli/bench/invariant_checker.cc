#include "cli/bench/invariant_checker.h"

#include <absl/container/btree_map.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "cli/bench/workload.h"
#include "cli/client/interrupt.h"
#include "cli/client/parallel.h"
#include "cli/client/retry.h"

namespace quorate::bench {
namespace {

constexpr auto kQueryTimeout = std::chrono::minutes(30);

// A double is exact here: sums add only integers, and equal decimals convert equally.
Result<double> parse_number(const std::string& text) {
  double number = 0;
  if (text.empty() || absl::SimpleAtod(text, &number)) return number;
  return make_error(ErrorCode::kInvalidTextRepresentation, "expected a number, got \"{}\"", text);
}

// The left and the right sum of each key.
using Sums = absl::btree_map<std::string, std::array<double, 2>>;
// The Sums of the queries that run by ranges, for each invariant and region. Under
// InvariantScope::kOnce, all are in region 0.
using RangeSums = std::vector<std::vector<Sums>>;

bool is_range_query(const std::string& query) {
  return absl::StrContains(query, ":range_");
}

Result<void> add_rows(const client::Rows& rows, std::size_t side, Sums& sums) {
  for (const client::Row& row : rows) {
    sums[absl::StrJoin(row.begin(), row.end() - 1, ", ")][side] += TRY(parse_number(row.back()));
  }
  return {};
}

// Each region has range_count ranges, and range_index counts those of all regions.
Variables get_range_variables(const Ledger& ledger, std::int64_t range_index,
                              std::int64_t range_count) {
  const std::int64_t shipment_count = ledger.scale * kShipmentsPerScale;
  const std::int64_t regional_index = range_index / ledger.region_count;
  const std::int64_t total_count = range_count * ledger.region_count;
  const auto get_first_code = [&](std::int64_t index) {
    return static_cast<std::int64_t>(UINT64_MAX / total_count * index + (std::uint64_t{1} << 63U));
  };
  return {.region_id = range_index % ledger.region_count,
          .shipment_count = shipment_count,
          .range_first_id =
              regional_index == 0 ? INT64_MIN : shipment_count * regional_index / range_count,
          .range_last_id = regional_index + 1 == range_count
                               ? INT64_MAX
                               : shipment_count * (regional_index + 1) / range_count - 1,
          .range_first_code = get_first_code(range_index),
          .range_last_code =
              range_index + 1 == total_count ? INT64_MAX : get_first_code(range_index + 1) - 1};
}

Result<client::Connection> open_connection(const std::string& dsn) {
  client::Connection connection = TRY(client::open_with_retries(dsn, kQueryTimeout));
  // PostgreSQL accepts any setting whose name has a prefix.
  TRY(client::execute_with_retries(connection, "SET quorate.read_consistency = 'strong'"));
  return connection;
}

Result<RangeSums> query_ranges(const std::vector<std::string>& dsns,
                               std::span<const Invariant> invariants, const Ledger& ledger,
                               const CheckOptions& options) {
  const std::int64_t range_count =
      std::max<std::int64_t>(ledger.scale * kShipmentsPerScale / options.shipments_per_range, 1);
  std::vector<std::optional<client::Connection>> connections(dsns.size() *
                                                             options.connection_count);
  std::mutex mutex;
  RangeSums sums(invariants.size(), std::vector<Sums>(ledger.region_count));
  const auto query_range = [&](int worker_index, std::int64_t range_index) -> Result<void> {
    TRY(client::check_for_interrupt());
    const Variables variables = get_range_variables(ledger, range_index, range_count);
    std::optional<client::Connection>& connection = connections[worker_index];
    for (std::size_t index = 0; index < 2 * invariants.size(); ++index) {
      const Invariant& invariant = invariants[index / 2];
      const std::size_t side = index % 2;
      for (const std::string& query :
           side == 0 ? invariant.left_queries : invariant.right_queries) {
        if (!is_range_query(query)) continue;
        if (!connection) connection = TRY(open_connection(dsns[worker_index % dsns.size()]));
        const client::Rows rows =
            TRY(client::execute_with_retries(*connection, substitute_variables(query, variables)));
        const std::scoped_lock lock(mutex);
        TRY(add_rows(
            rows, side,
            sums[index / 2]
                [invariant.scope == InvariantScope::kEachRegion ? variables.region_id : 0]));
      }
    }
    return {};
  };
  TRY(client::run_on_workers(static_cast<int>(connections.size()),
                             range_count * ledger.region_count, query_range));
  return sums;
}

// Checks one share of the invariants, through one connection.
class InvariantChecker {
 public:
  InvariantChecker(client::Connection& connection, CheckReport& report)
      : connection_(connection), report_(report) {}

  // sums has the results of the queries that run by ranges.
  Result<void> check_invariant(const Invariant& invariant, const Variables& variables,
                               std::string_view location, Sums sums) {
    TRY(client::check_for_interrupt());
    for (const std::size_t side : {0, 1}) {
      for (const auto& query : side == 0 ? invariant.left_queries : invariant.right_queries) {
        if (is_range_query(query)) continue;
        TRY(add_rows(
            TRY(client::execute_with_retries(connection_, substitute_variables(query, variables))),
            side, sums));
      }
    }
    absl::erase_if(sums, [](const auto& entry) { return entry.second[0] == entry.second[1]; });
    if (sums.empty()) return {};
    const auto& [key, sum] = *sums.begin();
    report_.violations.push_back(fmt::format("{}: \"{}\" fails for {} keys; key ({}) has {} and {}",
                                             location, invariant.description, sums.size(), key,
                                             sum[0], sum[1]));
    return {};
  }

  Result<void> check_commit_counts(const Workload& workload, Ledger ledger,
                                   std::string_view location) {
    for (const auto& [name, query] : workload.commit_counts) {
      const client::Rows rows = TRY(client::execute_with_retries(connection_, query));
      const auto stored =
          rows.empty() ? 0 : static_cast<std::int64_t>(TRY(parse_number(rows[0][0])));
      const std::int64_t acknowledged = ledger.acknowledged_counts[name];
      const std::int64_t unresolved = ledger.unresolved_counts[name];
      const bool has_upper_bound = ledger.started_run_count == ledger.finished_run_count;
      report_.stored_counts[name] = stored;
      if (stored < acknowledged || (has_upper_bound && stored > acknowledged + unresolved)) {
        report_.violations.push_back(
            fmt::format("{}: {} {} transactions are stored, {} were acknowledged and {} unresolved",
                        location, stored, name, acknowledged, unresolved));
      }
    }
    return {};
  }

 private:
  client::Connection& connection_;
  CheckReport& report_;
};

// Task i checks region i and DSN i, where those exist, and a share of the other invariants.
Result<void> run_task(int task_index, const std::vector<std::string>& dsns,
                      const Workload& workload, const Ledger& ledger, RangeSums& range_sums,
                      CheckReport& report) {
  client::Connection connection = TRY(open_connection(dsns[task_index % dsns.size()]));
  InvariantChecker checker(connection, report);
  const Variables variables = {.region_id = task_index,
                               .shipment_count = ledger.scale * kShipmentsPerScale};
  const bool has_own_dsn = std::cmp_less(task_index, dsns.size());
  const std::string dsn_name = fmt::format("DSN {}", task_index % dsns.size() + 1);
  int once_count = 0;
  for (std::size_t index = 0; index < workload.invariants.size(); ++index) {
    using enum InvariantScope;
    const Invariant& invariant = workload.invariants[index];
    if (invariant.scope == kEachRegion && task_index < ledger.region_count) {
      TRY(checker.check_invariant(invariant, variables, fmt::format("region {}", task_index),
                                  std::move(range_sums[index][task_index])));
    } else if (invariant.scope == kEachWriter && has_own_dsn) {
      TRY(checker.check_invariant(invariant, variables, dsn_name, {}));
    } else if (invariant.scope == kOnce && once_count++ % ledger.region_count == task_index) {
      TRY(checker.check_invariant(invariant, variables, dsn_name, std::move(range_sums[index][0])));
    }
  }
  if (has_own_dsn) TRY(checker.check_commit_counts(workload, ledger, dsn_name));
  return {};
}

}  // namespace

Result<CheckReport> check_invariants(const std::vector<std::string>& dsns, const Ledger& ledger,
                                     const CheckOptions& options) {
  const Workload workload = TRY(build_workload(ledger.features));
  RangeSums range_sums = TRY(query_ranges(dsns, workload.invariants, ledger, options));
  const int task_count = std::max(ledger.region_count, static_cast<int>(dsns.size()));
  std::vector<CheckReport> task_reports(task_count);
  TRY(client::run_in_parallel(task_count, [&](int task_index) {
    return run_task(task_index, dsns, workload, ledger, range_sums, task_reports[task_index]);
  }));
  CheckReport report = {.stored_counts = task_reports.front().stored_counts};
  for (const CheckReport& task_report : task_reports) {
    std::ranges::copy(task_report.violations, std::back_inserter(report.violations));
  }
  for (const Invariant& invariant : workload.invariants) {
    report.invariants.push_back(invariant.description);
  }
  report.invariants.emplace_back("every DSN stores the acknowledged commits, each once");
  return report;
}

}  // namespace quorate::bench
