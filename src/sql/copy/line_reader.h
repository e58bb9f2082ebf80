#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "sql/copy/copy_options.h"
#include "sql/copy/input_window.h"

namespace quorate {

// Splits text or CSV input at the line endings that are neither escaped nor quoted. The first
// line ending determines whether lines end with LF, CRLF or CR.
class LineReader {
 public:
  LineReader(ChunkSource& source, const CopyOptions& options);

  // Returns the next line without its ending, or nullopt at the end of the input. The line is
  // valid until the next call.
  Result<std::optional<std::string_view>> read_line();

  // Counts escaped and quoted line endings too, as an editor does.
  [[nodiscard]] std::uint64_t get_line_number() const { return line_number_; }

 private:
  Result<void> skip_byte_order_mark();
  // Returns the size of the line at the start of the window.
  Result<std::size_t> find_line_end();
  // Both take the offset of a backslash or opening quote, and return the offset after the escape
  // sequence or closing quote.
  Result<std::size_t> skip_escape_sequence(std::size_t offset);
  Result<std::size_t> skip_quoted_text(std::size_t offset);
  // Returns the size of the line ending at offset.
  Result<std::size_t> read_line_ending(std::size_t offset);
  Result<void> skip_input_after_end_marker();

  // Returns nullopt if the input ends before offset.
  Result<std::optional<char>> peek_byte(std::size_t offset);

  InputWindow window_;
  bool is_csv_;
  char quote_;
  char escape_;
  // Whether each byte value can end a line, or start an escape sequence or quoted text.
  std::array<bool, 256> is_special_{};
  // Empty until the first line has ended.
  std::string_view line_ending_;
  std::uint64_t line_number_ = 0;
  std::uint64_t embedded_newline_count_ = 0;
};

}  // namespace quorate
