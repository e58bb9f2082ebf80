#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

#include "runtime/fiber.h"
#include "runtime/stream.h"

namespace quorate::pgwire {

// Both directions of one in-memory connection. A test plays the client by changing the fields.
struct MemorySocket {
  std::string to_server;
  std::string to_client;
  // A write waits while to_client is at least this long.
  std::size_t client_buffer_bytes = std::string::npos;
  bool supports_tls = false;
  bool is_encrypted = false;
  bool is_input_closed = false;
  bool is_closed = false;
  std::size_t read_count = 0;
  std::size_t write_count = 0;
  Task hang_up_handler;
  // To be notified after each change.
  Waiter server_waiter;
};

class MemoryStream final : public Stream {
 public:
  MemoryStream(EventLoop& loop, std::shared_ptr<MemorySocket> socket)
      : loop_(loop), socket_(std::move(socket)) {}

  Result<std::size_t> read(std::span<char> buffer, std::optional<Duration> timeout) override {
    const MonotonicTime start = loop_.get_time();
    if (timeout) loop_.schedule(*timeout, [socket = socket_] { socket->server_waiter.notify(); });
    while (socket_->to_server.empty()) {
      if (socket_->is_input_closed || socket_->is_closed) return make_closed_error();
      if (timeout && loop_.get_time() - start >= *timeout) return 0;
      socket_->server_waiter.wait();
    }
    ++socket_->read_count;
    const std::size_t size = socket_->to_server.copy(buffer.data(), buffer.size());
    socket_->to_server.erase(0, size);
    return size;
  }

  Result<void> write(std::string_view data) override {
    socket_->server_waiter.wait_until([this] {
      return socket_->is_closed || socket_->to_client.size() < socket_->client_buffer_bytes;
    });
    if (socket_->is_closed) return make_closed_error();
    ++socket_->write_count;
    socket_->to_client.append(data);
    return {};
  }

  void close() override {
    socket_->is_closed = true;
    socket_->server_waiter.notify();
  }

  void close_input() override {
    socket_->is_input_closed = true;
    socket_->server_waiter.notify();
  }

  void set_hang_up_handler(Task&& handler) override {
    socket_->hang_up_handler = std::move(handler);
  }

  [[nodiscard]] bool supports_tls() const override { return socket_->supports_tls; }

  Result<void> start_tls(Duration /*timeout*/) override {
    socket_->is_encrypted = true;
    return {};
  }

 private:
  static Failure make_closed_error() {
    return make_error(ErrorCode::kConnectionFailure, "the stream is closed");
  }

  EventLoop& loop_;
  std::shared_ptr<MemorySocket> socket_;
};

class MemoryListener final : public Listener {
 public:
  Result<void> open(AcceptHandler handler) override {
    if (is_address_in_use) return make_error(ErrorCode::kIoError, "the address is in use");
    accept = std::move(handler);
    return {};
  }

  void close() override { accept = nullptr; }

  [[nodiscard]] bool is_open() const { return accept != nullptr; }

  AcceptHandler accept;
  bool is_address_in_use = false;
};

}  // namespace quorate::pgwire
