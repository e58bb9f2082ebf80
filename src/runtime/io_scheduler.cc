#include "runtime/io_scheduler.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

int get_switch(const char* name, int fallback) {
  const char* value = getenv(name);
  return value != nullptr ? atoi(value) : fallback;
}
const int kClientThreads = get_switch("IO_C", -1);
// 2 shares the first client thread.
const int kNodeThreads = get_switch("IO_N", -1);
const int kStorageThreads = get_switch("IO_S", -1);
const int kSpin = get_switch("IO_SPIN", 0);
const int kLoopSpin = get_switch("IO_LSPIN", 0);
const int kNap = get_switch("IO_NAP", 0);
const int kNodeNap = get_switch("IO_NNAP", 0);

constexpr std::size_t kClientBufferBytes = 128 * 1024;
constexpr std::size_t kNodeBufferBytes = 4 * 1024 * 1024;
constexpr Duration kLoadWindow = std::chrono::milliseconds(20);
// The loop's busy share of a window at which offloading starts, and below which it stops. The
// second is less than half of the first, because offloading removes up to 60% of the loop's work.
const int kStartOffloadingPercent = get_switch("IO_ENTER", 85);
const int kStopOffloadingPercent = get_switch("IO_EXIT", 30);
// How long a closed socket waits for its peer to accept more output.
constexpr int kLingerTimeoutMilliseconds = 60'000;

std::size_t get_thread_count(PeerKind peer_kind, std::size_t core_count) {
  if (peer_kind == PeerKind::kNode && kNodeThreads >= 0) return 1;
  if (peer_kind == PeerKind::kClient && kClientThreads >= 0) return kClientThreads;
  if (peer_kind == PeerKind::kNode) return core_count >= 4 ? 1 : 0;
  // A client's I/O with TLS costs about as much as its transactions, so three threads suffice.
  return core_count >= 2 ? std::clamp<std::size_t>((core_count - 2) / 2, 1, 3) : 0;
}

}  // namespace

// A closed stream's socket whose output the kernel has not accepted yet.
class IoScheduler::LingeringSocket final : public SocketObserver {
 public:
  LingeringSocket(IoScheduler& scheduler, Assignment assignment)
      : scheduler_(scheduler), assignment_(std::move(assignment)) {
    setsockopt(assignment_.socket->get_descriptor(), IPPROTO_TCP, TCP_USER_TIMEOUT,
               &kLingerTimeoutMilliseconds, sizeof kLingerTimeoutMilliseconds);
    assignment_.socket->set_observer(this);
  }

  void handle_input() override {}

  void handle_output_progress() override {
    if (!assignment_.socket->flush()) return;
    assignment_.socket->set_observer(nullptr);
    scheduler_.unassign(assignment_);
    scheduler_.lingering_sockets_.erase(this);
  }

 private:
  IoScheduler& scheduler_;
  Assignment assignment_;
};

IoScheduler::IoScheduler(EpollEventLoop& loop, std::size_t core_count)
    : loop_(loop), core_count_(core_count), window_start_(loop.get_time()) {
  for (const PeerKind kind : {PeerKind::kNode, PeerKind::kClient}) {
    threads_.at(static_cast<std::size_t>(kind)).resize(get_thread_count(kind, core_count));
  }
}

IoScheduler::~IoScheduler() = default;

IoScheduler::Assignment IoScheduler::add_socket(FileDescriptor descriptor, PeerKind peer_kind) {
  Assignment assignment{.socket = std::make_shared<BufferedSocket>(
                            std::move(descriptor),
                            peer_kind == PeerKind::kClient ? kClientBufferBytes : kNodeBufferBytes,
                            loop_.get_poller()),
                        .peer_kind = peer_kind,
                        .sequence = next_sequence_++};
  update_assignment(assignment);
  return assignment;
}

void IoScheduler::update_assignment(Assignment& assignment) {
  Poller& poller = choose_poller(assignment);
  if (assignment.poller == &poller) return;
  if (assignment.poller != nullptr) unassign(assignment);
  assignment.poller = &poller;
  poller.add(assignment.socket->get_descriptor(), BufferedSocket::kEvents, assignment.socket.get());
}

Poller& IoScheduler::choose_poller(const Assignment& assignment) {
  has_clients |= assignment.peer_kind == PeerKind::kClient;
  const int node_mode = has_clients ? kNodeThreads : kStorageThreads;
  if (assignment.peer_kind == PeerKind::kNode && node_mode == 0) return loop_.get_poller();
  auto& threads = threads_.at(node_mode == 2 ? 1 : static_cast<std::size_t>(assignment.peer_kind));
  if (!is_offloading_ || threads.empty()) return loop_.get_poller();
  std::unique_ptr<IoThread>& thread = threads[assignment.sequence % threads.size()];
  if (thread == nullptr) thread = std::make_unique<IoThread>();
  return thread->get_poller();
}

void IoScheduler::unassign(const Assignment& assignment) {
  assignment.poller->remove(assignment.socket->get_descriptor());
  // The thread may be handling an event of the socket, so it keeps a reference until then.
  run_on_assigned_thread(assignment, [socket = assignment.socket] {});
}

void IoScheduler::request_flush(const Assignment& assignment) {
  run_on_assigned_thread(assignment, [socket = assignment.socket] { socket->flush(); });
}

void IoScheduler::request_receive(const Assignment& assignment) {
  run_on_assigned_thread(assignment, [socket = assignment.socket] { socket->receive(); });
}

void IoScheduler::run_on_assigned_thread(const Assignment& assignment, Task task) {
  if (assignment.poller == &loop_.get_poller()) {
    task();
    return;
  }
  assignment.poller->post(std::move(task));
  if (std::ranges::count(pollers_to_wake_, assignment.poller) != 0) return;
  pollers_to_wake_.push_back(assignment.poller);
  loop_.defer_output([this, poller = assignment.poller] {
    std::erase(pollers_to_wake_, poller);
    poller->wake_up();
  });
}

void IoScheduler::close_socket(Assignment assignment) {
  assignment.socket->set_observer(nullptr);
  // The loop flushes, because the process may be about to exit.
  if (assignment.socket->flush()) {
    unassign(assignment);
    return;
  }
  auto lingering = std::make_unique<LingeringSocket>(*this, std::move(assignment));
  lingering_sockets_.emplace(lingering.get(), std::move(lingering));
}

void IoScheduler::record_iteration(MonotonicTime now, std::chrono::nanoseconds wait_time) {
  window_wait_time_ += wait_time;
  if (now - window_start_ < kLoadWindow) return;
  const auto busy_percent = 100 - (100 * window_wait_time_ / (now - window_start_));
  const bool was_offloading = is_offloading_;
  is_offloading_ =
      busy_percent >= (was_offloading ? kStopOffloadingPercent : kStartOffloadingPercent);
  if (is_offloading_ && !was_offloading) PROBE("io.offloading_started");
  spin_time = Duration(is_offloading_ && has_clients ? kLoopSpin : 0);
  for (int kind = 0; kind < 2; ++kind) {
    for (auto& thread : threads_[kind]) {
      if (thread == nullptr) continue;
      thread->spin_time = Duration(is_offloading_ && kind == 1 ? kSpin : 0);
      thread->nap_time = Duration(busy_percent >= 95 ? (kind == 0 ? kNodeNap : kNap) : 0);
    }
  }
  window_start_ = now;
  window_wait_time_ = {};
}

WorkerPool& IoScheduler::get_worker_pool(JobKind kind) {
  std::optional<WorkerPool>& pool = worker_pools_.at(static_cast<std::size_t>(kind));
  if (pool) return *pool;
  const std::size_t thread_count =
      kind == JobKind::kClientHandshake ? std::clamp<std::size_t>(core_count_ * 3 / 4, 2, 8) : 1;
  return pool.emplace(loop_, thread_count,
                      kind == JobKind::kNameResolution ? "resolver" : "handshake");
}

}  // namespace quorate
