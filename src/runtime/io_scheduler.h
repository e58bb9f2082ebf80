#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/buffered_socket.h"
#include "runtime/io_thread.h"
#include "runtime/worker_pool.h"

namespace quorate {

// Decides which thread does the socket I/O and TLS of one event loop. While the loop has time to
// spare it serves its sockets itself, which saves two thread wake-ups per round trip. While it is
// busy, I/O threads serve them. A socket moves at its next use. See journal/io-threads.md.
class IoScheduler {
 public:
  // The work that never runs on the loop. Each kind has its own threads, so that a node link does
  // not wait for a burst of clients or for DNS.
  enum class JobKind : std::uint8_t { kNodeHandshake, kClientHandshake, kNameResolution };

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

  // Call after each iteration, with the time that it spent waiting for input.
  void record_iteration(MonotonicTime now, std::chrono::nanoseconds wait_time);

  [[nodiscard]] bool is_offloading() const { return is_offloading_; }

  WorkerPool& get_worker_pool(JobKind kind);

  Duration spin_time{};
  bool has_clients = false;

 private:
  class LingeringSocket;

  Poller& choose_poller(const Assignment& assignment);
  void run_on_assigned_thread(const Assignment& assignment, Task task);
  void unassign(const Assignment& assignment);

  EpollEventLoop& loop_;
  std::size_t core_count_;
  std::uint32_t next_sequence_ = 0;
  MonotonicTime window_start_;
  std::chrono::nanoseconds window_wait_time_{};
  bool is_offloading_ = false;
  // Each is woken once, at the end of the iteration.
  std::vector<Poller*> pollers_to_wake_;
  absl::flat_hash_map<const LingeringSocket*, std::unique_ptr<LingeringSocket>> lingering_sockets_;
  std::array<std::optional<WorkerPool>, 3> worker_pools_;
  // By PeerKind, so that frames do not wait behind replies to clients. A thread starts when it is
  // first chosen. Declared last, because the threads use the sockets above.
  std::array<std::vector<std::unique_ptr<IoThread>>, 2> threads_;
};

}  // namespace quorate
