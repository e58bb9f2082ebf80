#include "cli/cluster/daemon.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "runtime/file.h"
#include "runtime/machine.h"

namespace quorate {
namespace {

constexpr struct flock kWholeFileLock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

// Runs after fork, so it makes async-signal-safe calls only.
[[noreturn]] void execute_daemon(char* const* arguments, int lock, int input, int log) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  // An inherited pipe would keep the caller's caller waiting for the end of output.
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  // A POSIX record lock survives exec, provided that its descriptor does.
  if (dup2(input, STDIN_FILENO) >= 0 && dup2(log, STDOUT_FILENO) >= 0 &&
      dup2(log, STDERR_FILENO) >= 0 && fcntl(lock, F_SETFD, 0) == 0 &&
      fcntl(lock, F_SETLK, &kWholeFileLock) == 0) {
    execv(arguments[0], arguments);
  }
  _exit(EXIT_FAILURE);
}

}  // namespace

Result<void> start_daemon(const std::vector<std::string>& arguments,
                          const std::filesystem::path& lock_path,
                          const std::filesystem::path& log_path) {
  TRY(ensure_directory(lock_path.parent_path()));
  TRY(ensure_directory(log_path.parent_path()));
  const FileDescriptor lock = TRY(open_file(lock_path, O_RDWR | O_CREAT));
  const FileDescriptor input = TRY(open_file("/dev/null", O_RDONLY));
  const FileDescriptor log = TRY(open_file(log_path, O_WRONLY | O_CREAT | O_APPEND));
  std::vector<char*> pointers(arguments.size() + 1);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    pointers[index] = const_cast<char*>(arguments[index].c_str());
  }

  // The pipe reaches its end when the daemon executes or exits.
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_file_error("start", arguments[0]);
  const FileDescriptor read_end(pipe_ends[0]);
  FileDescriptor write_end(pipe_ends[1]);
  const cpu_set_t affinity = choose_event_loop_affinity();
  const pid_t child = fork();
  if (child < 0) return make_file_error("start", arguments[0]);
  if (child == 0) {
    // After a second fork, the daemon is not the caller's child and leaves it no zombie.
    if (setsid() < 0 || fork() != 0) _exit(EXIT_SUCCESS);
    sched_setaffinity(0, sizeof affinity, &affinity);
    execute_daemon(pointers.data(), lock.get_number(), input.get_number(), log.get_number());
  }
  write_end = FileDescriptor();
  TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  char byte = 0;
  TEMP_FAILURE_RETRY(read(read_end.get_number(), &byte, 1));
  return {};
}

std::optional<pid_t> find_daemon(const std::filesystem::path& lock_path) {
  const Result<FileDescriptor> file = open_file(lock_path, O_RDONLY);
  struct flock lock = kWholeFileLock;
  // l_pid is not positive for a holder in another pid namespace.
  if (!file || fcntl(file->get_number(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK ||
      lock.l_pid <= 0) {
    return std::nullopt;
  }
  return lock.l_pid;
}

}  // namespace quorate
