#include "platform/buffered_socket.h"

#include <sys/socket.h>

#include <array>
#include <system_error>

namespace quorate {
namespace {

constexpr std::size_t kReceiveBytes = 128 * 1024;
// An emptied buffer keeps at most this fraction of its limit allocated.
constexpr std::size_t kRetainedCapacityDivisor = 8;

}  // namespace

Failure make_socket_error(int error_number) {
  return make_error(ErrorCode::kConnectionFailure, "{}",
                    std::generic_category().message(error_number));
}

BufferedSocket::InputStatus BufferedSocket::take_input(std::string& destination) {
  clear_buffer(destination);
  const std::lock_guard lock(buffer_mutex_);
  std::swap(input_, destination);
  return {input_status_.end, std::exchange(input_status_.needs_receive, false)};
}

Result<bool> BufferedSocket::append_output(std::string_view& data) {
  const std::lock_guard lock(buffer_mutex_);
  if (output_error_) return Failure(*output_error_);
  const bool was_empty = output_.empty();
  const std::string_view part = data.substr(0, buffer_bytes_ - output_.size());
  output_.append(part);
  data.remove_prefix(part.size());
  return was_empty;
}

void BufferedSocket::enable_tls(std::shared_ptr<TlsSession> session, std::string_view wire_input) {
  const std::lock_guard transport_lock(transport_mutex_);
  std::string all_wire_input(wire_input);
  {
    const std::lock_guard lock(buffer_mutex_);
    wire_output_ += std::exchange(output_, {});
    all_wire_input += std::exchange(input_, {});
  }
  tls_ = std::move(session);
  add_input(all_wire_input);
}

void BufferedSocket::end_output() {
  const std::lock_guard transport_lock(transport_mutex_);
  has_output_ended_ = true;
}

void BufferedSocket::handle_events(std::uint32_t events) {
  const std::lock_guard transport_lock(transport_mutex_);
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0 && !std::exchange(has_hung_up_, true)) {
    notify_observer<&SocketObserver::handle_hang_up>();
  }
  if (is_output_blocked_) flush_locked();
  if ((has_hung_up_ || (events & EPOLLIN) != 0) && !is_input_paused_) receive_locked();
}

void BufferedSocket::receive() {
  const std::lock_guard transport_lock(transport_mutex_);
  is_input_paused_ = false;
  receive_locked();
}

void BufferedSocket::abort_connection(const Error& cause) {
  shutdown(get_descriptor(), SHUT_RDWR);
  {
    const std::lock_guard transport_lock(transport_mutex_);
    end_input(cause);
  }
  handle_events(EPOLLHUP);
}

void BufferedSocket::receive_locked() {
  thread_local std::array<char, kReceiveBytes> chunk;
  while (!has_input_ended_) {
    const ssize_t byte_count = recv(get_descriptor(), chunk.data(), chunk.size(), 0);
    if (byte_count < 0 && errno == EAGAIN) return;
    if (byte_count < 0) {
      end_input(make_socket_error().value());
    } else if (byte_count == 0) {
      end_input(make_error(ErrorCode::kConnectionFailure, "connection closed by peer").value());
    } else {
      const std::string_view wire_input(chunk.data(), byte_count);
      if (!add_input(wire_input) || (wire_input.size() < chunk.size() && !has_hung_up_)) return;
    }
  }
}

bool BufferedSocket::add_input(std::string_view wire_input) {
  std::string_view data = wire_input;
  Result<void> decrypted;
  if (tls_ != nullptr) {
    thread_local std::string plaintext;
    plaintext.clear();
    decrypted = tls_->decrypt(wire_input, plaintext, wire_output_);
    data = plaintext;
  }
  bool was_empty = false;
  {
    const std::lock_guard lock(buffer_mutex_);
    was_empty = input_.empty();
    input_.append(data);
    is_input_paused_ |= input_.size() >= buffer_bytes_;
    input_status_.needs_receive = is_input_paused_;
  }
  if (!decrypted) {
    end_input(std::move(decrypted.error()));
  } else if (was_empty && !data.empty()) {
    notify_observer<&SocketObserver::handle_input>();
  }
  return !is_input_paused_;
}

void BufferedSocket::end_input(Error cause) {
  has_input_ended_ = true;
  {
    const std::lock_guard lock(buffer_mutex_);
    input_status_.end = std::move(cause);
  }
  notify_observer<&SocketObserver::handle_input>();
}

bool BufferedSocket::flush() {
  const std::lock_guard transport_lock(transport_mutex_);
  return flush_locked();
}

bool BufferedSocket::flush_locked() {
  const Result<bool> is_sent = [&]() -> Result<bool> {
    // The output buffer stays full while the peer does not read, which bounds wire_output_.
    if (!TRY(send_wire_output())) return false;
    TRY(take_output());
    if (has_output_ended_ && tls_ != nullptr) tls_->close(wire_output_);
    return send_wire_output();
  }();
  if (!is_sent) {
    const std::lock_guard lock(buffer_mutex_);
    output_error_ = is_sent.error();
  }
  const bool was_blocked = std::exchange(is_output_blocked_, is_sent && !*is_sent);
  if (!is_sent || (was_blocked && !is_output_blocked_)) {
    notify_observer<&SocketObserver::handle_output_progress>();
  }
  return !is_output_blocked_;
}

Result<void> BufferedSocket::take_output() {
  {
    const std::lock_guard lock(buffer_mutex_);
    std::swap(output_, wire_output_);
  }
  if (wire_output_.size() == buffer_bytes_) {
    notify_observer<&SocketObserver::handle_output_progress>();
  }
  if (tls_ == nullptr || wire_output_.empty()) return {};
  thread_local std::string plaintext;
  plaintext = wire_output_;
  wire_output_.clear();
  return tls_->encrypt(plaintext, wire_output_);
}

Result<bool> BufferedSocket::send_wire_output() {
  while (sent_byte_count_ < wire_output_.size()) {
    const std::string_view unsent = std::string_view(wire_output_).substr(sent_byte_count_);
    const ssize_t byte_count = send(get_descriptor(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
    if (byte_count < 0 && errno == EAGAIN) return false;
    if (byte_count < 0) return make_socket_error();
    sent_byte_count_ += byte_count;
  }
  sent_byte_count_ = 0;
  clear_buffer(wire_output_);
  return true;
}

void BufferedSocket::clear_buffer(std::string& buffer) const {
  buffer.clear();
  if (buffer.capacity() > buffer_bytes_ / kRetainedCapacityDivisor) buffer.shrink_to_fit();
}

// The handler is a template argument so that the task fits into Task's inline storage.
template <void (SocketObserver::*Handler)()>
void BufferedSocket::notify_observer() {
  loop_poller_.post([self = shared_from_this()] {
    if (self->observer_ != nullptr) (self->observer_->*Handler)();
  });
  loop_poller_.wake_up();
}

}  // namespace quorate
