#include "sql/copy/line_reader.h"

#include <algorithm>
#include <utility>

#include "sql/copy/format_constants.h"

namespace quorate {
namespace {

std::string_view get_line_ending_name(std::string_view line_ending) {
  if (line_ending == "\n") return "LF";
  return line_ending == "\r" ? "CR" : "CRLF";
}

Failure make_format_error(std::string_view message, std::string hint) {
  Failure failure = make_error(ErrorCode::kBadCopyFileFormat, "{}", message);
  failure.value()->hint = std::move(hint);
  return failure;
}

}  // namespace

LineReader::LineReader(ChunkSource& source, const CopyOptions& options)
    : window_(source),
      is_csv_(options.format == CopyFormat::kCsv),
      quote_(options.quote),
      escape_(options.escape) {
  for (const char byte : {'\n', '\r', is_csv_ ? quote_ : '\\'}) {
    is_special_.at(static_cast<std::uint8_t>(byte)) = true;
  }
}

Result<std::optional<std::string_view>> LineReader::read_line() {
  line_number_ += 1 + std::exchange(embedded_newline_count_, 0);
  if (line_number_ == 1) TRY(skip_byte_order_mark());
  if (!TRY(window_.extend_to(1))) return std::nullopt;
  const std::size_t size = TRY(find_line_end());
  const std::size_t ending_size = TRY(read_line_ending(size));
  const std::string_view line = window_.get_bytes().substr(0, size);
  window_.consume(size + ending_size);
  // As in PostgreSQL, the marker of CSV needs a line ending, because it is a valid value too.
  if (line != kEndMarker || (is_csv_ && ending_size == 0)) return line;
  TRY(skip_input_after_end_marker());
  return std::nullopt;
}

Result<void> LineReader::skip_byte_order_mark() {
  TRY(window_.extend_to(kByteOrderMark.size()));
  const std::string_view bytes = window_.get_bytes();
  if (bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF")) {
    return make_format_error("COPY data starts with a UTF-16 or UTF-32 byte order mark",
                             "Save the file as UTF-8.");
  }
  if (bytes.starts_with(kByteOrderMark)) window_.consume(kByteOrderMark.size());
  return {};
}

Result<std::size_t> LineReader::find_line_end() {
  std::size_t offset = 0;
  while (TRY(window_.extend_to(offset + 1))) {
    const std::string_view bytes = window_.get_bytes();
    const auto* special = std::find_if(bytes.begin() + offset, bytes.end(), [this](char byte) {
      return is_special_.at(static_cast<std::uint8_t>(byte));
    });
    offset = static_cast<std::size_t>(special - bytes.begin());
    if (special == bytes.end()) continue;
    if (*special == '\n' || *special == '\r') break;
    offset = TRY(is_csv_ ? skip_quoted_text(offset) : skip_escape_sequence(offset));
  }
  return offset;
}

Result<std::size_t> LineReader::skip_escape_sequence(std::size_t offset) {
  const std::optional<char> escaped = TRY(peek_byte(offset + 1));
  if (!escaped) return offset + 1;
  if (escaped == '\n') ++embedded_newline_count_;
  if (escaped == '.') {
    const char next = TRY(peek_byte(offset + 2)).value_or('\n');
    if (offset != 0 || (next != '\n' && next != '\r')) {
      return make_format_error(R"(end-of-copy marker "\." is not alone on its line)",
                               R"(Write a backslash in the data as "\\".)");
    }
  }
  return offset + 2;
}

Result<std::size_t> LineReader::skip_quoted_text(std::size_t offset) {
  // If the escape is the quote itself, a doubled quote scans as two adjacent quoted texts.
  bool is_escaped = false;
  ++offset;
  while (TRY(window_.extend_to(offset + 1))) {
    for (const char byte : window_.get_bytes().substr(offset)) {
      ++offset;
      if (byte == quote_ && !is_escaped) return offset;
      is_escaped = byte == escape_ && !is_escaped;
      if (byte == '\n') ++embedded_newline_count_;
    }
  }
  return make_format_error(
      "unterminated CSV quoted field",
      fmt::format("Write a quote in the data as {}{} inside a quoted field.", escape_, quote_));
}

Result<std::size_t> LineReader::read_line_ending(std::size_t offset) {
  const std::optional<char> first = TRY(peek_byte(offset));
  if (!first) return 0;
  std::string_view ending = "\n";
  if (first == '\r') ending = TRY(peek_byte(offset + 1)) == '\n' ? "\r\n" : "\r";
  if (line_ending_.empty()) line_ending_ = ending;
  if (ending == line_ending_) return ending.size();
  return make_format_error(
      fmt::format("line ending {} differs from the first line's {}", get_line_ending_name(ending),
                  get_line_ending_name(line_ending_)),
      is_csv_ ? "Quote a field that contains a newline or carriage return."
              : R"(Write a newline in the data as "\n" and a carriage return as "\r".)");
}

// PostgreSQL discards whatever follows the marker. That would lose rows silently.
Result<void> LineReader::skip_input_after_end_marker() {
  while (TRY(window_.extend_to(1))) {
    if (window_.get_bytes().find_first_not_of(" \t\r\n") != std::string_view::npos) {
      return make_format_error(R"(data follows the end-of-copy marker "\.")",
                               "Quote or escape a value that equals the marker.");
    }
    window_.consume(window_.get_bytes().size());
  }
  return {};
}

Result<std::optional<char>> LineReader::peek_byte(std::size_t offset) {
  if (!TRY(window_.extend_to(offset + 1))) return std::nullopt;
  return window_.get_bytes()[offset];
}

}  // namespace quorate
