#include "node/node_process.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <ctime>
#include <numeric>
#include <utility>

#include "base/codec.h"
#include "node/certificate_reloader.h"
#include "node/cluster_file.h"
#include "node/generation_registry.h"
#include "node/metrics_server.h"
#include "platform/heap_prefaulter.h"
#include "platform/tcp.h"
#include "platform/tcp_network.h"
#include "runtime/completion_waiter.h"
#include "runtime/machine.h"
#include "storage/pages/page_database.h"

namespace quorate {
namespace {

constexpr Duration kDrainTimeout = std::chrono::seconds(5);
constexpr Duration kDigestCallDuration = std::chrono::seconds(1);
constexpr std::size_t kRollbackCheckBytes = std::size_t{8} << 20U;
constexpr Duration kForcedRestartPollInterval = std::chrono::milliseconds(100);
constexpr Duration kCheckpointPollInterval = std::chrono::milliseconds(10);

std::vector<NodeAddress> get_node_addresses(const std::vector<NodeConfig>& nodes) {
  std::vector<NodeAddress> addresses;
  addresses.reserve(nodes.size());
  for (const NodeConfig& node : nodes) {
    addresses.push_back({node.id, node.name, node.address});
  }
  return addresses;
}

// Executes the program again with the same arguments and process id. Returns only on failure.
Result<void> replace_process() {
  spdlog::warn("restarting the process");
  std::string command_line = TRY(read_whole_file("/proc/self/cmdline"));
  std::vector<char*> arguments;
  for (std::size_t offset = 0; offset < command_line.size();
       offset += std::strlen(arguments.back()) + 1) {
    arguments.push_back(&command_line[offset]);
  }
  arguments.push_back(nullptr);
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
  execv(program.c_str(), arguments.data());
  // The file was replaced or removed. This comes second because it changes the process's name.
  execv("/proc/self/exe", arguments.data());
  return make_file_error("execute", program);
}

class NodeProcess {
 public:
  NodeProcess(NodeOptions options, ClusterConfig config, NodeConfig node, Credentials credentials,
              TlsContext client_tls)
      : options_(std::move(options)),
        config_(std::move(config)),
        node_(std::move(node)),
        certificates_(loop_, config_, node_.name, credentials.tls, std::move(client_tls)),
        network_(loop_, std::move(credentials), get_node_addresses(config_.nodes)),
        generations_(node_, [this](NodeId peer) {
          network_.disconnect_peer(peer, "one side was removed or declared dead");
        }) {}

  Result<void> start() {
    loop_.handle_signals({SIGTERM, SIGINT}, [this] { begin_shutdown(); });
    if (options_.data_directory) {
      data_directory_ = TRY(DataDirectory::open(*options_.data_directory, config_, node_));
      generations_.attach_file(data_directory_->get_path() / "generations");
    }
    generations_.record_config(config_.nodes, config_.removed_ids);
    TRY(generations_.check_self());
    network_.set_admission(generations_);
    if (options_.enables_faults) faults_.emplace(loop_, network_, config_, node_, options_.delays);
    service_ = TRY(create_service());
    TRY(start_listeners());
    TRY(service_->start());
    poll_forced_restarts(/*is_history_own=*/node_.role == NodeRole::kStorage &&
                         service_->get_report().membership.version > 0);
    spdlog::info("started {} in zone {} at {}", get_role_name(node_.role),
                 get_zone_name(node_.zone), format_socket_address(node_.address));
    return {};
  }

  Result<void> run_until_shutdown() {
    loop_.run_until([&] {
      return is_draining_ ? is_drain_timed_out_ || service_->is_drained()
                          : service_->is_stale() || service_->find_conflicting_zone();
    });
    if (const std::optional<std::uint8_t> zone = service_->find_conflicting_zone()) {
      return make_error(
          ErrorCode::kConfigFileError,
          "the cluster file has {0} in zone {1}, but the membership has it in zone {2}. "
          "Set its zone back to {2}, and delete the file `identity` in its data "
          "directory. To move a machine to another zone, use remove-node and add-node",
          node_.name, get_zone_name(node_.zone), get_zone_name(*zone));
    }
    if (!is_draining_) return replace_process();
    spdlog::info("stopped");
    return {};
  }

 private:
  Result<std::unique_ptr<NodeService>> create_service() {
    const NodeEnvironment environment{
        .options = options_,
        .config = config_,
        .node = node_,
        .loop = loop_,
        .network = faults_ ? faults_->get_network() : network_,
        .client_tls = certificates_.get_client_context(),
        .data_directory = data_directory_ ? &*data_directory_ : nullptr,
        .disk_fault_injector = faults_ ? &faults_->get_disk_injector() : nullptr};
    if (node_.role == NodeRole::kWriter) return create_writer_service(environment);
    return DataDirectory::awaits_restore(data_directory_->get_path())
               ? create_restore_service(environment)
               : create_storage_service(environment);
  }

  void poll_forced_restarts(bool is_history_own) {
    generations_.record_forced_restarts(service_->get_forced_restarts(), is_history_own);
    generations_.retry_failed_write();
    loop_.schedule(kForcedRestartPollInterval, [=, this] { poll_forced_restarts(is_history_own); });
  }

  Result<void> start_listeners() {
    const SocketAddress address = options_.listen_address.value_or(node_.address);
    TRY(check_transport_security(config_, address));
    TRY(network_.start(address, [this](std::string_view request) {
      return encode(handle_control_request(request));
    }));
    if (!node_.metrics_address) return {};
    metrics_server_.emplace(loop_, create_tcp_listener(loop_, *node_.metrics_address, nullptr),
                            [this] { return add_disk_space(get_report()); });
    return metrics_server_->start();
  }

  ControlReply handle_control_request(std::string_view encoded_request) {
    const Result<ControlRequest> request = decode<ControlRequest>(encoded_request);
    if (!request) return {.error = request.error()->message};
    for (const Fault& fault : request->faults) {
      if (!faults_) return {.error = "only nodes launched by `cluster start` accept faults"};
      spdlog::warn("injected fault: {}", describe_fault(fault));
      faults_->apply_fault(fault);
    }
    if (!request->nodes.empty()) {
      generations_.record_config(request->nodes, request->removed_ids);
      network_.set_peers(get_node_addresses(request->nodes));
    }
    if (request->membership_change) {
      const Result<void> result = service_->change_membership(*request->membership_change);
      if (!result) return {.error = result.error()->message};
    }
    if (request->suspends_appends) service_->suspend_appends();
    if (request->forced_restart) {
      const Result<void> result = service_->force_restart(*request->forced_restart);
      if (!result) return {.error = result.error()->message};
    }
    if (request->backup) {
      Result<BackupReply> result = service_->serve_backup(*request->backup);
      if (!result) return {.error = result.error()->message};
      return {.report = {.backup = std::move(*result)}};
    }
    if (request->restore) {
      const Result<void> result = service_->serve_restore(*request->restore);
      if (!result) return {.error = result.error()->message};
    }
    ControlReply reply{.report = get_report()};
    reply.report.pid = getpid();
    std::error_code ignored_error;
    reply.report.cluster_file = absolute(options_.cluster_file, ignored_error);
    if (data_directory_)
      reply.report.data_directory = absolute(data_directory_->get_path(), ignored_error);
    reply.report.known_nodes = generations_.get_known_nodes();
    if (request->pins_snapshot) {
      const Result<Snapshot> snapshot = service_->pin_applied_snapshot();
      if (!snapshot) return {.error = snapshot.error()->message};
      reply.report.applied = *snapshot;
    }
    if (request->describes_disk)
      reply.report.disk = service_->get_disk_summary(request->available_entries);
    if (request->cold_log_check) {
      reply.report.cold_entry_count = service_->count_cold_entries(*request->cold_log_check);
    }
    if (request->rollback_check) {
      const Result<std::optional<PageId>> next_page = check_rollback(*request->rollback_check);
      if (!next_page) return {.error = next_page.error()->message};
      reply.report.next_unchecked_page = *next_page;
    }
    if (request->digest) {
      const Result<DigestReply> digest = compute_digest(*request->digest);
      if (!digest) return {.error = digest.error()->message};
      reply.report.digest = *digest;
    }
    return reply;
  }

  Result<PageDatabase*> get_page_database() {
    if (PageDatabase* const database = service_->find_page_database()) return database;
    return make_error(ErrorCode::kFeatureNotSupported, "the node stores no pages");
  }

  Result<std::optional<PageId>> check_rollback(const DigestRequest& request) {
    PageDatabase* const database = TRY(get_page_database());
    const RollbackScan scan = TRY(wait_for_completion<RollbackScan>([&](auto completion) {
      database->scan_rollback(request.first_page, kRollbackCheckBytes, request.snapshot,
                              std::move(completion));
    }));
    return scan.next_page;
  }

  Result<DigestReply> compute_digest(const DigestRequest& request) {
    PageDatabase* const database = TRY(get_page_database());
    DigestReply reply{.next_page = request.first_page};
    const MonotonicTime deadline = loop_.get_time() + kDigestCallDuration;
    while (reply.next_page && loop_.get_time() < deadline) {
      const DigestReply step = TRY(wait_for_completion<DigestReply>([&](auto completion) {
        compute_page_digest(*database,
                            {request.snapshot, *reply.next_page, request.accepts_partial_pages},
                            std::move(completion));
      }));
      if (step.next_page == reply.next_page) sleep_fiber(kCheckpointPollInterval);
      reply.digest.add(step.digest);
      reply.next_page = step.next_page;
    }
    return reply;
  }

  [[nodiscard]] NodeReport get_report() const {
    NodeReport report = service_->get_report();
    if (const TlsContext& tls = certificates_.get_node_context()) {
      const std::uint64_t expiry = get_certificate_expiry(tls);
      report.metrics.push_back({"certificate_expiry_timestamp_seconds", expiry});
      if (std::cmp_less(expiry, std::time(nullptr))) {
        report.is_ready = false;
        report.detail = "the node's certificate or ca.crt has expired";
      }
    }
    if (const Result<void> admission = generations_.check_self(); !admission) {
      report.is_ready = false;
      report.detail = admission.error()->message;
    }
    if (is_draining_) {
      report.is_ready = false;
      report.detail = "shutting down";
    }
    return report;
  }

  [[nodiscard]] NodeReport add_disk_space(NodeReport report) const {
    if (!data_directory_) return report;
    std::error_code error;
    const auto space = std::filesystem::space(data_directory_->get_path(), error);
    if (error) return report;
    report.metrics.push_back({"disk_capacity_bytes", space.capacity});
    report.metrics.push_back({"disk_free_bytes", space.available});
    return report;
  }

  void begin_shutdown() {
    spdlog::info("shutting down");
    is_draining_ = true;
    service_->drain();
    loop_.schedule(kDrainTimeout, [this] { is_drain_timed_out_ = true; });
  }

  const NodeOptions options_;
  const ClusterConfig config_;
  const NodeConfig node_;
  EpollEventLoop loop_;
  std::optional<DataDirectory> data_directory_;
  CertificateReloader certificates_;
  TcpNetwork network_;
  GenerationRegistry generations_;
  std::optional<FaultController> faults_;
  std::unique_ptr<NodeService> service_;
  std::optional<MetricsServer> metrics_server_;
  bool is_draining_ = false;
  bool is_drain_timed_out_ = false;
};

}  // namespace

void configure_process(const std::string& name) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(name));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %n: %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
  std::signal(SIGPIPE, SIG_IGN);
  // This applies until CertificateReloader blocks the signal, after which Linux queues it.
  std::signal(SIGHUP, SIG_IGN);
  // A write beyond RLIMIT_FSIZE then fails like any other write.
  std::signal(SIGXFSZ, SIG_IGN);
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  enable_heap_prefaulting();
}

std::uint64_t count_entries(const Snapshot& snapshot) {
  return std::reduce(snapshot.indexes.begin(), snapshot.indexes.end());
}

Result<void> run_node(NodeRole role, const NodeOptions& options) {
  ClusterConfig config = TRY(load_cluster_file(options.cluster_file));
  NodeConfig node = TRY(find_node(config, options.name));
  if (node.role != role) {
    return make_error(ErrorCode::kConfigFileError, "node {} has role {}, expected {}", node.name,
                      get_role_name(node.role), get_role_name(role));
  }
  configure_process(node.name);
  Credentials credentials = TRY(load_credentials(config, node.id, node.name));
  TlsContext client_tls = TRY(load_tls_context(config, node.name, TlsPeerVerification::kNone));
  NodeProcess process(options, std::move(config), std::move(node), std::move(credentials),
                      std::move(client_tls));
  TRY(process.start());
  TRY(process.run_until_shutdown());
  // Everything acknowledged is durable already, and joining a thread on a hung disk would block.
  std::quick_exit(EXIT_SUCCESS);
}

std::uint32_t get_default_writer_cache_mb(std::size_t process_count) {
  const std::uint64_t quarter_of_memory_mb = (get_memory_bytes() >> 20U) / 4;
  return std::clamp<std::uint64_t>(quarter_of_memory_mb / process_count, 32, 2048);
}

}  // namespace quorate
