#include "cli/bench/fiber_thread.h"

#include <fcntl.h>
#include <openssl/crypto.h>

#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/spawn.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/context/protected_fixedsize_stack.hpp>
#include <list>

#include "runtime/machine.h"

namespace quorate::bench {
namespace {

namespace asio = boost::asio;
using Executor = asio::io_context::executor_type;
using Yield = asio::basic_yield_context<Executor>;
using Descriptor = asio::posix::basic_stream_descriptor<Executor>;
using Timer = asio::basic_waitable_timer<Clock, asio::wait_traits<Clock>, Executor>;

constexpr std::size_t kStackBytes = 512 * 1024;

// Shared by all threads, because the clients that reconnect after a failure are on one of them.
asio::thread_pool& get_computation_threads() {
  // Never destroyed, because its threads must not exit after OpenSSL has been cleaned up.
  static asio::thread_pool& threads = *new asio::thread_pool(get_core_count());
  return threads;
}

// libpq looks up SHA-256 in the default OpenSSL context for each of SCRAM's 4,096 iterations.
// Threads that share a context spend most of that time on its lock.
void use_private_openssl_context() {
  // Never freed, because connections refer to it.
  thread_local OSSL_LIB_CTX* const kContext = OSSL_LIB_CTX_new();
  OSSL_LIB_CTX_set0_default(kContext);
}

class AsioWaiter final : public FiberWaiter {
 public:
  explicit AsioWaiter(const Executor& executor) : descriptor_(executor), timer_(executor) {}

  void run_body(const FiberBody& body, const Yield& yield) {
    yield_ = &yield;
    body(*this);
    forget_socket();
  }

  bool wait_for_socket(int socket, client::SocketEvent event, Clock::time_point deadline) override {
    boost::system::error_code error;
    // libpq closes its socket without notice, so Asio gets a duplicate that it can own.
    if (!descriptor_.is_open()) descriptor_.assign(fcntl(socket, F_DUPFD_CLOEXEC, 0), error);
    if (error) return false;
    const bool is_duplex = event == client::SocketEvent::kReadableOrWritable;
    // Asio waits in one direction. The rare duplex wait polls for input instead.
    timer_.expires_at(is_duplex ? Clock::now() + std::chrono::milliseconds(1) : deadline);
    timer_.async_wait([this](boost::system::error_code timer_error) {
      if (!timer_error && descriptor_.is_open() && timer_.expiry() <= Clock::now()) {
        descriptor_.cancel();
      }
    });
    descriptor_.async_wait(
        event == client::SocketEvent::kReadable ? Descriptor::wait_read : Descriptor::wait_write,
        (*yield_)[error]);
    timer_.cancel();
    return !error || Clock::now() < deadline;
  }

  void forget_socket() override { descriptor_.close(); }

  void run_computation(absl::FunctionRef<void()> compute) override {
    // The fiber resumes on its own executor.
    asio::async_initiate<const Yield&, void()>(
        [&](auto resume) {
          asio::post(get_computation_threads(),
                     [compute, work = asio::make_work_guard(timer_.get_executor()),
                      resume = std::move(resume)]() mutable {
                       use_private_openssl_context();
                       compute();
                       asio::post(work.get_executor(), std::move(resume));
                     });
        },
        *yield_);
  }

  void sleep_until(Clock::time_point time) override {
    timer_.expires_at(time);
    timer_.async_wait(*yield_);
  }

 private:
  Descriptor descriptor_;
  Timer timer_;
  const Yield* yield_ = nullptr;
};

}  // namespace

void run_fibers(const std::vector<FiberBody>& bodies) {
  asio::io_context context(BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO);
  // Outlives the fibers, because a cancelled timer's handler runs later.
  std::list<AsioWaiter> waiters;
  for (const FiberBody& body : bodies) {
    AsioWaiter& waiter = waiters.emplace_back(context.get_executor());
    asio::spawn(
        context.get_executor(), std::allocator_arg,
        boost::context::protected_fixedsize_stack(kStackBytes),
        [&](const Yield& yield) { waiter.run_body(body, yield); }, asio::detached);
  }
  context.run();
}

}  // namespace quorate::bench
