#pragma once

#include <concepts>
#include <cstddef>
#include <string_view>

#include "base/result.h"
#include "sql/copy/big_endian.h"

namespace quorate::pgwire {

// Reads the fields of one message body. A read beyond the end returns an empty value and makes
// finish fail, so a decoder checks only once.
class FieldReader {
 public:
  explicit FieldReader(std::string_view body) : remaining_(body) {}

  std::string_view read_bytes(std::size_t size) {
    if (size > remaining_.size()) return mark_truncated();
    const std::string_view bytes = remaining_.substr(0, size);
    remaining_.remove_prefix(size);
    return bytes;
  }

  template <std::integral Integer>
  Integer read_integer() {
    const std::string_view bytes = read_bytes(sizeof(Integer));
    return bytes.empty() ? Integer{} : load_big_endian<Integer>(bytes);
  }

  // Reads up to and including a zero byte, which is not returned.
  std::string_view read_string() {
    const std::size_t size = remaining_.find('\0');
    if (size == std::string_view::npos) return mark_truncated();
    return read_bytes(size + 1).substr(0, size);
  }

  // Fails unless the fields that were read are exactly the body.
  [[nodiscard]] Result<void> finish(std::string_view message_name) const {
    if (is_truncated_) {
      return make_error(ErrorCode::kProtocolViolation, "{} message is truncated", message_name);
    }
    if (!remaining_.empty()) {
      return make_error(ErrorCode::kProtocolViolation, "{} message has {} trailing bytes",
                        message_name, remaining_.size());
    }
    return {};
  }

 private:
  std::string_view mark_truncated() {
    is_truncated_ = true;
    remaining_ = {};
    return {};
  }

  std::string_view remaining_;
  bool is_truncated_ = false;
};

}  // namespace quorate::pgwire
