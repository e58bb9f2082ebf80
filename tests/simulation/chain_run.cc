#include "tests/simulation/chain_run.h"

#include "tests/simulation/random_cluster.h"
#include "tests/simulation/simulation.h"
#include "tests/simulation/workload/version_order.h"

namespace quorate::simulation {
namespace {

// A region has a range of rows, and a tree with their manifests. One writer does most of its work.
constexpr std::size_t kManifestsPerRegion = 32;
constexpr std::size_t kBurstCount = 12;
constexpr Duration kDrainTimeout = 60s;

Dataset generate_regional_dataset(Random& random, const ClusterOptions& options) {
  Dataset dataset;
  std::size_t tree_count = 0;
  const auto add_tree = [&] {
    return get_initial_tree(random.draw_index(options.segment_count), tree_count++);
  };
  const auto add_register = [&](TreeId tree) {
    const RegisterId id = dataset.registers.size();
    dataset.registers.push_back({tree, fmt::format("register {}", id), kMinValueBytes});
    return id;
  };
  dataset.counters = {add_register(add_tree()), add_register(add_tree())};
  dataset.schema = add_register(add_tree());
  dataset.relation = add_register(add_tree());
  for (std::size_t region = 0; region < options.writer_count; ++region) {
    const TreeId tree = add_tree();
    std::generate_n(std::back_inserter(dataset.manifests), kManifestsPerRegion,
                    [&] { return add_register(tree); });
  }
  add_register(add_tree());
  dataset.initial_row_tree = add_tree();
  dataset.rows_per_stripe = random.draw_between(1, 2);
  dataset.row_count = dataset.manifests.size() * dataset.rows_per_stripe;
  dataset.max_row_value_bytes = random.draw_size(400, 2500);
  return dataset;
}

Result<void> run_regional_operation(RecordingTransaction& transaction, Random& random,
                                    std::size_t region) {
  const Dataset& dataset = transaction.get_dataset();
  const std::size_t rows_per_region = kManifestsPerRegion * dataset.rows_per_stripe;
  const std::size_t row = random.draw_bool(0.03)
                              ? random.draw_index(dataset.row_count)
                              : region * rows_per_region + random.draw_index(rows_per_region);
  const ReadMode mode = random.draw_one_of(
      {ReadMode::kSnapshot, ReadMode::kSnapshot, ReadMode::kValidated, ReadMode::kExclusive});
  switch (random.draw_index(8)) {
    case 0:
      return transaction.read_row(row, mode);
    case 1:
      return transaction.scan_rows(
          row, std::min(row + 3, dataset.row_count),
          random.draw_one_of({ScanDirection::kForward, ScanDirection::kBackward}), mode,
          [](std::size_t /*row*/) { return true; });
    case 2:
    case 3:
      return transaction.erase_row(row);
    default:
      return transaction.put_row(row,
                                 random.draw_between(kMinValueBytes, dataset.max_row_value_bytes));
  }
}

// Each transaction holds a copy until it ends, or its writer crashes.
using RunningToken = std::shared_ptr<const void>;

TransactionPlan draw_regional_plan(Random& plan_random, std::size_t region,
                                   const RunningToken& token) {
  const auto run_body = [seed = plan_random.draw_bits(), region,
                         token](RecordingTransaction& transaction) -> Result<void> {
    Random random(seed);
    for (std::size_t count = random.draw_between(1, 2); count > 0; --count) {
      const RecordingTransaction::Savepoint savepoint = transaction.create_savepoint();
      TRY(run_regional_operation(transaction, random, region));
      if (random.draw_bool(0.1)) transaction.roll_back_to(savepoint);
    }
    if (random.draw_bool(0.15)) {
      TRY(transaction.add_to_register(random.draw_element(transaction.get_dataset().counters), 1));
    }
    return {};
  };
  TransactionPlan plan{.body = run_body, .is_one_shot = plan_random.draw_bool(0.8)};
  plan.options.is_serializable = plan_random.draw_bool(0.2);
  plan.options.requires_current_data = plan_random.draw_bool();
  plan.options.includes_pending_commits = true;
  plan.options.is_replayed = !plan.is_one_shot && plan_random.draw_bool();
  return plan;
}

void start_burst(Simulation& simulation, Random& random, const RunningToken& token) {
  SimulatedCluster& cluster = simulation.get_cluster();
  const Duration max_interval = random.draw_duration(10us, 500us);
  for (std::size_t count = random.draw_between(10, 80); count > 0; --count) {
    const NodeId writer = random.draw_element(cluster.get_writers());
    if (const auto* process = cluster.find_writer(writer);
        process != nullptr && process->engine.is_available()) {
      simulation.start_transaction(writer, draw_regional_plan(random, get_slot(writer), token));
    }
    simulation.get_scheduler().run_for(random.draw_jitter(max_interval));
  }
}

}  // namespace

Result<RunSummary> run_chain_seed(std::uint64_t seed, bool prints_trace) {
  Random random(seed);
  const FaultProfile profile = draw_fault_profile(random);
  ClusterOptions options = draw_cluster_options(profile, random);
  options.prints_trace = prints_trace;
  Simulation simulation(options, generate_regional_dataset(random, options));
  SimulatedCluster& cluster = simulation.get_cluster();
  draw_latencies(cluster, random);

  const RunningToken token = std::make_shared<char>();
  FaultInjector injector(cluster, random.fork(), profile);
  for (std::size_t count = 0; count < kBurstCount; ++count) {
    start_burst(simulation, random, token);
    simulation.get_scheduler().run_for(random.draw_duration(20ms, 1s));
  }
  injector.stop();
  if (!simulation.poll_until([&] { return token.use_count() == 1; }, kDrainTimeout,
                             [] { return false; })) {
    return make_violation("a transaction is still running long after the faults ended");
  }
  TRY(simulation.check_recovery(cluster.get_writers(),
                                [&] { return simulation.is_fetching_pages(); }));
  TRY(simulation.check_final_state());
  return summarize_run(simulation, injector);
}

}  // namespace quorate::simulation
