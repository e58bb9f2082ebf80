#include "sql/copy/transcoder.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <utility>

namespace quorate {
namespace {

// PostgreSQL's names in lower case without punctuation, and iconv's.
constexpr auto kEncodings = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"utf8", ""},
    {"unicode", ""},
    {"latin1", "ISO-8859-1"},
    {"iso88591", "ISO-8859-1"},
    {"latin2", "ISO-8859-2"},
    {"iso88592", "ISO-8859-2"},
    {"latin9", "ISO-8859-15"},
    {"iso885915", "ISO-8859-15"},
    {"win1250", "CP1250"},
    {"windows1250", "CP1250"},
    {"win1251", "CP1251"},
    {"windows1251", "CP1251"},
    {"win1252", "CP1252"},
    {"windows1252", "CP1252"},
});

// The most UTF-8 bytes that one byte of a supported encoding becomes.
constexpr std::size_t kMaxExpansionFactor = 3;

}  // namespace

Result<std::string> resolve_encoding_name(std::string_view name) {
  std::string key = absl::AsciiStrToLower(std::string(name));
  std::erase_if(key, [](unsigned char character) { return !absl::ascii_isalnum(character); });
  for (const auto& [postgres_name, iconv_name] : kEncodings) {
    if (postgres_name == key) return std::string(iconv_name);
  }
  Failure failure =
      make_error(ErrorCode::kFeatureNotSupported, "COPY encoding \"{}\" is not supported", name);
  failure.value()->hint = "Use UTF8, LATIN1, LATIN2, LATIN9, WIN1250, WIN1251 or WIN1252.";
  return failure;
}

Result<Transcoder> Transcoder::create(const std::string& encoding, Direction direction) {
  Transcoder transcoder;
  if (encoding.empty()) return transcoder;
  const char* source = direction == Direction::kToUtf8 ? encoding.c_str() : "UTF-8";
  const char* target = direction == Direction::kToUtf8 ? "UTF-8" : encoding.c_str();
  transcoder.description_ = fmt::format("from {} to {}", source, target);
  iconv_t descriptor = iconv_open(target, source);
  if (std::bit_cast<std::intptr_t>(descriptor) == -1) {
    return make_error(ErrorCode::kFeatureNotSupported, "this system cannot convert {}",
                      transcoder.description_);
  }
  transcoder.descriptor_.reset(descriptor);
  return transcoder;
}

Result<std::string_view> Transcoder::convert_with_iconv(std::string_view text) {
  if (text.empty()) return text;
  output_.resize(text.size() * kMaxExpansionFactor);
  // iconv does not modify its input, although its signature allows that.
  char* input = std::bit_cast<char*>(text.data());
  char* output = output_.data();
  std::size_t input_size = text.size();
  std::size_t free_size = output_.size();
  iconv(descriptor_.get(), &input, &input_size, &output, &free_size);
  if (input_size != 0) {
    return make_error(ErrorCode::kUntranslatableCharacter,
                      "the character that starts with byte 0x{:02x} cannot be converted {}",
                      static_cast<std::uint8_t>(*input), description_);
  }
  return std::string_view(output_.data(), output_.size() - free_size);
}

}  // namespace quorate
