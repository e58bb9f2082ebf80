#include "cli/bench/fiber_thread.h"

#include <fcntl.h>

#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/spawn.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/context/protected_fixedsize_stack.hpp>
#include <list>

namespace quorate::bench {
namespace {

namespace asio = boost::asio;
using Executor = asio::io_context::executor_type;
using Yield = asio::basic_yield_context<Executor>;
using Descriptor = asio::posix::basic_stream_descriptor<Executor>;
using Timer = asio::basic_waitable_timer<Clock, asio::wait_traits<Clock>, Executor>;

constexpr std::size_t kStackBytes = 512 * 1024;

class AsioWaiter final : public FiberWaiter {
 public:
  explicit AsioWaiter(const Executor& executor) : descriptor_(executor), timer_(executor) {}

  void run_body(const FiberBody& body, const Yield& yield) {
    yield_ = &yield;
    body(*this);
    forget_socket();
  }

  bool wait_for_socket(int socket, SocketEvent event, Clock::time_point deadline) override {
    boost::system::error_code error;
    // libpq closes its socket without notice, so Asio gets a duplicate that it can own.
    if (!descriptor_.is_open()) descriptor_.assign(fcntl(socket, F_DUPFD_CLOEXEC, 0), error);
    if (error) return false;
    const bool is_duplex = event == SocketEvent::kReadableOrWritable;
    // Asio waits in one direction. The rare duplex wait polls for input instead.
    timer_.expires_at(is_duplex ? Clock::now() + std::chrono::milliseconds(1) : deadline);
    timer_.async_wait([this](boost::system::error_code timer_error) {
      if (!timer_error && descriptor_.is_open() && timer_.expiry() <= Clock::now()) {
        descriptor_.cancel();
      }
    });
    descriptor_.async_wait(
        event == SocketEvent::kReadable ? Descriptor::wait_read : Descriptor::wait_write,
        (*yield_)[error]);
    timer_.cancel();
    return !error || Clock::now() < deadline;
  }

  void forget_socket() override { descriptor_.close(); }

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
  asio::io_context context(BOOST_ASIO_CONCURRENCY_HINT_UNSAFE);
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
