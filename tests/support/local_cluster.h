#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "tests/support/port_range.h"
#include "tests/support/temporary_directory.h"

namespace quorate {

// Runs the built `quorate` with arguments and returns its standard output. If its exit code is not
// zero, the error's message is all of its output.
Result<std::string> run_quorate(const std::vector<std::string>& arguments);

// The built `quorate`, running in the background. The destructor kills it.
class QuorateProcess {
 public:
  explicit QuorateProcess(std::vector<std::string> arguments);
  ~QuorateProcess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  [[nodiscard]] std::string read_error_output() const;

  // Waits for the exit, and returns what run_quorate would. Call at most once.
  Result<std::string> wait_for_output();

 private:
  TemporaryDirectory directory_;
  pid_t pid_ = 0;
  bool has_exited_ = false;
};

// A cluster of real processes, on free ports and in a temporary directory, driven through the
// `quorate cluster` commands.
class LocalCluster {
 public:
  // One element of `cluster status --json`.
  struct Node {
    std::string name;
    std::string role;
    std::string zone;
    std::optional<pid_t> pid;
    std::string state;
    std::filesystem::path data_directory;
    std::string dsn;
    std::string detail;
    // The number of groups of which a storage node is a replica or the learner.
    int replica_count = 0;
  };

  LocalCluster();

  // Stops the nodes. Fails the current test if a log shows a failed CHECK or a sanitizer report.
  // If the test has failed, prints the end of each log.
  ~LocalCluster();

  // Runs `cluster start` with further arguments. Also restarts the nodes that are down.
  Result<void> start(const std::vector<std::string>& arguments = {});
  Result<void> stop();

  // Runs `quorate cluster <command> --data-dir <directory> <arguments>` and returns its output.
  [[nodiscard]] Result<std::string> run_command(const std::string& command,
                                                std::vector<std::string> arguments) const;

  // Runs `cluster fault` with further arguments, such as {"partition", "zone-a"}.
  Result<void> inject_fault(const std::vector<std::string>& arguments);

  [[nodiscard]] Result<std::vector<Node>> get_status() const;
  [[nodiscard]] Result<Node> get_node(const std::string& name) const;

  // These two require that start has succeeded. writer_index 0 is writer-1.
  [[nodiscard]] const std::string& get_dsn(std::size_t writer_index) const {
    return dsns_.at(writer_index);
  }
  [[nodiscard]] const std::string& get_multi_host_dsn() const { return multi_host_dsn_; }

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_.get_path(); }
  [[nodiscard]] const PortRange& get_ports() const { return ports_; }

  // Fails if the node has no process. Does not wait for any node.
  [[nodiscard]] Result<void> signal_node(const std::string& name, int signal_number) const;

  // Sends SIGKILL to the node's process, if it has one, and waits until it has exited.
  [[nodiscard]] Result<void> kill_node(const std::string& name) const;

  // Kills the node and deletes its data directory.
  [[nodiscard]] Result<void> wipe_node(const std::string& name) const;

 private:
  [[nodiscard]] std::optional<pid_t> find_process(const std::string& name) const;
  void inspect_logs() const;

  TemporaryDirectory directory_;
  PortRange ports_;
  std::vector<std::string> dsns_;
  std::string multi_host_dsn_;
  // A process that runs `cluster stop` when its input closes, so also if the test crashes.
  FileDescriptor watchdog_input_;
  pid_t watchdog_pid_ = 0;
};

}  // namespace quorate
