#include "tests/promises/fault_injector.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "runtime/file.h"
#include "tests/support/wait.h"

namespace quorate::promises {
namespace {

constexpr auto kRecoveryTimeout = std::chrono::minutes(2);

constexpr std::string_view kSavedSuffix = ".saved";
constexpr std::string_view kDetachedSuffix = ".detached";

std::filesystem::path get_data_path(const LocalCluster::Node& node, std::string_view suffix) {
  return std::filesystem::path(node.data_directory).concat(suffix);
}

Result<void> check_file_operation(const std::error_code& error, const LocalCluster::Node& node) {
  if (!error) return {};
  return make_error(ErrorCode::kIoError, "data directory of {}: {}", node.name, error.message());
}

}  // namespace

NodeNames operator+(NodeNames left, const NodeNames& right) {
  left.insert(left.end(), right.begin(), right.end());
  return left;
}

Result<void> FaultInjector::start_cluster(int writer_count, int zone_round_trip_ms, int cache_mb,
                                          const std::vector<std::string>& creation_options) {
  start_options_ = {"--zone-rtt-ms", std::to_string(zone_round_trip_ms), "--cache-mb",
                    std::to_string(cache_mb)};
  TRY(cluster_.start(start_options_ + creation_options +
                     NodeNames{"--writers", std::to_string(writer_count)}));
  nodes_ = TRY(cluster_.get_status());
  return {};
}

Result<void> FaultInjector::add_settings(std::string_view settings) {
  const std::filesystem::path cluster_file = cluster_.get_directory() / "cluster.toml";
  const std::string contents = TRY(read_whole_file(cluster_file));
  TRY(cluster_.stop());
  TRY(replace_file(cluster_file, std::string(settings) + contents));
  TRY(cluster_.start(start_options_));
  return {};
}

std::vector<std::string> FaultInjector::get_writer_dsns() const {
  std::vector<std::string> dsns;
  for (const std::string& name : get_writers()) {
    dsns.push_back(get_node(name).dsn);
  }
  return dsns;
}

const LocalCluster::Node& FaultInjector::get_node(const std::string& name) const {
  return *std::ranges::find(nodes_, name, &LocalCluster::Node::name);
}

NodeNames FaultInjector::select_nodes(std::string_view role, std::string_view zone) const {
  NodeNames names;
  for (const LocalCluster::Node& node : nodes_) {
    if ((role.empty() || node.role == role) && (zone.empty() || node.zone == zone)) {
      names.push_back(node.name);
    }
  }
  return names;
}

NodeNames FaultInjector::draw_nodes(NodeNames candidates, std::size_t count,
                                    const NodeNames& excluded) {
  std::erase_if(candidates, [&](const auto& name) { return std::ranges::count(excluded, name); });
  std::ranges::shuffle(candidates, random_);
  candidates.resize(std::min(count, candidates.size()));
  return candidates;
}

std::string FaultInjector::draw_zone() {
  return {static_cast<char>(draw_integer('a', 'c'))};
}

int FaultInjector::draw_integer(int minimum, int maximum) {
  return std::uniform_int_distribution(minimum, maximum)(random_);
}

Result<void> FaultInjector::kill_nodes(const NodeNames& names) {
  record_event(EventKind::kFault, fmt::format("kill {}", fmt::join(names, ",")));
  TRY(signal_nodes(names, SIGKILL));
  killed_names_.insert(names.begin(), names.end());
  std::erase_if(paused_names_, [&](const auto& name) { return killed_names_.contains(name); });
  for (const std::string& name : names) {
    TRY(cluster_.kill_node(name));
  }
  return {};
}

Result<void> FaultInjector::pause_nodes(const NodeNames& names) {
  record_event(EventKind::kFault, fmt::format("pause {}", fmt::join(names, ",")));
  paused_names_ = paused_names_ + names;
  return signal_nodes(names, SIGSTOP);
}

Result<void> FaultInjector::resume_paused_nodes() {
  return signal_nodes(std::exchange(paused_names_, {}), SIGCONT);
}

Result<void> FaultInjector::wipe_nodes(const NodeNames& names) {
  record_event(EventKind::kFault, fmt::format("wipe {}", fmt::join(names, ",")));
  for (const std::string& name : names) {
    TRY(cluster_.wipe_node(name));
  }
  return {};
}

Result<void> FaultInjector::back_up_nodes(const NodeNames& names) {
  TRY(kill_nodes(names));
  for (const std::string& name : names) {
    const LocalCluster::Node& node = get_node(name);
    std::error_code error;
    std::filesystem::copy(node.data_directory, get_data_path(node, kSavedSuffix),
                          std::filesystem::copy_options::recursive, error);
    TRY(check_file_operation(error, node));
  }
  return restore_cluster();
}

Result<void> FaultInjector::roll_back_data_directories(const NodeNames& names) {
  TRY(wipe_nodes(names));
  record_event(EventKind::kFault, fmt::format("roll back {}", fmt::join(names, ",")));
  return rename_data_directories(names, kSavedSuffix, "");
}

Result<void> FaultInjector::detach_data_directories(const NodeNames& names) {
  record_event(EventKind::kFault, fmt::format("detach {}", fmt::join(names, ",")));
  return rename_data_directories(names, "", kDetachedSuffix);
}

Result<void> FaultInjector::reattach_data_directories(const NodeNames& names) {
  TRY(wipe_nodes(names));
  record_event(EventKind::kFault, fmt::format("reattach {}", fmt::join(names, ",")));
  return rename_data_directories(names, kDetachedSuffix, "");
}

Result<void> FaultInjector::rename_data_directories(const NodeNames& names,
                                                    std::string_view old_suffix,
                                                    std::string_view new_suffix) const {
  for (const std::string& name : names) {
    const LocalCluster::Node& node = get_node(name);
    std::error_code error;
    std::filesystem::rename(get_data_path(node, old_suffix), get_data_path(node, new_suffix),
                            error);
    TRY(check_file_operation(error, node));
  }
  return {};
}

Result<void> FaultInjector::damage_files(const NodeNames& names) {
  for (const std::string& name : names) {
    const LocalCluster::Node& node = get_node(name);
    for (const char* const subdirectory : {"wal", "pages"}) {
      std::error_code error;
      for (const auto& file :
           std::filesystem::directory_iterator(node.data_directory / subdirectory, error)) {
        // A running node may have removed the file since.
        std::fstream stream(file.path(), std::ios::in | std::ios::out | std::ios::ate);
        const int size = static_cast<int>(stream.tellp());
        if (size <= 0 || draw_integer(0, 1) == 0) continue;
        const int offset = draw_integer(0, size - 1);
        stream.seekp(offset) << "damage";
        record_event(EventKind::kFault,
                     fmt::format("damage {} at {}", file.path().string(), offset));
      }
      TRY(check_file_operation(error, node));
    }
  }
  return {};
}

Result<void> FaultInjector::inject_fault(const std::string& kind, const NodeNames& names,
                                         const std::vector<std::string>& options) {
  const auto arguments = NodeNames{kind, fmt::to_string(fmt::join(names, ","))} + options;
  record_event(EventKind::kFault, fmt::to_string(fmt::join(arguments, " ")));
  return cluster_.inject_fault(arguments);
}

Result<void> FaultInjector::change_membership(const std::string& command,
                                              const std::vector<std::string>& arguments) {
  const Time start_time = get_current_time();
  TRY(cluster_.run_command(command, arguments));
  record_event(EventKind::kFault, fmt::format("{} {}", command, fmt::join(arguments, " ")),
               start_time);
  nodes_ = TRY(cluster_.get_status());
  return {};
}

void FaultInjector::hold_faults(int minimum_ms, int maximum_ms) {
  std::this_thread::sleep_for(std::chrono::milliseconds(draw_integer(minimum_ms, maximum_ms)));
}

void FaultInjector::expect_full_service(std::string description) {
  const Time start_time = get_current_time();
  hold_faults(3000, 4000);
  record_event(EventKind::kFullService, std::move(description), start_time);
}

Result<void> FaultInjector::restart_nodes() {
  TRY(check_node_states(false));
  killed_names_.clear();
  return cluster_.start(start_options_);
}

Result<void> FaultInjector::restore_cluster() {
  const Time start_time = get_current_time();
  TRY(resume_paused_nodes());
  TRY(cluster_.inject_fault({"heal"}));
  TRY(restart_nodes());
  TRY(retry_until_success(kRecoveryTimeout, [&] { return check_node_states(true); }));
  record_event(EventKind::kFault, "restore", start_time);
  return {};
}

Result<void> FaultInjector::wait_for_equal_replicas() {
  return retry_until_success(kRecoveryTimeout, [&]() -> Result<void> {
    TRY(cluster_.run_command("verify", {}));
    return {};
  });
}

void FaultInjector::record_event(EventKind kind, std::string description, Time start_time) {
  events_.push_back({kind, std::move(description), start_time, get_current_time()});
}

Result<void> FaultInjector::signal_nodes(const NodeNames& names, int signal_number) {
  for (const std::string& name : names) {
    TRY(cluster_.signal_node(name, signal_number));
  }
  return {};
}

Result<void> FaultInjector::check_node_states(bool expects_all_up) {
  for (const LocalCluster::Node& node : TRY(cluster_.get_status())) {
    if (!node.pid && !killed_names_.contains(node.name)) {
      return make_error(ErrorCode::kInternalError, "{} exited by itself", node.name);
    }
    if (expects_all_up && node.state != "up") {
      return make_error(ErrorCode::kUnavailable, "{} is still {}: {}", node.name, node.state,
                        node.detail);
    }
  }
  return {};
}

}  // namespace quorate::promises
