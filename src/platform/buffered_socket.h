#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "platform/poller.h"
#include "platform/tls_session.h"

namespace quorate {

// Returns kConnectionFailure with the system's description of error_number.
Failure make_socket_error(int error_number = errno);

// Is called on the event loop's thread.
class SocketObserver {
 public:
  virtual ~SocketObserver() = default;

  // take_input has something to return.
  virtual void handle_input() = 0;

  // A full output buffer has room again, or output that had to wait has been sent or has failed.
  virtual void handle_output_progress() = 0;

  // The peer has closed its side, or the connection has failed. Input may remain to be taken.
  virtual void handle_hang_up() {}
};

// A connected socket with a bounded plaintext buffer for each direction. The event loop uses the
// buffers. Any thread, the loop's included, moves bytes between them and the kernel, through TLS if
// enabled. The buffers have a lock of their own, so the loop does not wait for those system calls.
class BufferedSocket final : public PollHandler,
                             public std::enable_shared_from_this<BufferedSocket> {
 public:
  static constexpr std::uint32_t kEvents = EPOLLIN | EPOLLOUT | EPOLLRDHUP;

  struct InputStatus {
    // Why no further input will arrive.
    std::optional<Error> end;
    // The buffer was full, so no event will report the remaining input.
    bool needs_receive = false;
  };

  // buffer_bytes limits each buffer. loop_poller runs the calls to the observer.
  BufferedSocket(FileDescriptor descriptor, std::size_t buffer_bytes, Poller& loop_poller)
      : descriptor_(std::move(descriptor)),
        buffer_bytes_(buffer_bytes),
        loop_poller_(loop_poller) {}

  [[nodiscard]] int get_descriptor() const { return descriptor_.get_number(); }

  // Only for the event loop's thread:

  // observer may be null.
  void set_observer(SocketObserver* observer) { observer_ = observer; }

  // Replaces the contents of destination with the buffered input.
  InputStatus take_input(std::string& destination);

  // Moves as much of data into the output buffer as fits. Returns whether the caller must arrange
  // a call of flush.
  Result<bool> append_output(std::string_view& data);

  // Output that is already buffered remains unencrypted. wire_input and the buffered input are the
  // first bytes to decrypt.
  void enable_tls(std::shared_ptr<TlsSession> session, std::string_view wire_input);

  // Makes flush end the TLS session after the buffered output. No append_output may follow.
  void end_output();

  // For any thread:

  void handle_events(std::uint32_t events) override;
  void receive();

  // Ends the input with cause, and makes all further output fail.
  void abort_connection(const Error& cause);

  // Returns false if the kernel's buffer is full. An event then continues the flush.
  bool flush();

 private:
  // These require transport_mutex_.
  void receive_locked();
  // Returns whether the input buffer has room for more.
  bool add_input(std::string_view wire_input);
  void end_input(Error cause);
  bool flush_locked();
  Result<void> take_output();
  // Returns false if the kernel's buffer is full.
  Result<bool> send_wire_output();

  void clear_buffer(std::string& buffer) const;
  template <void (SocketObserver::*Handler)()>
  void notify_observer();

  const FileDescriptor descriptor_;
  const std::size_t buffer_bytes_;
  Poller& loop_poller_;
  SocketObserver* observer_ = nullptr;

  std::mutex buffer_mutex_;
  // Guarded by buffer_mutex_.
  std::string input_;
  std::string output_;
  InputStatus input_status_;
  std::optional<Error> output_error_;

  // Acquired before buffer_mutex_.
  std::mutex transport_mutex_;
  // Guarded by transport_mutex_.
  std::shared_ptr<TlsSession> tls_;
  // The kernel has accepted the first sent_byte_count_ bytes of wire_output_.
  std::string wire_output_;
  std::size_t sent_byte_count_ = 0;
  bool is_output_blocked_ = false;
  bool is_input_paused_ = false;
  bool has_input_ended_ = false;
  bool has_output_ended_ = false;
  // The end of input is pending, so a short read does not mean that another event will follow.
  bool has_hung_up_ = false;
};

}  // namespace quorate
