#pragma once

#include <array>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "pgwire/limits.h"
#include "pgwire/message_type.h"
#include "runtime/stream.h"
#include "sql/copy/big_endian.h"

namespace quorate::pgwire {

// Appends text and a terminating zero byte. A zero byte within text ends it.
void append_string(std::string_view text, std::string& output);

// Buffers the messages to one client.
class MessageWriter {
 public:
  explicit MessageWriter(Stream& stream) : stream_(stream) {}

  // append_body appends to the string that it is given.
  template <std::invocable<std::string&> AppendBody>
  void add_message(BackendType type, AppendBody append_body) {
    const std::size_t length_offset = buffer_.size() + 1;
    const std::array<char, 5> header = {static_cast<char>(type)};
    buffer_.append(header.data(), header.size());
    append_body(buffer_);
    store_big_endian(static_cast<std::uint32_t>(buffer_.size() - length_offset),
                     &buffer_[length_offset]);
    if (buffer_.size() > kMaxBufferBytes) [[unlikely]] {
      abandon_connection();
    }
  }

  void add_message(BackendType type, std::string_view body = {}) {
    add_message(type, [body](std::string& output) { output.append(body); });
  }

  // Like add_message, but adds nothing if append_body fails.
  template <std::invocable<std::string&> AppendBody>
  Result<void> try_add_message(BackendType type, AppendBody append_body) {
    const std::size_t initial_size = buffer_.size();
    Result<void> result;
    add_message(type, [&](std::string& output) {
      const std::size_t body_offset = output.size();
      result = append_body(output);
      if (!result) output.resize(body_offset);
    });
    if (!result) buffer_.resize(std::min(initial_size, buffer_.size()));
    return result;
  }

  // Adds a byte outside any message, as the answer to an encryption request.
  void add_byte(char byte) { buffer_.push_back(byte); }

  // Sends all output. Requires that none is withheld.
  Result<void> flush();

  // Sends the output if there is enough for an efficient write and none is withheld. Fails if
  // more than kMaxWithheldBytes are.
  Result<void> flush_if_full();

  [[nodiscard]] bool is_waiting_for_client() const { return is_waiting_for_client_; }

  // See ResultSink.
  void begin_withholding() { withheld_offset_ = buffer_.size(); }
  void discard_withheld_output();
  void end_withholding() { withheld_offset_.reset(); }

  // Returns the memory of an enlarged buffer. Requires a preceding flush.
  void release_memory();

 private:
  // Reached only by messages that are added without a call to flush_if_full between them.
  static constexpr std::size_t kMaxBufferBytes = 2 * kMaxWithheldBytes;

  void abandon_connection();

  Stream& stream_;
  std::string buffer_;
  std::optional<std::size_t> withheld_offset_;
  bool is_waiting_for_client_ = false;
};

}  // namespace quorate::pgwire
