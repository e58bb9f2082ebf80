#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/stream.h"

namespace quorate {

// A frame under construction: the payload size and the CRC32C of size and payload, four
// little-endian bytes each, followed by the payload.
class FrameBuilder {
 public:
  static constexpr std::size_t kHeaderBytes = 8;

  // Appends message, preceded by its size as base/codec.h encodes it.
  void append_message(std::string_view message);
  void append_bytes(std::string_view bytes) { buffer_.append(bytes); }

  [[nodiscard]] std::size_t get_payload_size() const { return buffer_.size() - kHeaderBytes; }
  [[nodiscard]] std::string_view get_payload() const {
    return std::string_view(buffer_).substr(kHeaderBytes);
  }

  // Completes the header and returns the whole frame.
  std::string_view finish();

  // Empties the payload. Keeps the allocation unless it is unusually large.
  void clear();

 private:
  std::string buffer_ = std::string(kHeaderBytes, '\0');
};

// Checksummed frames over a Stream.
class FramedStream {
 public:
  explicit FramedStream(std::unique_ptr<Stream> stream) : stream_(std::move(stream)) {}

  // Returns the next payload, which is valid until the next call. Fails if no byte arrives for
  // timeout, or if the payload exceeds max_bytes.
  Result<std::string_view> read_frame(std::size_t max_bytes, std::optional<Duration> timeout);

  Result<void> write_frame(std::string_view payload);

  [[nodiscard]] Stream& get_stream() { return *stream_; }
  [[nodiscard]] std::uint64_t get_received_byte_count() const { return received_byte_count_; }

 private:
  // Reads until the buffer holds byte_count unconsumed bytes.
  Result<void> fill_buffer(std::size_t byte_count, std::optional<Duration> timeout);

  std::unique_ptr<Stream> stream_;
  // Bytes [begin_, end_) of buffer_ are received and not consumed.
  std::unique_ptr<char[]> buffer_;
  std::size_t capacity_ = 0;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::uint64_t received_byte_count_ = 0;
};

}  // namespace quorate
