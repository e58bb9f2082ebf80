#include "base/checksum.h"
#include "node/node_process.h"
#include "node/sql_threads.h"
#include "page/page_threading.h"
#include "pgwire/server.h"
#include "platform/io_scheduler.h"
#include "platform/tcp.h"
#include "runtime/time_slice.h"
#include "sql/context/sql_metrics.h"
#include "sql/spill/memory_pool.h"
#include "txn/engine.h"

namespace quorate {
namespace {

SqlThreadPlan get_thread_plan(const NodeEnvironment& environment) {
  const std::optional<std::uint32_t> option = environment.options.thread_count;
  return plan_sql_threads(option ? option : environment.config.writer_threads, environment.node,
                          environment.config.nodes, get_core_count());
}

EngineOptions get_engine_options(const NodeEnvironment& environment) {
  const ClusterConfig& config = environment.config;
  const std::size_t cache_mb = environment.options.cache_mb.value_or(
      config.writer_cache_mb.value_or(get_default_writer_cache_mb(1)));
  const std::chrono::seconds delay(config.replace_after_s.value_or(kDefaultReplaceAfterSeconds));
  const IoScheduler& scheduler = environment.loop.get_io_scheduler();
  FeedOptions feed{.volume_id = std::uint64_t{compute_checksum(config.cluster_id)} << 32U};
  if (config.max_slot_lag_mb)
    feed.max_slot_lag_bytes = std::uint64_t{*config.max_slot_lag_mb} << 20U;
  return {.cache_bytes = cache_mb << 20U,
          .load_conditions = {.is_cpu_bound = [&scheduler] { return scheduler.is_cpu_bound(); }},
          .membership = {.replacement_delay = delay},
          .feed = feed,
          .monitor = {.is_shared = get_thread_plan(environment).thread_count > 1}};
}

pgwire::ServerOptions get_server_options(const NodeEnvironment& environment,
                                         const SocketAddress& address) {
  const ClusterConfig& config = environment.config;
  pgwire::ServerOptions options{
      .user = config.sql_user,
      .password = config.sql_password,
      .database_name = config.sql_database,
      .cluster_secret = config.secret,
      .requires_tls = !config.allows_plaintext && !is_loopback(address.host),
      .regular_thread_count = get_thread_plan(environment).thread_count};
  if (config.writer_queue_timeout_ms) {
    options.queue_timeout = std::chrono::milliseconds(*config.writer_queue_timeout_ms);
  }
  return options;
}

std::size_t get_work_memory_bytes(const ClusterConfig& config) {
  const std::size_t default_mb =
      std::clamp<std::size_t>((get_memory_bytes() >> 20U) / 4, 256, 2048);
  return std::size_t{config.writer_work_mem_mb.value_or(default_mb)} << 20U;
}

void append_sql_metrics(const std::vector<Database*>& databases, std::vector<Metric>& metrics) {
  SqlMetrics totals;
  for (const Database* database : databases) {
    database->get_metrics().add_to_totals(totals);
  }
  for (const auto& [code, count] : totals.error_counts) {
    metrics.push_back({fmt::format(R"(errors_total{{sqlstate="{}"}})", get_sqlstate(code)), count});
  }
  const auto& bounds = SqlMetrics::kCommitDurationBounds;
  std::uint64_t commit_count = 0;
  for (std::size_t index = 0; index <= bounds.size(); ++index) {
    commit_count += totals.commit_counts[index];
    const std::string bound = index < bounds.size() ? std::to_string(bounds[index]) : "+Inf";
    metrics.push_back(
        {fmt::format(R"(commit_microseconds_bucket{{le="{}"}})", bound), commit_count});
  }
  metrics.push_back({"commit_microseconds_sum", totals.total_commit_microseconds});
  metrics.push_back({"commit_microseconds_count", commit_count});
}

class WriterService final : public NodeService {
 public:
  WriterService(const NodeEnvironment& environment, const SocketAddress& address)
      : page_threading_(/*is_concurrent=*/get_thread_plan(environment).thread_count > 1),
        engine_(get_topology(environment.config), static_cast<Slot>(environment.node.id),
                get_engine_options(environment), environment.loop, environment.network),
        sql_threads_(environment.loop, engine_, get_thread_plan(environment)),
        listener_(create_tcp_listener(environment.loop, address, environment.client_tls,
                                      PeerKind::kClient)),
        server_(environment.loop, *listener_, engine_, databases_,
                get_server_options(environment, address)) {
    MemoryPool& shared_pool = databases_.front()->get_memory_pool();
    shared_pool.set_limit(get_work_memory_bytes(environment.config));
  }

  ~WriterService() override { sql_threads_.stop(); }

  Result<void> start() override {
    engine_.start();
    return server_.start();
  }

  [[nodiscard]] NodeReport get_report() const override {
    const EngineStatus status = engine_.get_status();
    NodeReport report{.is_ready = !status.commit_obstacle && listener_->is_open(),
                      .metrics = {{"connections", server_.get_connection_count()},
                                  {"epoch", status.epoch},
                                  {"cache_bytes", status.cache_bytes},
                                  {"feed_bytes", status.feed.retained_bytes},
                                  {"invalid_replication_slots", status.feed.invalid_slot_count},
                                  {"applied_entries", count_entries(status.applied)}},
                      .applied = status.applied,
                      .membership = engine_.get_placement().get_membership()};
    if (!report.is_ready)
      report.detail = status.commit_obstacle.value_or("not listening for clients");
    append_sql_metrics(databases_, report.metrics);
    report.shows_loss = engine_.get_history_guard().is_halted_by(HaltCause::kLostEntry);
    return report;
  }

  Result<void> change_membership(const MembershipChange& change) override {
    using Kind = MembershipChange::Kind;
    MembershipController& controller = engine_.get_membership_controller();
    return change.kind == Kind::kRemoveWriter
               ? controller.remove_writer(change.node)
               : controller.set_draining(change.node, change.kind == Kind::kDrain);
  }

  Result<Snapshot> pin_applied_snapshot() override { return engine_.pin_applied_snapshot(); }

  [[nodiscard]] ForcedRestartList get_forced_restarts() const override {
    return engine_.get_history_guard().get_forced_restarts();
  }
  [[nodiscard]] bool is_stale() const override {
    return engine_.get_history_guard().is_halted_by(HaltCause::kStaleProcess);
  }

  void drain() override { server_.shut_down(); }
  [[nodiscard]] bool is_drained() const override { return server_.get_connection_count() == 0; }

 private:
  TimeSliceClock time_slice_clock_;
  PageThreading page_threading_;
  Engine engine_;
  SqlThreads sql_threads_;
  const std::vector<Database*> databases_ = sql_threads_.get_databases();
  std::unique_ptr<TcpListener> listener_;
  pgwire::Server server_;
};

}  // namespace

Result<std::unique_ptr<NodeService>> create_writer_service(const NodeEnvironment& environment) {
  const SocketAddress address =
      environment.options.sql_listen_address.value_or(*environment.node.sql_address);
  TRY(check_transport_security(environment.config, address));
  return std::make_unique<WriterService>(environment, address);
}

}  // namespace quorate
