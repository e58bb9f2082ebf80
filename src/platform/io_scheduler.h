#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "platform/buffered_socket.h"
#include "platform/io_thread.h"
#include "platform/worker_pool.h"
#include "runtime/machine.h"

namespace quorate {

// Assigns the sockets of one event loop to the loop itself or to I/O threads, following an IoPlan
// that it revises as the load changes. A socket moves at its next use.
class IoScheduler {
 public:
  // The work that never runs on the loop. Each kind has its own threads, so that a node link does
  // not wait for a burst of clients or for DNS.
  enum class JobKind : std::uint8_t { kNodeHandshake, kClientHandshake, kComputation };

  // A socket and the thread that serves it.
  struct Assignment {
    std::shared_ptr<BufferedSocket> socket;
    PeerKind peer_kind = PeerKind::kNode;
    // Distributes sockets over threads.
    std::uint32_t sequence = 0;
    Poller* poller = nullptr;
  };

  IoScheduler(EpollEventLoop& loop, std::size_t core_count);
  ~IoScheduler();

  Assignment add_socket(FileDescriptor descriptor, PeerKind peer_kind);

  // Moves the socket to the thread that should serve it at the loop's current load.
  void update_assignment(Assignment& assignment);

  // Call BufferedSocket::flush or receive on the assigned thread.
  void request_flush(const Assignment& assignment);
  void request_receive(const Assignment& assignment);

  // Closes the socket once its buffered output has been sent.
  void close_socket(Assignment assignment);

  // has_backlog tells whether client requests had to wait for this iteration.
  void record_iteration(MonotonicTime now, bool has_backlog);

  // Returns lacks_cpu_time for the recent load. Thread-safe.
  [[nodiscard]] bool is_cpu_bound() const { return is_cpu_bound_; }
  [[nodiscard]] bool is_offloading() const { return plan_.thread_count > 0; }
  [[nodiscard]] WaitStrategy get_loop_wait_strategy() const;

  WorkerPool& get_worker_pool(JobKind kind);

 private:
  class LingeringSocket;

  // The time since the plan was last revised.
  struct LoadWindow {
    MonotonicTime start;
    // The totals at start.
    std::chrono::nanoseconds loop_work_time{};
    std::chrono::nanoseconds io_work_time{};
    int iteration_count = 0;
    int backlog_iteration_count = 0;
  };

  // Ends the window and starts the next.
  IoLoad measure_load(MonotonicTime now);
  void apply_plan(const IoPlan& plan);
  Poller& choose_poller(const Assignment& assignment);
  void run_on_assigned_thread(const Assignment& assignment, Task task);
  void unassign(const Assignment& assignment);

  EpollEventLoop& loop_;
  std::size_t core_count_;
  std::uint32_t next_sequence_ = 0;
  std::atomic<bool> is_cpu_bound_ = false;
  LoadWindow window_;
  AvailableCoreMeter core_meter_;
  IoPlan plan_;
  // Each is woken once, at the end of the iteration.
  std::vector<Poller*> pollers_to_wake_;
  absl::flat_hash_map<const LingeringSocket*, std::unique_ptr<LingeringSocket>> lingering_sockets_;
  std::array<std::optional<WorkerPool>, 3> worker_pools_;
  // Each starts when a plan first includes it, but has its descriptors from the beginning, because
  // clients may have used up the process's limit by then. Declared last, because the threads use
  // the sockets above.
  std::array<IoThread, kMaxIoThreadCount> threads_;
};

}  // namespace quorate
