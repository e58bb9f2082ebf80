#include "tests/support/local_cluster.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/cluster/cluster_directory.h"

namespace quorate {
namespace {

constexpr std::size_t kLogExcerptBytes = 2000;
constexpr std::size_t kReportExcerptBytes = 6000;
constexpr int kExitTimeoutMs = 60'000;

// redirections maps the child's descriptors to the caller's.
pid_t spawn_process(std::vector<std::string> arguments, const std::map<int, int>& redirections) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const auto& [target, source] : redirections) {
    posix_spawn_file_actions_adddup2(&actions, source, target);
  }
  pid_t pid = 0;
  CHECK(posix_spawn(&pid, pointers.front(), &actions, nullptr, pointers.data(), environ) == 0);
  posix_spawn_file_actions_destroy(&actions);
  return pid;
}

int wait_for_exit(pid_t pid) {
  int status = 0;
  CHECK(TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)) == pid);
  return status;
}

}  // namespace

QuorateProcess::QuorateProcess(std::vector<std::string> arguments) {
  const auto output = open_file(directory_.get_path() / "stdout", O_WRONLY | O_CREAT).value();
  const auto error = open_file(directory_.get_path() / "stderr", O_WRONLY | O_CREAT).value();
  arguments.insert(arguments.begin(), QUORATE_EXECUTABLE);
  pid_ = spawn_process(arguments,
                       {{STDOUT_FILENO, output.get_number()}, {STDERR_FILENO, error.get_number()}});
}

QuorateProcess::~QuorateProcess() {
  if (has_exited_) return;
  kill(pid_, SIGKILL);
  wait_for_exit(pid_);
}

std::string QuorateProcess::read_error_output() const {
  return read_whole_file(directory_.get_path() / "stderr").value();
}

Result<std::string> QuorateProcess::wait_for_output() {
  has_exited_ = true;
  const int status = wait_for_exit(pid_);
  std::string text = TRY(read_whole_file(directory_.get_path() / "stdout"));
  if (status == 0) return text;
  return make_error(ErrorCode::kInternalError, "{}{}", text, read_error_output());
}

Result<std::string> run_quorate(const std::vector<std::string>& arguments) {
  return QuorateProcess(arguments).wait_for_output();
}

LocalCluster::LocalCluster() {
  std::array<int, 2> pipe_ends{};
  CHECK(pipe2(pipe_ends.data(), O_CLOEXEC) == 0);
  const FileDescriptor read_end(pipe_ends[0]);
  watchdog_input_ = FileDescriptor(pipe_ends[1]);
  const char* const script =
      R"(trap '' INT TERM; read -r _; test -e "$1/cluster.toml" && "$0" cluster stop --data-dir "$1")";
  watchdog_pid_ = spawn_process({"/bin/sh", "-c", script, QUORATE_EXECUTABLE, get_directory()},
                                {{STDIN_FILENO, read_end.get_number()}});
}

LocalCluster::~LocalCluster() {
  watchdog_input_ = FileDescriptor();
  wait_for_exit(watchdog_pid_);
  inspect_logs();
}

void LocalCluster::inspect_logs() const {
  std::map<std::string, std::string> logs;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(get_directory() / "logs", ignored)) {
    logs[entry.path().filename()] = read_whole_file(entry.path()).value_or("");
  }
  for (const auto& [name, log] : logs) {
    for (const char* marker :
         {"CHECK(", "Sanitizer", "runtime error:", "terminate called", "Assertion"}) {
      const std::size_t offset = log.find(marker);
      if (offset == std::string::npos) continue;
      ADD_FAILURE() << name << ": " << log.substr(log.rfind('\n', offset) + 1, kReportExcerptBytes);
      break;
    }
  }
  if (!testing::Test::HasFailure()) return;
  for (const auto& [name, log] : logs) {
    fmt::print("--- end of {}\n{}", name,
               log.substr(log.size() - std::min(log.size(), kLogExcerptBytes)));
  }
}

Result<std::string> LocalCluster::run_command(const std::string& command,
                                              std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), {"cluster", command, "--data-dir", get_directory()});
  return run_quorate(arguments);
}

Result<void> LocalCluster::start(const std::vector<std::string>& arguments) {
  std::vector<std::string> all_arguments = arguments;
  all_arguments.insert(all_arguments.end(),
                       {"--base-port", std::to_string(ports_.get_base_port())});
  std::string dsn = TRY(run_command("start", all_arguments));
  if (!dsns_.empty()) return {};
  absl::StripTrailingAsciiWhitespace(&dsn);
  multi_host_dsn_ = dsn;
  for (const Node& node : TRY(get_status())) {
    if (node.role == "writer") dsns_.push_back(node.dsn);
  }
  return {};
}

Result<void> LocalCluster::stop() {
  TRY(run_command("stop", {}));
  return {};
}

Result<void> LocalCluster::inject_fault(const std::vector<std::string>& arguments) {
  TRY(run_command("fault", arguments));
  return {};
}

Result<std::vector<LocalCluster::Node>> LocalCluster::get_status() const {
  const auto status = nlohmann::json::parse(TRY(run_command("status", {"--json"})));
  std::vector<Node> nodes;
  for (const nlohmann::json& node : status.at("nodes")) {
    nodes.push_back({.name = node.at("name"),
                     .role = node.at("role"),
                     .zone = node.at("zone"),
                     .state = node.at("state"),
                     .data_directory = node.at("data_dir").get<std::string>(),
                     .dsn = node.value("dsn", ""),
                     .detail = node.at("detail"),
                     .replica_count = node.value("replicas", 0)});
    if (!node.at("pid").is_null()) nodes.back().pid = node.at("pid").get<pid_t>();
  }
  return nodes;
}

Result<LocalCluster::Node> LocalCluster::get_node(const std::string& name) const {
  for (const Node& node : TRY(get_status())) {
    if (node.name == name) return node;
  }
  return make_error(ErrorCode::kUndefinedObject, "no node is named {}", name);
}

std::optional<pid_t> LocalCluster::find_process(const std::string& name) const {
  const ClusterDirectory directory(get_directory());
  CHECK(is_existing_path(directory.get_lock_file({.name = name})), "{} has never run", name);
  return directory.find_process({.name = name});
}

Result<void> LocalCluster::signal_node(const std::string& name, int signal_number) const {
  const std::optional<pid_t> pid = find_process(name);
  if (pid && kill(*pid, signal_number) == 0) return {};
  return make_error(ErrorCode::kUndefinedObject, "{} is not running", name);
}

Result<void> LocalCluster::kill_node(const std::string& name) const {
  const std::optional<pid_t> pid = find_process(name);
  if (!pid) return {};
  // An exiting process releases its lock file before its ports, so wait for the process itself.
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, *pid, 0)));
  if (!signal_node(name, SIGKILL)) return {};
  pollfd exit_event{.fd = process.get_number(), .events = POLLIN};
  if (TEMP_FAILURE_RETRY(poll(&exit_event, 1, kExitTimeoutMs)) == 1) return {};
  return make_error(ErrorCode::kInternalError, "{} has not exited", name);
}

Result<void> LocalCluster::wipe_node(const std::string& name) const {
  TRY(kill_node(name));
  std::filesystem::remove_all(ClusterDirectory(get_directory()).get_data_directory({.name = name}));
  return {};
}

}  // namespace quorate
