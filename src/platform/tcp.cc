#include "platform/tcp.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <array>
#include <future>
#include <limits>
#include <thread>

#include "platform/tcp_stream.h"
#include "runtime/fiber.h"

namespace quorate {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kMaxAcceptsPerIteration = 64;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kLookupPollInterval = std::chrono::milliseconds(2);
// The kernel lowers this to net.core.somaxconn.
constexpr int kListenBacklog = std::numeric_limits<int>::max();

// The first of a list of addresses.
using Endpoint = std::shared_ptr<const addrinfo>;

// Blocks the thread if address.host is a DNS name.
Result<Endpoint> resolve_address(const SocketAddress& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  const int status =
      getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &results);
  if (status == 0) return Endpoint(results, freeaddrinfo);
  return make_error(ErrorCode::kConnectionFailure, "cannot resolve {}: {}", address.host,
                    gai_strerror(status));
}

// Suspends the calling fiber. Each lookup has its own thread, so that one which times out delays
// neither other lookups nor the end of the process.
Result<Endpoint> resolve_on_thread(const SocketAddress& address) {
  std::packaged_task lookup([address] { return resolve_address(address); });
  std::future<Result<Endpoint>> result = lookup.get_future();
  std::thread(std::move(lookup)).detach();
  while (result.wait_for(Duration::zero()) != std::future_status::ready) {
    sleep_fiber(kLookupPollInterval);
  }
  return result.get();
}

// Debian's installer maps the machine's own name to this address.
bool is_own_host_alias(const addrinfo& endpoint) {
  return endpoint.ai_family == AF_INET &&
         reinterpret_cast<const sockaddr_in*>(endpoint.ai_addr)->sin_addr.s_addr ==
             inet_addr("127.0.1.1");
}

// Accepted sockets inherit the options of their listener.
Result<FileDescriptor> create_socket(const addrinfo& endpoint) {
  FileDescriptor descriptor(socket(endpoint.ai_family, SOCK_STREAM | kSocketFlags, 0));
  if (descriptor.get_number() < 0) return make_socket_error();
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(descriptor.get_number(), level, name, &value, sizeof value);
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  // Releases the connection of a vanished client after about two minutes.
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 6);
  // Also lets a listener bind a port that an outgoing connection happens to use.
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  return descriptor;
}

// Suspends the calling fiber until the connection attempt of descriptor has ended.
Result<void> wait_for_connection(EpollEventLoop& loop, int descriptor, Duration timeout) {
  const auto waiter = std::make_shared<Waiter>();
  bool has_ended = false;
  const DescriptorWatch watch(loop.get_poller(), descriptor, EPOLLOUT, [&] {
    has_ended = true;
    waiter->notify();
  });
  TRY(watch.get_status());
  loop.schedule(timeout, [waiter] { waiter->notify(); });
  waiter->wait();
  int error_number = ETIMEDOUT;
  socklen_t size = sizeof error_number;
  if (has_ended) getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number != 0) return make_socket_error(error_number);
  return {};
}

Result<FileDescriptor> connect_socket(EpollEventLoop& loop, const addrinfo& endpoint,
                                      Duration timeout) {
  FileDescriptor descriptor = TRY(create_socket(endpoint));
  if (connect(descriptor.get_number(), endpoint.ai_addr, endpoint.ai_addrlen) != 0) {
    if (errno != EINPROGRESS) return make_socket_error();
    TRY(wait_for_connection(loop, descriptor.get_number(), timeout));
  }
  return descriptor;
}

// Returns the first of endpoints that is an address of this machine, or else the last.
Endpoint find_local_endpoint(Endpoint endpoints) {
  for (; endpoints->ai_next != nullptr; endpoints = Endpoint(endpoints, endpoints->ai_next)) {
    const Result<FileDescriptor> descriptor = create_socket(*endpoints);
    if (descriptor &&
        (bind(descriptor->get_number(), endpoints->ai_addr, endpoints->ai_addrlen) == 0 ||
         errno != EADDRNOTAVAIL)) {
      break;
    }
  }
  return endpoints;
}

Result<FileDescriptor> create_listening_socket(const addrinfo& endpoint) {
  FileDescriptor descriptor = TRY(create_socket(endpoint));
  if (bind(descriptor.get_number(), endpoint.ai_addr, endpoint.ai_addrlen) != 0 ||
      listen(descriptor.get_number(), kListenBacklog) != 0) {
    return make_socket_error();
  }
  return descriptor;
}

// The clients repeat a dropped SYN, and are then refused. The filter is inherited only by
// connections that are being established, which receive no further SYN.
void drop_connection_requests(const FileDescriptor& listener) {
  constexpr std::uint32_t kFlagsOffset = offsetof(tcphdr, th_flags);
  std::array<sock_filter, 4> instructions{
      {{.code = BPF_LD | BPF_B | BPF_ABS, .k = kFlagsOffset},
       {.code = BPF_JMP | BPF_JSET | BPF_K, .jt = 0, .jf = 1, .k = TH_SYN},
       {.code = BPF_RET | BPF_K, .k = 0},
       {.code = BPF_RET | BPF_K, .k = std::numeric_limits<std::uint32_t>::max()}}};
  const sock_fprog program{.len = instructions.size(), .filter = instructions.data()};
  setsockopt(listener.get_number(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program);
}

class SocketListener final : public TcpListener {
 public:
  SocketListener(EpollEventLoop& loop, SocketAddress address, TlsContext tls, PeerKind peer_kind)
      : loop_(loop), address_(std::move(address)), tls_(std::move(tls)), peer_kind_(peer_kind) {}

  Result<void> open(AcceptHandler handler) override {
    return open_for_any_loop(
        [this, handler = std::move(handler)](StreamFactory create_stream) mutable {
          handler(create_stream(loop_));
        });
  }

  Result<void> open_for_any_loop(FactoryHandler handler) override {
    close();
    // Only the first call blocks on DNS.
    if (endpoint_ == nullptr) endpoint_ = find_local_endpoint(TRY(resolve_address(address_)));
    // A cluster has TLS if it spans machines.
    if (tls_ != nullptr && !is_ip_address(address_.host) && is_own_host_alias(*endpoint_)) {
      return make_error(ErrorCode::kConfigFileError,
                        "{} resolves to 127.0.1.1, which other machines cannot reach: correct "
                        "/etc/hosts, or pass --listen and --sql-listen",
                        address_.host);
    }
    Result<FileDescriptor> descriptor = create_listening_socket(*endpoint_);
    if (!descriptor) {
      return make_error(ErrorCode::kConnectionFailure, "cannot listen on {}: {}",
                        format_socket_address(address_), descriptor.error()->message);
    }
    acceptor_ = std::make_shared<Acceptor>(
        Acceptor{.descriptor = std::move(*descriptor), .handler = std::move(handler)});
    acceptor_->watch =
        std::make_unique<DescriptorWatch>(loop_.get_poller(), acceptor_->descriptor.get_number(),
                                          EPOLLIN, [this] { schedule_accepts(Duration::zero()); });
    Result<void> status = acceptor_->watch->get_status();
    if (!status) close();
    return status;
  }

  // The kernel would reset the connections that it has established, and libpq does not try its
  // next host after a reset.
  void close() override {
    const std::shared_ptr<Acceptor> acceptor = std::exchange(acceptor_, nullptr);
    if (acceptor == nullptr) return;
    drop_connection_requests(acceptor->descriptor);
    while (try_accept(*acceptor) || errno == ECONNABORTED) {
    }
  }

  [[nodiscard]] bool is_open() const override { return acceptor_ != nullptr; }

 private:
  // One period during which the listener is open.
  struct Acceptor {
    FileDescriptor descriptor;
    FactoryHandler handler;
    std::unique_ptr<DescriptorWatch> watch;
    bool is_scheduled = false;
  };

  void schedule_accepts(Duration delay) {
    if (std::exchange(acceptor_->is_scheduled, true)) return;
    loop_.schedule(delay, [this, weak_acceptor = std::weak_ptr(acceptor_)] {
      if (const auto acceptor = weak_acceptor.lock()) accept_connections(*acceptor);
    });
  }

  // Sets errno if it returns false.
  bool try_accept(Acceptor& acceptor) {
    const int number = accept4(acceptor.descriptor.get_number(), nullptr, nullptr, kSocketFlags);
    if (number < 0) return false;
    acceptor.handler([descriptor = FileDescriptor(number), peer_kind = peer_kind_,
                      tls = tls_](EventLoop& loop) mutable {
      return create_tcp_stream(dynamic_cast<EpollEventLoop&>(loop), std::move(descriptor),
                               peer_kind, tls, TlsRole::kServer);
    });
    return true;
  }

  void accept_connections(Acceptor& acceptor) {
    acceptor.is_scheduled = false;
    for (int count = 0; count < kMaxAcceptsPerIteration; ++count) {
      if (try_accept(acceptor)) {
        if (acceptor_.get() != &acceptor) return;
      } else if (errno == EAGAIN) {
        return;
      } else if (errno != ECONNABORTED) {
        spdlog::warn("cannot accept a connection: {}", make_socket_error().value()->message);
        schedule_accepts(kAcceptRetryDelay);
        return;
      }
    }
    schedule_accepts(Duration::zero());
  }

  EpollEventLoop& loop_;
  SocketAddress address_;
  TlsContext tls_;
  PeerKind peer_kind_;
  Endpoint endpoint_;
  std::shared_ptr<Acceptor> acceptor_;
};

}  // namespace

Result<std::unique_ptr<Stream>> connect_tcp(EpollEventLoop& loop, const SocketAddress& address,
                                            TlsContext tls, Duration timeout) {
  const Endpoint endpoints =
      TRY(is_ip_address(address.host) ? resolve_address(address) : resolve_on_thread(address));
  for (const addrinfo* endpoint = endpoints.get();; endpoint = endpoint->ai_next) {
    Result<FileDescriptor> descriptor = connect_socket(loop, *endpoint, timeout);
    if (!descriptor && endpoint->ai_next != nullptr) continue;
    return create_tcp_stream(loop, TRY(std::move(descriptor)), PeerKind::kNode, std::move(tls),
                             TlsRole::kClient);
  }
}

std::unique_ptr<TcpListener> create_tcp_listener(EpollEventLoop& loop, SocketAddress address,
                                                 TlsContext tls, PeerKind peer_kind) {
  return std::make_unique<SocketListener>(loop, std::move(address), std::move(tls), peer_kind);
}

}  // namespace quorate
