#pragma once

#include <iconv.h>

#include <memory>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/result.h"

namespace quorate {

// Returns the iconv name of a PostgreSQL encoding, or an empty string for UTF-8. Only encodings
// with one byte for each character and ASCII as their lower half are supported besides, so that
// delimiters can be found without decoding.
Result<std::string> resolve_encoding_name(std::string_view name);

// Converts text between UTF-8 and an encoding from resolve_encoding_name.
class Transcoder {
 public:
  enum class Direction : bool { kToUtf8, kFromUtf8 };

  static Result<Transcoder> create(const std::string& encoding, Direction direction);

  // The result is valid until the next call. For UTF-8 it is text itself, without validation.
  Result<std::string_view> convert(std::string_view text) {
    if (!descriptor_) return text;
    return convert_with_iconv(text);
  }

 private:
  Transcoder() = default;

  Result<std::string_view> convert_with_iconv(std::string_view text);

  std::unique_ptr<std::remove_pointer_t<iconv_t>, decltype(&iconv_close)> descriptor_{nullptr,
                                                                                      &iconv_close};
  // For error messages, such as "from CP1252 to UTF-8".
  std::string description_;
  std::string output_;
};

}  // namespace quorate
