#include "runtime/tcp.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>

#include "base/check.h"
#include "runtime/fiber.h"
#include "runtime/send_thread.h"

namespace quorate {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
// Naming the executor avoids the type erasure of Asio's default one.
using Executor = asio::io_context::executor_type;
using Socket = asio::basic_stream_socket<tcp, Executor>;
using Acceptor = asio::basic_socket_acceptor<tcp, Executor>;
using TlsRole = asio::ssl::stream_base::handshake_type;

constexpr int kMaxAcceptsPerIteration = 64;
// A larger write is not worth copying for the send thread.
constexpr std::size_t kMaxOffloadedBytes = 65536;
// How long a closed stream waits for its peer to accept the last offloaded write.
constexpr int kLingerTimeoutMilliseconds = 60'000;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);

// The outcome of an asynchronous operation. Shared with its handlers, which can outlive the fiber.
struct Operation {
  Waiter waiter;
  bool is_complete = false;
  bool is_timed_out = false;
  error_code error;
  std::size_t byte_count = 0;
};

Failure make_connection_error(const error_code& error) {
  const bool is_end = error == asio::error::eof || error == asio::ssl::error::stream_truncated;
  return make_error(ErrorCode::kConnectionFailure, "{}",
                    is_end ? "connection closed by peer" : error.message());
}

Result<tcp::endpoint> get_first_endpoint(const tcp::resolver::results_type& results,
                                         const error_code& error, const std::string& host) {
  if (!error) return results.begin()->endpoint();
  return make_error(ErrorCode::kConnectionFailure, "cannot resolve {}: {}", host, error.message());
}

// Suspends the calling fiber if address.host is a DNS name.
Result<tcp::endpoint> resolve_address(asio::io_context& io_context, const SocketAddress& address) {
  if (is_ip_address(address.host)) {
    return tcp::endpoint(asio::ip::make_address(address.host), address.port);
  }
  struct Resolution {
    Waiter waiter;
    std::optional<Result<tcp::endpoint>> endpoint;
  };
  const auto resolution = std::make_shared<Resolution>();
  tcp::resolver resolver(io_context);
  resolver.async_resolve(address.host, std::to_string(address.port),
                         [resolution, host = address.host](error_code error, const auto& results) {
                           resolution->endpoint = get_first_endpoint(results, error, host);
                           resolution->waiter.notify();
                         });
  resolution->waiter.wait_until([&] { return resolution->endpoint.has_value(); });
  return *resolution->endpoint;
}

// Best effort: a socket that refuses an option has been reset, and fails at its next use.
void set_socket_option(Socket& socket, int level, int name, int value) {
  setsockopt(socket.native_handle(), level, name, &value, sizeof value);
}

void configure_socket(Socket& socket) {
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Releases the connection of a vanished client after about two minutes.
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 6);
  // Lets a listener bind a port that an outgoing connection happens to use.
  set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  error_code ignored;
  socket.non_blocking(true, ignored);
}

class TcpStream final : public Stream {
 public:
  TcpStream(AsioEventLoop& loop, Socket socket, TlsContext tls_context, TlsRole tls_role,
            PeerKind peer_kind)
      : loop_(loop),
        state_(std::make_shared<State>(std::move(socket))),
        peer_kind_(peer_kind),
        tls_context_(std::move(tls_context)),
        tls_role_(tls_role) {
    configure_socket(state_->socket);
  }

  ~TcpStream() override { close(); }

  Result<void> connect(const tcp::endpoint& endpoint, Duration timeout) {
    return convert_outcome(await(state_->input, timeout, [&](auto handler) {
      state_->socket.async_connect(endpoint, std::move(handler));
    }));
  }

  Result<std::size_t> read(std::span<char> buffer, std::optional<Duration> timeout) override {
    if (state_->is_closed) return make_connection_error(asio::error::connection_aborted);
    const asio::mutable_buffer destination(buffer.data(), buffer.size());
    const Operation& operation = await(state_->input, timeout, [&](auto handler) {
      visit_transport(
          [&](auto& stream) { stream.async_read_some(destination, std::move(handler)); });
    });
    if (operation.is_timed_out) return 0;
    TRY(convert_outcome(operation));
    return operation.byte_count + read_ready_tls_records(destination + operation.byte_count);
  }

  Result<void> write(std::string_view data) override {
    wait_for_offloaded_write();
    if (state_->is_closed) return make_connection_error(asio::error::connection_aborted);
    SendThread* const send_thread = loop_.find_send_thread(peer_kind_);
    if (send_thread != nullptr && !state_->tls && data.size() <= kMaxOffloadedBytes) {
      offload_write(*send_thread, data);
      return {};
    }
    asio::const_buffer source(data.data(), data.size());
    if (!state_->tls) {
      // The socket buffer nearly always has room, and then the fiber need not suspend. An error
      // recurs below.
      error_code ignored;
      source += state_->socket.write_some(source, ignored);
    }
    if (source.size() == 0) return {};
    return convert_outcome(await(state_->output, std::nullopt, [&](auto handler) {
      visit_transport([&](auto& stream) { asio::async_write(stream, source, std::move(handler)); });
    }));
  }

  void close() override {
    state_->is_closed = true;
    error_code ignored;
    if (!state_->is_offloading) {
      state_->socket.close(ignored);
      return;
    }
    // send_remainder closes the descriptor, which the send thread may be using.
    set_socket_option(state_->socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kLingerTimeoutMilliseconds);
    state_->socket.cancel(ignored);
    state_->output.waiter.notify();
  }

  void close_input() override {
    error_code ignored;
    state_->socket.shutdown(Socket::shutdown_receive, ignored);
  }

  [[nodiscard]] bool supports_tls() const override { return tls_context_ != nullptr; }

  Result<void> start_tls(Duration timeout) override {
    CHECK(supports_tls() && !state_->tls);
    wait_for_offloaded_write();
    state_->tls.emplace(state_->socket, *tls_context_);
    // async_handshake would run the public-key operations in I/O handlers, outside the loop's
    // request budget, where a burst of connections delays heartbeats for seconds. Only a read can
    // block here, because the handshake's output fits into an empty socket buffer.
    const MonotonicTime deadline = loop_.get_time() + timeout;
    for (error_code error; state_->tls->handshake(tls_role_, error);) {
      if (error != asio::error::would_block) return make_connection_error(error);
      TRY(wait_for_input(deadline - loop_.get_time()));
    }
    return {};
  }

 private:
  struct State {
    explicit State(Socket connected_socket) : socket(std::move(connected_socket)) {}

    Socket socket;
    std::optional<asio::ssl::stream<Socket&>> tls;
    Operation input;
    Operation output;
    bool is_closed = false;
    // A write has returned but is not finished.
    bool is_offloading = false;
    // The part of that write that did not fit into the socket buffer.
    std::string remainder;
  };

  Result<void> wait_for_input(Duration timeout) {
    return convert_outcome(await(state_->input, timeout, [&](auto handler) {
      state_->socket.async_wait(Socket::wait_read, std::move(handler));
    }));
  }

  void wait_for_offloaded_write() {
    state_->output.waiter.wait_until([&] { return !state_->is_offloading || state_->is_closed; });
  }

  // A failure shows at the next use of the socket.
  void offload_write(SendThread& send_thread, std::string_view data) {
    state_->is_offloading = true;
    send_thread.send(state_->socket.native_handle(), std::string(data),
                     [state = state_](std::string remainder) {
                       state->remainder = std::move(remainder);
                       send_remainder(state);
                     });
  }

  // Finishes an offloaded write. Its caller was told that it succeeded, so it continues after the
  // cancellation that a read timeout or close causes.
  static void send_remainder(const std::shared_ptr<State>& state) {
    if (state->remainder.empty()) {
      state->is_offloading = false;
      error_code ignored;
      if (state->is_closed) state->socket.close(ignored);
      state->output.waiter.notify();
      return;
    }
    state->socket.async_write_some(
        asio::buffer(state->remainder), [state](error_code error, std::size_t byte_count) {
          const bool has_failed = error && error != asio::error::operation_aborted;
          state->is_closed |= has_failed;
          state->remainder.erase(0, has_failed ? std::string::npos : byte_count);
          send_remainder(state);
        });
  }

  void visit_transport(auto visit) {
    if (state_->tls) {
      visit(*state_->tls);
    } else {
      visit(state_->socket);
    }
  }

  // An asynchronous TLS read returns one record, which would limit a connection to 16 KiB per loop
  // iteration. An error recurs at the next read.
  std::size_t read_ready_tls_records(asio::mutable_buffer destination) {
    std::size_t byte_count = 0;
    for (error_code error; state_->tls && !error && byte_count < destination.size();) {
      byte_count += state_->tls->read_some(destination + byte_count, error);
    }
    return byte_count;
  }

  // Calls initiate with a completion handler, and suspends until that handler has run.
  const Operation& await(Operation& operation, std::optional<Duration> timeout, auto initiate) {
    operation.is_complete = operation.is_timed_out = false;
    AsioEventLoop* const request_loop =
        peer_kind_ == PeerKind::kClient && &operation == &state_->input ? &loop_ : nullptr;
    initiate([state = state_, &operation, request_loop](error_code error,
                                                        std::size_t byte_count = 0) mutable {
      operation.is_complete = true;
      operation.error = error;
      operation.byte_count = byte_count;
      if (request_loop == nullptr) {
        operation.waiter.notify();
      } else {
        request_loop->post_request([state = std::move(state)] { state->input.waiter.notify(); });
      }
    });
    if (timeout) cancel_after(operation, *timeout);
    operation.waiter.wait_until([&] { return operation.is_complete; });
    return operation;
  }

  // Unlike EventLoop::schedule, an Asio timer leaves nothing behind when the operation completes.
  void cancel_after(Operation& operation, Duration timeout) {
    asio::steady_timer timer(state_->socket.get_executor(), timeout);
    timer.async_wait([state = state_, &operation](error_code error) {
      if (!error) operation.waiter.notify();
    });
    // Even a zero timeout waits once, so that an operation that can complete does.
    do {
      operation.waiter.wait();
    } while (!operation.is_complete && std::chrono::steady_clock::now() < timer.expiry());
    if (operation.is_complete || state_->is_closed) return;
    operation.is_timed_out = true;
    state_->socket.cancel();
  }

  Result<void> convert_outcome(const Operation& operation) const {
    // TLS can deliver buffered data after close.
    if (state_->is_closed) return make_connection_error(asio::error::connection_aborted);
    if (operation.is_timed_out) return make_connection_error(asio::error::timed_out);
    if (operation.error) return make_connection_error(operation.error);
    return {};
  }

  AsioEventLoop& loop_;
  std::shared_ptr<State> state_;
  PeerKind peer_kind_;
  TlsContext tls_context_;
  TlsRole tls_role_;
};

// One period during which a listener is open. Pending handlers keep it alive.
class AcceptLoop : public std::enable_shared_from_this<AcceptLoop> {
 public:
  AcceptLoop(AsioEventLoop& loop, Acceptor acceptor, TlsContext tls, PeerKind peer_kind,
             Listener::AcceptHandler handler)
      : loop_(loop),
        acceptor_(std::move(acceptor)),
        tls_(std::move(tls)),
        peer_kind_(peer_kind),
        handler_(std::move(handler)) {}

  void wait_for_connections() {
    acceptor_.async_wait(Acceptor::wait_read, [self = shared_from_this()](error_code) {
      self->loop_.post([self] { self->accept_connections(); });
    });
  }

  void close() {
    error_code ignored;
    acceptor_.close(ignored);
  }

 private:
  void accept_connections() {
    error_code error;
    for (int count = 0; count < kMaxAcceptsPerIteration && acceptor_.is_open() && !error; ++count) {
      Socket socket = acceptor_.accept(error);
      if (!error) {
        handler_(std::make_unique<TcpStream>(loop_, std::move(socket), tls_, TlsRole::server,
                                             peer_kind_));
      }
    }
    if (!acceptor_.is_open()) return;
    if (!error || error == asio::error::would_block) {
      wait_for_connections();
    } else {
      spdlog::warn("cannot accept a connection: {}", error.message());
      loop_.schedule(kAcceptRetryDelay,
                     [self = shared_from_this()] { self->accept_connections(); });
    }
  }

  AsioEventLoop& loop_;
  Acceptor acceptor_;
  TlsContext tls_;
  PeerKind peer_kind_;
  Listener::AcceptHandler handler_;
};

class AsioListener final : public TcpListener {
 public:
  AsioListener(AsioEventLoop& loop, SocketAddress address, TlsContext tls, PeerKind peer_kind)
      : loop_(loop), address_(std::move(address)), tls_(std::move(tls)), peer_kind_(peer_kind) {}

  ~AsioListener() override { close(); }

  Result<void> open(AcceptHandler handler) override {
    close();
    try {
      // Only the first call blocks on DNS.
      if (!endpoint_) {
        tcp::resolver resolver(loop_.get_io_context());
        endpoint_ = *resolver.resolve(address_.host, std::to_string(address_.port), {}).begin();
      }
      Acceptor acceptor(loop_.get_io_context(), *endpoint_, /*reuse_addr=*/true);
      acceptor.non_blocking(true);
      accept_loop_ = std::make_shared<AcceptLoop>(loop_, std::move(acceptor), tls_, peer_kind_,
                                                  std::move(handler));
    } catch (const boost::system::system_error& error) {
      return make_error(ErrorCode::kConnectionFailure, "cannot listen on {}: {}",
                        format_socket_address(address_), error.code().message());
    }
    accept_loop_->wait_for_connections();
    return {};
  }

  void close() override {
    if (accept_loop_ != nullptr) std::exchange(accept_loop_, nullptr)->close();
  }

  [[nodiscard]] bool is_open() const override { return accept_loop_ != nullptr; }

 private:
  AsioEventLoop& loop_;
  SocketAddress address_;
  TlsContext tls_;
  PeerKind peer_kind_;
  std::optional<tcp::endpoint> endpoint_;
  std::shared_ptr<AcceptLoop> accept_loop_;
};

}  // namespace

Result<std::unique_ptr<Stream>> connect_tcp(AsioEventLoop& loop, const SocketAddress& address,
                                            TlsContext tls, Duration timeout) {
  const tcp::endpoint endpoint = TRY(resolve_address(loop.get_io_context(), address));
  Socket socket(loop.get_io_context());
  error_code error;
  socket.open(endpoint.protocol(), error);
  if (error) return make_connection_error(error);
  auto stream = std::make_unique<TcpStream>(loop, std::move(socket), std::move(tls),
                                            TlsRole::client, PeerKind::kNode);
  TRY(stream->connect(endpoint, timeout));
  return stream;
}

std::unique_ptr<TcpListener> create_tcp_listener(AsioEventLoop& loop, SocketAddress address,
                                                 TlsContext tls, PeerKind peer_kind) {
  return std::make_unique<AsioListener>(loop, std::move(address), std::move(tls), peer_kind);
}

}  // namespace quorate
