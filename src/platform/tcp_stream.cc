#include "platform/tcp_stream.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "runtime/fiber.h"

namespace quorate {
namespace {

constexpr Duration kSilenceCheckInterval = std::chrono::seconds(10);
// The same as that of the keepalive options in tcp.cc.
constexpr std::chrono::milliseconds kMaxSilence = std::chrono::minutes(2);

// Linux sends no keepalive probe while output is pending. TCP_USER_TIMEOUT would cover that, but
// would also close the connection of a live peer that has only stopped reading.
bool has_peer_vanished(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         std::max(info.tcpi_retransmits, info.tcpi_probes) > 1 &&
         info.tcpi_last_ack_recv > kMaxSilence.count();
}

// The fiber or task that waits for input. Shared with the tasks that wake it, which can outlive the
// stream.
struct ReadWaiter {
  void wake_reader() {
    waiter.notify();
    if (task) std::exchange(task, nullptr)();
  }

  Waiter waiter;
  Task task;
  // A client's read has passed the loop's request queue.
  bool is_admitted = false;
  // When the pending read has joined a backlog of that queue.
  std::optional<MonotonicTime> enqueue_time;
  // The earliest pending timer. Tasks cannot be cancelled, so a timer serves all later deadlines.
  MonotonicTime timer_deadline = MonotonicTime::max();
};

struct HandshakeStep {
  Result<bool> is_complete;
  std::string unconsumed_input;
  std::string output;
};

HandshakeStep run_handshake_step(TlsSession& session, std::string_view input) {
  HandshakeStep step;
  step.is_complete = session.continue_handshake(input, step.output);
  step.unconsumed_input = input;
  return step;
}

class TcpStream final : public Stream, private SocketObserver {
 public:
  TcpStream(EpollEventLoop& loop, FileDescriptor descriptor, PeerKind peer_kind, TlsContext tls,
            TlsRole tls_role)
      : loop_(loop),
        scheduler_(loop.get_io_scheduler()),
        assignment_(scheduler_.add_socket(std::move(descriptor), peer_kind)),
        is_client_(peer_kind == PeerKind::kClient),
        tls_role_(tls_role),
        tls_context_(std::move(tls)) {
    assignment_.socket->set_observer(this);
    if (is_client_) schedule_silence_check();
  }

  ~TcpStream() override {
    read_waiter_->task = nullptr;
    close();
  }

  Result<std::size_t> read(std::span<char> buffer, std::optional<Duration> timeout) override {
    TRY(fill_input(timeout ? std::optional(loop_.get_time() + *timeout) : std::nullopt));
    const std::size_t byte_count = unread_input_.copy(buffer.data(), buffer.size());
    unread_input_.remove_prefix(byte_count);
    return byte_count;
  }

  void call_when_readable(Task&& task) override {
    if (!unread_input_.empty() || input_end_ || is_closed()) {
      task();
      return;
    }
    read_waiter_->task = std::move(task);
    request_admission();
  }

  Result<void> write(std::string_view data) override {
    while (true) {
      TRY(check_open());
      scheduler_.update_assignment(assignment_);
      if (TRY(assignment_.socket->append_output(data))) scheduler_.request_flush(assignment_);
      if (data.empty()) return {};
      write_waiter_.wait();
    }
  }

  void close() override {
    if (is_closed()) return;
    scheduler_.close_socket(std::exchange(assignment_, {}));
    read_waiter_->wake_reader();
    write_waiter_.notify();
  }

  void close_input() override {
    if (!is_closed()) shutdown(assignment_.socket->get_descriptor(), SHUT_RD);
  }

  void set_hang_up_handler(Task&& handler) override {
    hang_up_handler_ = std::move(handler);
    if (has_hung_up_) hang_up_handler_();
  }

  [[nodiscard]] Duration take_queue_delay() override {
    const std::optional<MonotonicTime> enqueue_time = std::exchange(read_waiter_->enqueue_time, {});
    return enqueue_time ? loop_.get_time() - *enqueue_time : Duration::zero();
  }

  [[nodiscard]] bool supports_tls() const override { return tls_context_ != nullptr; }

  // The public-key operations run on a worker, so that a burst of connections delays neither
  // heartbeats nor established connections.
  Result<void> start_tls(Duration timeout) override {
    CHECK(supports_tls());
    const MonotonicTime deadline = loop_.get_time() + timeout;
    const auto session = std::make_shared<TlsSession>(tls_context_, tls_role_);
    WorkerPool& workers = scheduler_.get_worker_pool(
        is_client_ ? IoScheduler::JobKind::kClientHandshake : IoScheduler::JobKind::kNodeHandshake);
    for (bool needs_input = tls_role_ == TlsRole::kServer;; needs_input = true) {
      if (needs_input && !TRY(fill_input(deadline))) return make_socket_error(ETIMEDOUT);
      const HandshakeStep step =
          workers.call([session, input = std::string(std::exchange(unread_input_, {}))] {
            return run_handshake_step(*session, input);
          });
      // After a failure, the output is an alert that tells the peer the cause.
      const Result<void> written = write(step.output);
      if (!step.is_complete) return Failure(step.is_complete.error());
      TRY(Result<void>(written));
      if (*step.is_complete) {
        if (!is_client_) tls_channel_ = TRY(session->get_channel());
        assignment_.socket->enable_tls(session, step.unconsumed_input);
        // An end of input that has been taken must follow the data that has now been decrypted.
        has_input_ |= std::exchange(input_end_, std::nullopt).has_value();
        return {};
      }
    }
  }

  [[nodiscard]] std::optional<TlsChannel> get_tls_channel() const override { return tls_channel_; }

  [[nodiscard]] std::string get_peer_host() const override {
    sockaddr_storage storage{};
    auto* const address = reinterpret_cast<sockaddr*>(&storage);
    socklen_t size = sizeof storage;
    std::array<char, NI_MAXHOST> host{};
    const bool is_known =
        !is_closed() && getpeername(assignment_.socket->get_descriptor(), address, &size) == 0 &&
        getnameinfo(address, size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST) == 0;
    return is_known ? host.data() : Stream::get_peer_host();
  }

 private:
  [[nodiscard]] bool is_closed() const { return assignment_.socket == nullptr; }

  Result<void> check_open() const {
    if (is_closed()) return make_socket_error(ECONNABORTED);
    return {};
  }

  void schedule_silence_check() {
    loop_.schedule(kSilenceCheckInterval, [this, lifetime = std::weak_ptr(lifetime_)] {
      if (lifetime.expired() || is_closed()) return;
      if (!has_peer_vanished(assignment_.socket->get_descriptor())) {
        schedule_silence_check();
        return;
      }
      handle_hang_up();
      close();
    });
  }

  void handle_input() override {
    if (!std::exchange(has_input_, true) && is_reading_) admit_reader();
  }

  void handle_output_progress() override { write_waiter_.notify(); }

  void handle_hang_up() override {
    has_hung_up_ = true;
    if (hang_up_handler_) hang_up_handler_();
  }

  void request_admission() {
    if (!std::exchange(is_reading_, true) && has_input_) admit_reader();
  }

  // Input from clients waits behind all other work.
  void admit_reader() {
    // Without a backlog, a delay is a stall of the process, which refusals would not shorten.
    read_waiter_->enqueue_time =
        is_client_ && loop_.is_saturated() ? std::optional(loop_.get_time()) : std::nullopt;
    Task admit = [reader = read_waiter_] {
      reader->is_admitted = true;
      reader->wake_reader();
    };
    if (is_client_) {
      loop_.post_request(std::move(admit));
    } else {
      admit();
    }
  }

  // Makes unread_input_ non-empty, or returns false at deadline. Only handle_input permits taking
  // more input, so a connection delivers at most one buffer in each iteration of the loop.
  Result<bool> fill_input(std::optional<MonotonicTime> deadline) {
    TRY(check_open());
    while (unread_input_.empty()) {
      if (input_end_) return Failure(*input_end_);
      const bool is_admitted = wait_for_admission(deadline);
      TRY(check_open());
      if (!is_admitted) return false;
      has_input_ = false;
      BufferedSocket::InputStatus status = assignment_.socket->take_input(input_);
      unread_input_ = input_;
      input_end_ = std::move(status.end);
      scheduler_.update_assignment(assignment_);
      if (status.needs_receive) scheduler_.request_receive(assignment_);
    }
    return true;
  }

  // Input that has arrived by deadline does not time out in the request queue.
  bool wait_for_admission(std::optional<MonotonicTime> deadline) {
    request_admission();
    while (!read_waiter_->is_admitted && !is_closed()) {
      if (deadline && !has_input_) {
        if (loop_.get_time() >= *deadline) break;
        arm_timer(*deadline);
      }
      read_waiter_->waiter.wait();
    }
    is_reading_ = false;
    return std::exchange(read_waiter_->is_admitted, false);
  }

  void arm_timer(MonotonicTime deadline) {
    if (read_waiter_->timer_deadline <= deadline) return;
    read_waiter_->timer_deadline = deadline;
    loop_.schedule(deadline - loop_.get_time(), [reader = read_waiter_, deadline] {
      if (reader->timer_deadline != deadline) return;
      reader->timer_deadline = MonotonicTime::max();
      reader->waiter.notify();
    });
  }

  EpollEventLoop& loop_;
  IoScheduler& scheduler_;
  // Without a socket once the stream is closed.
  IoScheduler::Assignment assignment_;
  const std::shared_ptr<ReadWaiter> read_waiter_ = std::make_shared<ReadWaiter>();
  Waiter write_waiter_;
  // Expires with the stream.
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  const bool is_client_;
  // The socket has reported input that has not been taken.
  bool has_input_ = false;
  bool is_reading_ = false;
  bool has_hung_up_ = false;
  const TlsRole tls_role_;
  std::string input_;
  // A suffix of input_.
  std::string_view unread_input_;
  std::optional<Error> input_end_;
  const TlsContext tls_context_;
  std::optional<TlsChannel> tls_channel_;
  Task hang_up_handler_;
};

}  // namespace

std::unique_ptr<Stream> create_tcp_stream(EpollEventLoop& loop, FileDescriptor descriptor,
                                          PeerKind peer_kind, TlsContext tls, TlsRole tls_role) {
  return std::make_unique<TcpStream>(loop, std::move(descriptor), peer_kind, std::move(tls),
                                     tls_role);
}

}  // namespace quorate
