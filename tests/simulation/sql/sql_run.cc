#include "tests/simulation/sql/sql_run.h"

#include <absl/strings/match.h>

#include "sql/catalog/catalog_store.h"
#include "tests/simulation/random_cluster.h"
#include "tests/simulation/sql/feed_checker.h"
#include "tests/simulation/sql/sql_programs.h"
#include "tests/simulation/sql/sql_writer.h"
#include "tests/simulation/transaction_limits.h"
#include "tests/simulation/workload/dropped_tree_checker.h"
#include "tests/simulation/workload/version_order.h"

namespace quorate::simulation {
namespace {

constexpr Duration kConnectInterval = 10ms;
// With a small cache, a scan fetches every page, and a rewrite waits for a checkpoint per spill.
constexpr Duration kPhaseTimeout = 300s;
// Long enough for the writers to record the aborts that the faults delayed.
constexpr Duration kSettlingDuration = 2s;
constexpr std::size_t kMinCacheBytes = 16 * kPageBytes;

class SqlRun {
 public:
  SqlRun(const ClusterOptions& options, FaultProfile profile, Random random,
         const SqlWorkload& workload)
      : workload_(workload),
        profile_(profile),
        random_(random),
        dataset_{.client_count = random_.draw_size(2, 10),
                 .account_count = random_.draw_size(2, 100),
                 .code_count = random_.draw_size(2, 40),
                 .item_count = random_.draw_size(20, 400),
                 .padding_bytes = random_.draw_size(10, 4000)},
        rows_per_scan_step_(random_.draw_size(2, dataset_.item_count / 4)),
        program_weights_(random_.draw_swarm_weights(workload_.programs)),
        mean_pause_(random_.draw_duration(10ms, 100ms)),
        cluster_(options) {
    // A schema change is of interest only beside writes, so no program is disabled altogether.
    for (std::size_t index = 0; index < program_weights_.size(); ++index) {
      program_weights_[index] += workload_.programs[index].weight / 10;
    }
    for (std::size_t index = 0; index < dataset_.client_count; ++index) {
      clients_.push_back({.state = {.index = index, .random = random_.fork()}});
    }
  }

  Result<RunSummary> run() {
    TRY(wait_until_healthy());
    TRY(run_session(cluster_.get_writers().front(),
                    [&](SqlClient& client) { return workload_.create_tables(client, dataset_); }));
    draw_latencies(cluster_, random_);
    if (workload_.follows_change_feed) {
      max_change_memory_bytes_ = random_.draw_size(100, 1'000'000);
      TRY(feed_checker_.emplace(cluster_, random_.fork()).prepare_tables());
    }
    const Duration duration = random_.draw_duration(1s, 6s);
    end_time_ = scheduler_.get_time() + duration;
    FaultInjector injector(cluster_, random_.fork(), profile_);
    while (scheduler_.get_time() < end_time_) {
      connect_clients();
      if (feed_checker_) feed_checker_->connect_consumers();
      scheduler_.run_for(kConnectInterval);
    }
    injector.stop();
    TRY(wait_for_clients());
    TRY(check_final_state());
    return RunSummary{.trace_hash = scheduler_.get_trace_hash(), .counters = history_.counters};
  }

 private:
  using Script = std::function<Result<void>(SqlClient&)>;

  struct Client {
    SqlClientState state;
    // Shared with the fiber of its connection, which a crash destroys.
    std::shared_ptr<Result<void>> result = std::make_shared<Result<void>>();
    bool is_closed_by_server = false;

    [[nodiscard]] bool is_connected() const { return result.use_count() > 1; }
  };

  void start_session(Client& client, WriterProcess& process, Script script) {
    SqlWriter& writer = get_sql_writer(process);
    writer.sessions.spawn([&, result = client.result, script = std::move(script)] {
      SessionOptions options = {.user_name = "quorate", .rows_per_scan_step = rows_per_scan_step_};
      options.process_id = static_cast<std::int32_t>(client.state.index + 1);
      // Two of three clients divide the items into ranges, and one of those stores all index runs.
      if (client.state.index % 3 != 2)
        options.rows_per_scan_range = rows_per_scan_step_ + dataset_.item_count / 16;
      if (client.state.index % 3 == 0) options.max_memory_run_count = 0;
      // Every other client freezes tables instead of locking them.
      if (workload_.draws_transaction_limits && client.state.index % 2 == 1)
        options.max_locked_leaf_count = 1;
      client.is_closed_by_server = false;
      options.max_change_memory_bytes = max_change_memory_bytes_;
      options.close_connection = [&client](const Error&) { client.is_closed_by_server = true; };
      *result = TestSession::connect(writer.database, options).and_then([&](const auto& session) {
        SqlClient connection(scheduler_, history_, client.state, *session);
        connection.leading_read_probability = workload_.leading_read_probability;
        connection.wait_probability = workload_.wait_probability;
        if (workload_.is_read_committed) connection.read_committed_probability = 1;
        return script(connection);
      });
    });
  }

  Result<void> run_session(NodeId writer, Script script) {
    start_session(clients_.front(), *cluster_.find_writer(writer), std::move(script));
    TRY(wait_for_clients());
    return *clients_.front().result;
  }

  void connect_clients() {
    for (Client& client : clients_) {
      const Slot slot = get_slot(random_.draw_element(cluster_.get_writers()));
      const NodeId writer = random_.draw_one_of({get_writer_id(slot), get_rival_writer_id(slot)});
      if (client.is_connected() || !cluster_.is_ready(writer)) continue;
      start_session(client, *cluster_.find_writer(writer),
                    std::bind_front(&SqlRun::run_programs, this));
    }
  }

  Result<void> run_programs(SqlClient& client) {
    Random& random = client.random;
    std::string general_errors =
        profile_ == FaultProfile::kNone ? "40001" : "40001 57P03 08007 72000";
    if (profile_ == FaultProfile::kNone && workload_.wait_probability == 1) general_errors.clear();
    if (random.draw_bool(0.1)) {
      TRY(client.query(fmt::format("SET statement_timeout = {}", random.draw_size(1, 300))));
      general_errors += " 57014";
    }
    for (std::size_t count = random.draw_size(1, 200);
         count > 0 && scheduler_.get_time() < end_time_; --count) {
      if (clients_[client.state.index].is_closed_by_server) break;
      const SqlProgram& program = workload_.programs[random.draw_weighted_index(program_weights_)];
      const Result<void> result = program.run(client, dataset_);
      const std::string sqlstate = result ? "00000" : get_sqlstate(result.error()->code);
      const bool may_deadlock = client.waits && !workload_.is_read_committed;
      CHECK(result || (may_deadlock && sqlstate == "40P01") ||
                absl::StrContains(general_errors, sqlstate) ||
                program.expected_errors.find(sqlstate) != std::string_view::npos,
            "client {}: {} failed with {}: {}", client.state.index, program.name, sqlstate,
            result.error()->message);
      ++history_.counters[fmt::format("{} ended with {}", program.name, sqlstate)];
      if (!result && (workload_.disconnects_after_error || sqlstate == "57P01")) break;
      if (random.draw_bool()) sleep_fiber(random.draw_jitter(4 * mean_pause_));
    }
    return {};
  }

  Result<void> wait_for_clients() {
    if (scheduler_.run_until([&] { return std::ranges::none_of(clients_, &Client::is_connected); },
                             kPhaseTimeout)) {
      return {};
    }
    return make_violation("a statement is still running long after the faults ended");
  }

  Result<void> wait_until_healthy() {
    const Time deadline = scheduler_.get_time() + kPhaseTimeout;
    while (!cluster_.is_healthy()) {
      if (scheduler_.get_time() > deadline) return make_violation("the cluster does not recover");
      scheduler_.run_for(kConnectInterval);
    }
    return {};
  }

  Result<void> check_final_state() {
    TRY(wait_until_healthy());
    scheduler_.run_for(kSettlingDuration);
    for (const NodeId writer : cluster_.get_writers()) {
      TRY(run_session(writer, [&](SqlClient& client) -> Result<void> {
        return check_sql_history(history_, TRY(read_sql_state(client, dataset_, workload_)));
      }));
    }
    if (feed_checker_) {
      TRY(feed_checker_->check_final_state());
      history_.counters["transactions applied from the change feed"] +=
          feed_checker_->get_applied_count();
    }
    cluster_.get_observer().check_served_pages();
    return check_dropped_trees();
  }

  Result<void> check_dropped_trees() {
    const NodeId writer = cluster_.get_writers().front();
    std::set<TreeId> receipt_trees;
    TRY(run_session(writer, [&](SqlClient&) -> Result<void> {
      const auto runner = cluster_.find_writer(writer)->engine.create_runner();
      for (const auto& [id, object] : TRY(read_catalog_objects(*TRY(runner->begin({}))))) {
        const auto* table = std::get_if<TableSchema>(object.get());
        if (table == nullptr || !table->name.starts_with("receipts_")) continue;
        receipt_trees.insert(table->get_clustered_index().tree);
      }
      return {};
    }));
    return dropped_tree_checker_.check_commits(receipt_trees);
  }

  SqlWorkload workload_;
  FaultProfile profile_;
  Random random_;
  SqlDataset dataset_;
  std::size_t rows_per_scan_step_;
  std::vector<double> program_weights_;
  Duration mean_pause_;
  Time end_time_{};
  SqlHistory history_;
  std::deque<Client> clients_;
  std::optional<std::size_t> max_change_memory_bytes_;
  std::optional<FeedChecker> feed_checker_;
  // After what its fibers refer to.
  SimulatedCluster cluster_;
  Scheduler& scheduler_ = cluster_.get_scheduler();
  DroppedTreeChecker dropped_tree_checker_{cluster_};
};

}  // namespace

Result<RunSummary> run_sql_seed(std::uint64_t seed, bool prints_trace,
                                const SqlWorkload& workload) {
  Random random(seed);
  FaultProfile profile = draw_fault_profile(random);
  // Only such a run can show a needless conflict.
  if (workload.wait_probability == 1 && random.draw_bool(0.3)) profile = FaultProfile::kNone;
  ClusterOptions options = draw_cluster_options(profile, random);
  options.engine.cache_bytes = std::max(options.engine.cache_bytes, kMinCacheBytes);
  options.prints_trace = prints_trace;
  // A run is too short to make a table contended.
  if (workload.draws_transaction_limits) options.engine.limits = draw_transaction_limits(random);
  if (workload.follows_change_feed)
    options.engine.feed.maintenance_interval = random.draw_duration(20ms, 1s);
  return SqlRun(options, profile, random.fork(), workload).run();
}

}  // namespace quorate::simulation
