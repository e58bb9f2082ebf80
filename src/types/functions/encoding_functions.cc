#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include <array>
#include <bit>

#include "types/bytes.h"
#include "types/formats/bytes_format.h"
#include "types/functions/digest.h"
#include "types/functions/registry.h"
#include "types/numeric/numeric.h"
#include "types/numeric/numeric_format.h"
#include "types/text.h"
#include "types/utf8.h"

// Hashes, and conversions between bytes and text.

namespace quorate {
namespace {

using enum TypeId;
using std::string_view;

template <const EVP_MD* (*kAlgorithm)()>
Result<std::string> compute_digest(string_view bytes) {
  return compute_digest_with(kAlgorithm(), bytes);
}

Result<std::string> compute_md5(string_view bytes) {
  std::string text;
  append_hex(TRY(compute_digest<EVP_md5>(bytes)), text);
  return text;
}

Failure make_unknown_format_error(string_view format) {
  return make_error(ErrorCode::kInvalidParameterValue, "unrecognized encoding: \"{}\"", format);
}

// Ends each full line of 76 characters with a newline.
void append_base64(string_view bytes, std::string& output) {
  constexpr std::size_t kBytesPerLine = 57;
  for (TextScanner scanner(bytes); !scanner.is_at_end();) {
    const string_view line = scanner.take_bytes(kBytesPerLine);
    output += absl::Base64Escape({line.data(), line.size()});
    if (line.size() == kBytesPerLine) output += '\n';
  }
}

Result<std::string> decode_base64(string_view text) {
  std::string symbols(text);
  std::erase_if(symbols, is_whitespace);
  std::string bytes;
  // The library also accepts missing padding, and periods as padding.
  if (symbols.size() % 4 != 0 || symbols.ends_with('.') || !absl::Base64Unescape(symbols, &bytes)) {
    return make_error(ErrorCode::kInvalidParameterValue, "invalid base64 data");
  }
  return bytes;
}

Result<std::string> encode_bytes(string_view bytes, string_view format) {
  const std::string name = convert_to_lower(format);
  std::string text;
  if (name == "hex") {
    append_hex(bytes, text);
  } else if (name == "base64") {
    append_base64(bytes, text);
  } else if (name == "escape") {
    append_escaped_bytes(bytes, text);
  } else {
    return make_unknown_format_error(format);
  }
  return text;
}

Result<std::string> decode_bytes(string_view text, string_view format) {
  const std::string name = convert_to_lower(format);
  if (name == "hex") return decode_hex(text);
  if (name == "base64") return decode_base64(text);
  if (name == "escape") return decode_escaped_bytes(text);
  return make_unknown_format_error(format);
}

Result<string_view> convert_utf8(string_view bytes, string_view encoding) {
  const std::string name = convert_to_lower(encoding);
  if (name != "utf8" && name != "utf-8") {
    return make_error(ErrorCode::kFeatureNotSupported, "encoding \"{}\" is not supported",
                      encoding);
  }
  TRY(validate_utf8(bytes));
  return bytes;
}

Result<std::uint8_t> get_byte(string_view bytes, std::int64_t index) {
  if (index < 0 || index >= std::ssize(bytes)) {
    return make_error(ErrorCode::kArraySubscriptError, "index {} out of valid range, 0..{}", index,
                      std::ssize(bytes) - 1);
  }
  return static_cast<std::uint8_t>(bytes[static_cast<std::size_t>(index)]);
}

template <typename Unsigned>
std::string format_hexadecimal(std::int64_t number) {
  return fmt::format("{:x}", static_cast<Unsigned>(number));
}

// Uses the largest unit in which the size is at least 10.
Result<std::string> format_size(const Value& bytes) {
  static constexpr std::array kUnits = {"bytes", "kB", "MB", "GB", "TB", "PB"};
  const auto is_below = [](const Value& size, int limit) {
    return std::is_lt(compare_numerics(size, make_numeric(limit))) &&
           std::is_gt(compare_numerics(size, make_numeric(-limit)));
  };
  Value size = bytes;
  std::size_t unit_index = 0;
  if (!is_below(size, 10240)) {
    // Counts half units until the result is rounded.
    size = TRY(divide_numerics_truncated(size, make_numeric(512)));
    for (unit_index = 1; !is_below(size, 20479) && unit_index + 1 < kUnits.size(); ++unit_index) {
      size = TRY(divide_numerics_truncated(size, make_numeric(1024)));
    }
    size = TRY(add_numerics(size, make_numeric(get_numeric_sign(size))));
    size = TRY(divide_numerics_truncated(size, make_numeric(2)));
  }
  std::string text;
  append_numeric(size, text);
  return fmt::format("{} {}", text, kUnits.at(unit_index));
}

Result<std::string> format_integer_size(std::int64_t bytes) {
  return format_size(make_numeric(bytes));
}

}  // namespace

void register_encoding_functions(Registry& registry) {
  registry.add_function("md5", {kText}, kText, adapt<compute_md5>());
  registry.add_function("md5", {kBytea}, kText, adapt<compute_md5>());
  registry.add_function("sha224", {kBytea}, kBytea, adapt<compute_digest<EVP_sha224>>());
  registry.add_function("sha256", {kBytea}, kBytea, adapt<compute_digest<EVP_sha256>>());
  registry.add_function("sha384", {kBytea}, kBytea, adapt<compute_digest<EVP_sha384>>());
  registry.add_function("sha512", {kBytea}, kBytea, adapt<compute_digest<EVP_sha512>>());
  registry.add_function("encode", {kBytea, kText}, kText, adapt<encode_bytes>());
  registry.add_function("decode", {kText, kText}, kBytea, adapt<decode_bytes>());
  registry.add_function("convert_from", {kBytea, kName}, kText, adapt<convert_utf8>());
  registry.add_function("convert_to", {kText, kName}, kBytea, adapt<convert_utf8>());
  registry.add_function("get_byte", {kBytea, kInt4}, kInt4, adapt<get_byte>());
  registry.add_function("to_hex", {kInt4}, kText, adapt<format_hexadecimal<std::uint32_t>>());
  registry.add_function("to_hex", {kInt8}, kText, adapt<format_hexadecimal<std::uint64_t>>());
  registry.add_function("pg_size_pretty", {kInt8}, kText, adapt<format_integer_size>());
  registry.add_function("pg_size_pretty", {kNumeric}, kText, adapt<format_size>());
}

}  // namespace quorate
