#include "cli/bench/invariant_checker.h"

#include <absl/container/btree_map.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>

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

// Checks one share of the invariants, through one connection.
class InvariantChecker {
 public:
  InvariantChecker(client::Connection& connection, CheckReport& report)
      : connection_(connection), report_(report) {}

  Result<void> check_invariant(const Invariant& invariant, const Variables& variables,
                               std::string_view location) {
    TRY(client::check_for_interrupt());
    absl::btree_map<std::string, std::array<double, 2>> sums;
    for (const std::size_t side : {0, 1}) {
      for (const auto& query : side == 0 ? invariant.left_queries : invariant.right_queries) {
        for (const client::Row& row : TRY(client::execute_with_retries(
                 connection_, substitute_variables(query, variables)))) {
          sums[absl::StrJoin(row.begin(), row.end() - 1, ", ")][side] +=
              TRY(parse_number(row.back()));
        }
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
                      const Workload& workload, const Ledger& ledger, CheckReport& report) {
  client::Connection connection =
      TRY(client::open_with_retries(dsns[task_index % dsns.size()], kQueryTimeout));
  // PostgreSQL accepts any setting whose name has a prefix.
  TRY(client::execute_with_retries(connection, "SET quorate.read_consistency = 'strong'"));
  InvariantChecker checker(connection, report);
  const Variables variables = {.region_id = task_index,
                               .shipment_count = ledger.scale * kShipmentsPerScale};
  const bool has_own_dsn = std::cmp_less(task_index, dsns.size());
  const std::string dsn_name = fmt::format("DSN {}", task_index % dsns.size() + 1);
  int invariant_index = 0;
  for (const Invariant& invariant : workload.invariants) {
    using enum InvariantScope;
    if (invariant.scope == kEachRegion && task_index < ledger.region_count) {
      TRY(checker.check_invariant(invariant, variables, fmt::format("region {}", task_index)));
    } else if ((invariant.scope == kEachWriter && has_own_dsn) ||
               (invariant.scope == kOnce &&
                invariant_index++ % ledger.region_count == task_index)) {
      TRY(checker.check_invariant(invariant, variables, dsn_name));
    }
  }
  if (has_own_dsn) TRY(checker.check_commit_counts(workload, ledger, dsn_name));
  return {};
}

}  // namespace

Result<CheckReport> check_invariants(const std::vector<std::string>& dsns, const Ledger& ledger) {
  const Workload workload = TRY(build_workload(ledger.features));
  const int task_count = std::max(ledger.region_count, static_cast<int>(dsns.size()));
  std::vector<CheckReport> task_reports(task_count);
  TRY(client::run_in_parallel(task_count, [&](int task_index) {
    return run_task(task_index, dsns, workload, ledger, task_reports[task_index]);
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
