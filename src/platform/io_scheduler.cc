#include "platform/io_scheduler.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <span>

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::size_t kClientBufferBytes = 128 * 1024;
constexpr std::size_t kNodeBufferBytes = 4 * 1024 * 1024;
constexpr Duration kLoadWindow = std::chrono::milliseconds(20);
// How long a closed socket waits for its peer to accept more output.
constexpr int kLingerTimeoutMilliseconds = 60'000;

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
    : loop_(loop),
      core_count_(core_count),
      window_{.start = loop.get_time(), .loop_work_time = read_cpu_time(pthread_self())} {}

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
  BufferedSocket& socket = *assignment.socket;
  const Result<void> result = poller.add(socket.get_descriptor(), BufferedSocket::kEvents, &socket);
  if (!result) socket.abort_connection(result.error());
}

// The first of several threads serves the node links, so that frames do not wait behind replies.
Poller& IoScheduler::choose_poller(const Assignment& assignment) {
  if (plan_.thread_count == 0) return loop_.get_poller();
  if (plan_.thread_count == 1 || assignment.peer_kind == PeerKind::kNode) {
    return threads_.front().get_poller();
  }
  return threads_[1 + (assignment.sequence % (plan_.thread_count - 1))].get_poller();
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
  assignment.socket->end_output();
  // The loop flushes, because the process may be about to exit.
  if (assignment.socket->flush()) {
    unassign(assignment);
    return;
  }
  auto lingering = std::make_unique<LingeringSocket>(*this, std::move(assignment));
  lingering_sockets_.emplace(lingering.get(), std::move(lingering));
}

void IoScheduler::record_iteration(MonotonicTime now, bool has_backlog) {
  ++window_.iteration_count;
  window_.backlog_iteration_count += has_backlog ? 1 : 0;
  if (now - window_.start < kLoadWindow) return;
  const IoLoad load = measure_load(now);
  is_cpu_bound_ = lacks_cpu_time(load, core_count_);
  apply_plan(choose_io_plan(load, core_count_));
}

// Uses CPU time, because a loop whose one client runs on the same core never has to wait.
IoLoad IoScheduler::measure_load(MonotonicTime now) {
  const LoadWindow ended = std::exchange(window_, {.start = now});
  window_.loop_work_time = read_cpu_time(pthread_self()) - loop_.get_poller().get_spin_time();
  for (IoThread& thread : threads_) {
    window_.io_work_time += thread.get_work_time();
  }
  const std::chrono::duration<double> elapsed_time = now - ended.start;
  return {.loop_cores = (window_.loop_work_time - ended.loop_work_time) / elapsed_time,
          .io_cores = (window_.io_work_time - ended.io_work_time) / elapsed_time,
          .available_cores = core_meter_.measure(now),
          .has_backlog = 2 * ended.backlog_iteration_count > ended.iteration_count};
}

void IoScheduler::apply_plan(const IoPlan& plan) {
  plan_ = plan;
  if (plan_.thread_count == 1) PROBE("io.window_with_one_thread");
  if (plan_.thread_count > 1) PROBE("io.window_with_several_threads");
  for (IoThread& thread : std::span(threads_).first(plan_.thread_count)) {
    thread.start();
  }
  for (IoThread& thread : threads_) {
    thread.set_wait_strategy(plan_.wait_strategy);
  }
  if (plan_.thread_count > 1) threads_.front().set_wait_strategy(get_loop_wait_strategy());
}

// Periodic polling would delay the messages of other nodes.
WaitStrategy IoScheduler::get_loop_wait_strategy() const {
  return plan_.wait_strategy == WaitStrategy::kSpin ? WaitStrategy::kSpin : WaitStrategy::kBlock;
}

WorkerPool& IoScheduler::get_worker_pool(JobKind kind) {
  std::optional<WorkerPool>& pool = worker_pools_.at(static_cast<std::size_t>(kind));
  if (pool) return *pool;
  // With more than one thread, a single long job does not delay the others.
  if (kind == JobKind::kComputation) {
    return pool.emplace(loop_, std::clamp<std::size_t>(core_count_ / 2, 2, 4), "background");
  }
  const std::size_t thread_count =
      kind == JobKind::kClientHandshake ? std::clamp<std::size_t>(core_count_ * 3 / 4, 1, 8) : 1;
  return pool.emplace(loop_, thread_count, "handshake");
}

}  // namespace quorate
