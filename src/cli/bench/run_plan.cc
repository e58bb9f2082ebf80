#include "cli/bench/run_plan.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <numeric>
#include <regex>

namespace quorate::bench {
namespace {

PlannedClass plan_class(const std::string& name, TransactionClass definition, int weight,
                        const RunPlan& plan) {
  const RunOptions& options = plan.options;
  bool is_idempotent = definition.has_idempotency_key || definition.commit_count_name.empty();
  if (!is_idempotent && options.adds_idempotency_keys && !definition.procedure) {
    // First, so that PostgreSQL holds no lock on a busy row while it runs.
    definition.statements.insert(definition.statements.begin(),
                                 "INSERT INTO idempotency_keys VALUES (:request_id)");
    is_idempotent = true;
  }
  PlannedClass planned = {.name = name,
                          .commit_count_name = definition.commit_count_name,
                          .weight = weight,
                          .is_idempotent = is_idempotent,
                          .procedure = definition.procedure};
  if (definition.procedure && !definition.is_single_statement) {
    planned.interactive_probability = 1;
  } else if (std::ranges::count(options.one_shot_classes, name) == 0) {
    planned.interactive_probability = plan.mix.interactive_percent / 100;
  }
  for (const std::string& statement : definition.statements) {
    planned.statements.push_back(
        {fmt::format("{}_{}", name, planned.statements.size()), parameterize_sql(statement)});
  }
  return planned;
}

Mix apply_options(Mix mix, const RunOptions& options) {
  for (const auto& [name, weight] : options.weights) {
    mix.weights[name] = weight;
  }
  mix.interactive_percent = options.interactive_percent.value_or(mix.interactive_percent);
  mix.region_skew = options.region_skew.value_or(mix.region_skew);
  mix.routing = options.routing.value_or(mix.routing);
  if (!options.isolation_level.empty()) mix.isolation_level = options.isolation_level;
  return mix;
}

Result<std::vector<PlannedClass>> plan_classes(const Workload& workload, const RunPlan& plan) {
  for (const std::string& name : plan.options.one_shot_classes) {
    if (plan.mix.weights.contains(name)) continue;
    return make_error(ErrorCode::kInvalidParameterValue,
                      "invalid one-shot class \"{}\": expected a class of the mix", name);
  }
  std::vector<PlannedClass> classes;
  for (const auto& [name, weight] : plan.mix.weights) {
    if (!workload.classes.contains(name) || name == kBulkUpdateClass || weight < 0) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "invalid weight {}={}: expected a class of the loaded features and a "
                        "weight of at least 0",
                        name, weight);
    }
    if (weight > 0) classes.push_back(plan_class(name, workload.classes.at(name), weight, plan));
  }
  if (classes.empty()) return make_error(ErrorCode::kInvalidParameterValue, "every weight is 0");
  return classes;
}

Result<std::string> plan_setting(const std::string& setting) {
  std::smatch match;
  if (!std::regex_match(setting, match, std::regex(R"((\w+(?:\.\w+)?)=(.*))"))) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "invalid setting \"{}\": expected name=value", setting);
  }
  return fmt::format("SET {} = '{}'", match.str(1),
                     absl::StrReplaceAll(match.str(2), {{"'", "''"}}));
}

std::int64_t choose_region(int client_index, const RunPlan& plan) {
  const RunOptions& options = plan.options;
  std::vector<double> limits = compute_zipf_weights(plan.region_count, plan.mix.region_skew);
  std::partial_sum(limits.begin(), limits.end(), limits.begin());
  const double position = (client_index + 0.5) / options.client_count * limits.back();
  // The bulk update client is past the end, and wraps around to region 0.
  return (std::ranges::lower_bound(limits, position) - limits.begin()) % plan.region_count;
}

PlannedClient plan_client(int client_index, const RunPlan& plan, std::int64_t run_number) {
  const RunOptions& options = plan.options;
  const std::int64_t region = choose_region(client_index, plan);
  const std::int64_t client_number = run_number * (kMaxClientCount + 1) + client_index;
  const auto seed = static_cast<std::uint64_t>(scramble_bits(client_number)) + options.seed;
  std::uint64_t writer_index = 0;
  if (plan.mix.routing == Routing::kRegional) writer_index = region;
  if (plan.mix.routing == Routing::kRandom) writer_index = std::mt19937_64(~seed)();
  return {.constants = {.region_count = plan.region_count,
                        .region_id = region,
                        .client_index = client_index,
                        .depot_id = region * kDepotsPerRegion + client_index % kDepotsPerRegion,
                        .request_id = client_number * kRequestIdsPerClient},
          .writer_index = writer_index % plan.dsns.size(),
          .seed = seed};
}

void add_bulk_update(RunPlan& plan, const Workload& workload, PlannedClient client) {
  client.constants.bulk_row_count =
      std::min(plan.options.bulk_row_count, plan.scale * kShipmentsPerScale);
  plan.classes.push_back(
      plan_class(kBulkUpdateClass, workload.classes.at(kBulkUpdateClass), 0, plan));
  plan.classes.back().statements.front().expected_row_count = client.constants.bulk_row_count;
  plan.clients.push_back(client);
}

}  // namespace

Result<RunPlan> plan_run(const std::vector<std::string>& dsns, const RunOptions& options,
                         const Ledger& ledger) {
  const Workload workload = TRY(build_workload(ledger.features));
  const Mix mix = TRY(find_mix(options.mix, ledger.features));
  RunPlan plan = {.options = options,
                  .mix = apply_options(mix, options),
                  .dsns = dsns,
                  .scale = ledger.scale,
                  .region_count = ledger.region_count};
  plan.classes = TRY(plan_classes(workload, plan));
  if (!plan.mix.isolation_level.empty()) {
    plan.set_statements.push_back(
        TRY(plan_setting("default_transaction_isolation=" + plan.mix.isolation_level)));
  }
  for (const std::string& setting : options.settings) {
    plan.set_statements.push_back(TRY(plan_setting(setting)));
  }
  const int run_number = ledger.started_run_count + 1;
  for (int client_index = 0; client_index < options.client_count; ++client_index) {
    plan.clients.push_back(plan_client(client_index, plan, run_number));
  }
  if (options.bulk_update_interval_seconds > 0) {
    if (!workload.classes.contains(kBulkUpdateClass)) {
      return make_error(ErrorCode::kInvalidParameterValue, "bulk updates need the freight tables");
    }
    add_bulk_update(plan, workload, plan_client(options.client_count, plan, run_number));
  }
  return plan;
}

}  // namespace quorate::bench
