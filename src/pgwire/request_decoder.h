#pragma once

#include <array>
#include <cstddef>
#include <memory_resource>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "pgwire/field_reader.h"
#include "pgwire/message_reader.h"
#include "sql/session/request.h"

namespace quorate::pgwire {

// Returns whether type is Parse, Bind, Describe, Execute or Close.
[[nodiscard]] bool is_request(FrontendType type);

// Returns the SQL text of a Query message.
Result<std::string_view> decode_query(std::string_view body);

// Decodes one batch of extended query messages. A typical batch needs no heap memory. The
// requests refer to this object and to the message bytes.
class RequestDecoder {
 public:
  RequestDecoder();

  // Decodes the requests among messages, which are complete, up to the first malformed one.
  Result<void> decode(std::string_view messages);

  [[nodiscard]] std::span<const Request> get_requests() const { return requests_; }

 private:
  static constexpr std::size_t kInlineBytes = 4096;

  Result<Request> decode_request(Message message);
  Result<Request> decode_parse(FieldReader& fields);
  Result<Request> decode_bind(FieldReader& fields);
  Result<FormatList> read_formats(FieldReader& fields);

  // Reads a 16-bit count and returns that many default elements.
  template <typename Element>
  std::span<Element> allocate_list(FieldReader& fields);

  std::array<std::byte, kInlineBytes> inline_memory_;
  std::pmr::monotonic_buffer_resource arena_;
  std::pmr::vector<Request> requests_;
};

}  // namespace quorate::pgwire
