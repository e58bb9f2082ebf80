#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "pgwire/limits.h"
#include "pgwire/message_type.h"
#include "runtime/event_loop.h"
#include "runtime/stream.h"

namespace quorate::pgwire {

struct Message {
  // The type byte and the length.
  static constexpr std::size_t kHeaderBytes = 5;

  FrontendType type;
  std::string_view body;

  [[nodiscard]] std::size_t get_wire_size() const { return kHeaderBytes + body.size(); }
};

// Removes the first message from messages, which must start with a complete one.
Message take_message(std::string_view& messages);

// Splits a client's byte stream into messages. Memory grows with the bytes received, never with a
// declared length. A returned view is valid until the next call that can read from the stream.
//
// Every failure is final, because message boundaries are lost, and later calls repeat it.
class MessageReader {
 public:
  MessageReader(EventLoop& loop, Stream& stream) : loop_(loop), stream_(stream) {}

  // Raises the size limit of the messages that carry data.
  void allow_large_messages() { max_message_bytes_ = kMaxMessageBytes; }

  // Makes a read that is still waiting after timeout fail with error.
  void set_deadline(Duration timeout, Error error);
  void clear_deadline() { deadline_.reset(); }

  // Returns the body of a message without a type byte, as sent before authentication.
  Result<std::string_view> read_startup_packet();

  Result<Message> read_message();

  // Waits for the message that starts offset bytes into the unconsumed input, and leaves it there.
  Result<Message> peek_message(std::size_t offset);

  // Reads input that has already arrived. Returns whether peek_message(offset) can then return
  // without waiting.
  [[nodiscard]] bool poll_message(std::size_t offset);

  // Consumes and returns size bytes that were peeked.
  std::string_view consume(std::size_t size);

  // Keeps the views returned so far valid across reads, until release_memory.
  void pin_consumed_input();

  // Invalidates all views. Returns the memory of an enlarged buffer if no input is pending.
  void release_memory();

  [[nodiscard]] bool has_pending_input() const { return begin_ != end_; }

  [[nodiscard]] Duration take_queue_delay() { return stream_.take_queue_delay(); }

  // Makes later reads fail with error.
  Failure fail(Error error);
  [[nodiscard]] const std::optional<Error>& get_failure() const { return failure_; }

 private:
  struct Deadline {
    MonotonicTime time;
    Error error;
  };

  [[nodiscard]] std::string_view get_pending_input() const;
  [[nodiscard]] Result<std::size_t> validate_header(std::string_view header) const;
  // Waits until size bytes are pending.
  Result<void> fill(std::size_t size);
  void make_room();
  Result<void> receive();

  EventLoop& loop_;
  Stream& stream_;
  // The pending input is [begin_, end_).
  std::vector<char> buffer_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::vector<char> pinned_buffer_;
  std::size_t max_message_bytes_ = kMaxSmallMessageBytes;
  std::optional<Deadline> deadline_;
  std::optional<Error> failure_;
};

}  // namespace quorate::pgwire
