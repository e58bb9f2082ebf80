#include "tests/simulation/scenarios/scenario.h"

#include <cstdlib>

#include "storage/pages/page_keys.h"
#include "storage/pages/version_directory.h"

namespace quorate::simulation {
namespace {

constexpr Duration kStepTimeout = 30s;

Dataset create_dataset(const ClusterOptions& options) {
  constexpr RegisterId kManifest = kRelation + 1;
  constexpr std::size_t kRegisterCount = kManifest + 2;
  Dataset dataset = {.counters = {kX, kY},
                     .schema = kSchema,
                     .relation = kRelation,
                     .manifests = {kManifest},
                     .initial_row_tree = get_initial_tree(0, kRegisterCount),
                     .row_count = 64};
  for (RegisterId id = 0; id < kRegisterCount; ++id) {
    dataset.registers.push_back(
        {.tree = get_initial_tree(id == kY ? options.segment_count - 1 : 0, id),
         .key = "key",
         .value_bytes = kMinValueBytes});
  }
  return dataset;
}

bool is_selected(const Nodes& selection, NodeId node) {
  return selection.empty() || std::ranges::count(selection, node) > 0;
}

}  // namespace

Nodes select_storage(std::initializer_list<std::size_t> indexes) {
  Nodes nodes(indexes.size());
  std::ranges::transform(indexes, nodes.begin(), get_storage_id);
  return nodes;
}

TransactionPlan make_interactive(TransactionPlan plan) {
  plan.is_one_shot = false;
  return plan;
}

void Scenario::SetUp() {
  ClusterOptions options = {.seed = static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed)),
                            .writer_count = 3,
                            .storage = {.checkpoint_interval = 200ms},
                            .prints_trace = std::getenv("QUORATE_TRACE") != nullptr};
  adjust_options(options);
  configure_logging(options.prints_trace);
  simulation_.emplace(options, create_dataset(options));
}

void Scenario::TearDown() {
  while (!rules_.empty()) {
    remove_rule(rules_.begin()->first);
  }
  SimulatedCluster& cluster = get_cluster();
  for (const NodeId node : cluster.get_storage_nodes()) {
    get_device_conditions(node) = {};
  }
  for (const NodeId node : cluster.get_all_nodes()) {
    if (is_rival_writer(node)) {
      cluster.crash_node(node);
    } else {
      cluster.start_node(node);
      set_paused(node, false);
    }
  }
  const Result<void> result = simulation_->check_final_state();
  EXPECT_TRUE(result) << result.error()->message;
}

Nodes Scenario::get_other_storage(const Nodes& excluded) {
  Nodes nodes = get_cluster().get_storage_nodes();
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(excluded, node) > 0; });
  return nodes;
}

void Scenario::wait_until(absl::FunctionRef<bool()> is_satisfied) {
  CHECK(simulation_->get_scheduler().run_until(is_satisfied, kStepTimeout),
        "a step of the script timed out at {:.3f} s", convert_to_seconds(get_time()));
}

void Scenario::wait_until_ready(const Nodes& nodes) {
  wait_until([&] {
    return std::ranges::all_of(nodes, [&](NodeId node) { return get_cluster().is_ready(node); });
  });
}

Outcome Scenario::wait_for_outcome(const TransactionRecord& transaction) {
  wait_until([&] { return transaction.has_ended(); });
  return transaction.outcome;
}

void Scenario::commit(NodeId writer, const TransactionPlan& plan) {
  const auto transaction =
      simulation_->commit_with_retries(writer, plan, get_time() + kStepTimeout);
  CHECK(transaction, "{}", transaction.error()->message);
}

std::optional<std::int64_t> Scenario::read_number(NodeId writer, RegisterId id, bool is_strong) {
  std::int64_t number = 0;
  const auto read = [&](RecordingTransaction& transaction) -> Result<void> {
    number = TRY(transaction.read_register(id))->number;
    return {};
  };
  const Outcome outcome =
      run(writer, {.body = read, .options = {.is_strong = is_strong}, .is_one_shot = false});
  return outcome == Outcome::kCommitted ? std::optional(number) : std::nullopt;
}

std::optional<std::int64_t> Scenario::read_from_replica(NodeId replica, RegisterId id) {
  const RuleId rule = drop<PageRequest>({kWriterC}, get_other_storage({replica}));
  restart({kWriterC});
  wait_until_ready({kWriterC});
  const std::optional<std::int64_t> number = read_number(kWriterC, id);
  remove_rule(rule);
  return number;
}

void Scenario::crash(const Nodes& nodes, CrashKind kind) {
  for (const NodeId node : nodes) {
    get_cluster().crash_node(node, kind);
  }
}

void Scenario::wipe(const Nodes& nodes) {
  crash(nodes);
  for (const NodeId node : nodes) {
    get_cluster().get_device(node).image = {};
  }
}

// The write numbers stay, because a running node would take their loss for damage.
void Scenario::erase_directory(NodeId node) {
  for (auto& [key, entry] : get_cluster().get_device(node).image.store_entries) {
    if (key.front() != static_cast<char>(KeyKind::kBucket)) continue;
    for (std::string& value : entry.values) {
      value = encode_write_numbers(decode_write_numbers(value));
    }
  }
}

void Scenario::restart(const Nodes& nodes) {
  crash(nodes);
  for (const NodeId node : nodes) {
    get_cluster().start_node(node);
  }
}

Scenario::RuleId Scenario::add_rule(std::optional<std::size_t> type_index, Nodes senders,
                                    Nodes destinations, SimulatedCluster::Filter filter) {
  const RuleId rule = get_cluster().add_filter(
      [type_index, senders = std::move(senders), destinations = std::move(destinations),
       filter = std::move(filter)](const Envelope& envelope) {
        const bool is_match = (!type_index || type_index == envelope.message.index()) &&
                              is_selected(senders, envelope.sender) &&
                              is_selected(destinations, envelope.destination);
        return !is_match || filter(envelope);
      });
  rules_[rule] = nullptr;
  return rule;
}

void Scenario::remove_rule(RuleId rule) {
  get_cluster().remove_filter(rule);
  const auto messages = std::move(rules_.extract(rule).mapped());
  if (messages == nullptr) return;
  for (HeldMessage& message : *messages) {
    get_cluster().get_network().inject(message.sender, message.destination,
                                       std::move(message.encoded));
  }
}

void Scenario::remove_rules(const std::vector<RuleId>& rules) {
  for (const RuleId rule : rules) {
    remove_rule(rule);
  }
}

}  // namespace quorate::simulation
