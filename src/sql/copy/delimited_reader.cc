#include <algorithm>
#include <charconv>
#include <string>
#include <utility>
#include <vector>

#include "runtime/time_slice.h"
#include "sql/copy/format_constants.h"
#include "sql/copy/line_reader.h"
#include "sql/copy/record_reader.h"
#include "sql/copy/transcoder.h"

namespace quorate {
namespace {

// Removes up to max_digit_count digits from input and returns their value as a byte.
std::optional<char> take_byte_code(std::string_view& input, std::size_t max_digit_count, int base) {
  const std::string_view digits = input.substr(0, max_digit_count);
  unsigned code = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), code, base);
  if (error != std::errc()) return std::nullopt;
  input.remove_prefix(static_cast<std::size_t>(end - digits.begin()));
  return static_cast<char>(code);
}

// Removes what follows a backslash from input, which is not empty, and returns its meaning.
char take_escape_sequence(std::string_view& input) {
  if (const std::optional<char> byte = take_byte_code(input, 3, 8)) return *byte;
  const char letter = input.front();
  input.remove_prefix(1);
  if (letter == 'x') return take_byte_code(input, 2, 16).value_or(letter);
  const std::size_t index = kEscapeLetters.find(letter);
  return index == std::string_view::npos ? letter : kEscapedControlCharacters[index];
}

// Reads the text and CSV formats.
class DelimitedReader final : public RecordReader {
 public:
  DelimitedReader(ChunkSource& source, const CopyOptions& options, Transcoder transcoder,
                  std::size_t column_count)
      : options_(options),
        lines_(source, options),
        transcoder_(std::move(transcoder)),
        column_count_(column_count) {}

  Result<std::optional<std::span<const CopyField>>> read_record() override {
    line_.reset();
    const std::optional<std::string_view> encoded_line = TRY(lines_.read_line());
    if (!encoded_line) return std::nullopt;
    line_ = TRY(transcoder_.convert(*encoded_line));
    split_line(*line_);
    return fields_;
  }

  [[nodiscard]] std::uint64_t get_line_number() const override { return lines_.get_line_number(); }
  [[nodiscard]] std::optional<std::string_view> get_record_text() const override { return line_; }

 private:
  void split_line(std::string_view input) {
    fields_.clear();
    // Otherwise an empty line is one empty field.
    if (column_count_ == 0 && input.empty()) return;
    decoded_.clear();
    // Decoding never lengthens a field, so views into decoded_ stay valid.
    decoded_.reserve(input.size());
    const bool is_csv = options_.format == CopyFormat::kCsv;
    std::size_t plain_size = 0;
    while (true) {
      // Fields before the next quote or backslash need no decoding, and are not copied.
      if (plain_size == 0) plain_size = input.find(is_csv ? options_.quote : '\\');
      const std::size_t size = std::min(input.find(options_.delimiter), input.size());
      if (size <= plain_size) {
        fields_.push_back(take_plain_field(input, size));
        plain_size -= std::min(plain_size, size + 1);
      } else {
        fields_.push_back(is_csv ? take_quoted_field(input) : take_escaped_field(input));
        plain_size = 0;
      }
      if (input.empty() || fields_.size() > column_count_) return;
      input.remove_prefix(1);
    }
  }

  // These three remove one field from input, and leave the delimiter that follows it.

  CopyField take_plain_field(std::string_view& input, std::size_t size) const {
    const std::string_view field = input.substr(0, size);
    input.remove_prefix(size);
    return field == options_.null_string ? CopyField() : field;
  }

  CopyField take_escaped_field(std::string_view& input) {
    const std::string_view original_input = input;
    const std::size_t start = decoded_.size();
    // A backslash at the end of the data is not part of the field.
    std::size_t ignored_size = 0;
    while (!input.empty() && input.front() != options_.delimiter) {
      yield_in_large_value(input.size());
      const char byte = input.front();
      input.remove_prefix(1);
      if (byte != '\\') {
        decoded_.push_back(byte);
      } else if (input.empty()) {
        ignored_size = 1;
      } else {
        decoded_.push_back(take_escape_sequence(input));
      }
    }
    // The null string is compared before decoding, so that "\\N" is not NULL.
    const std::string_view field =
        original_input.substr(0, original_input.size() - input.size() - ignored_size);
    return field == options_.null_string ? CopyField() : std::string_view(decoded_).substr(start);
  }

  // A field with a quote is never NULL. LineReader has checked that each quote is closed.
  CopyField take_quoted_field(std::string_view& input) {
    const std::size_t start = decoded_.size();
    bool is_quoted = false;
    std::size_t offset = 0;
    for (; offset < input.size() && (is_quoted || input[offset] != options_.delimiter); ++offset) {
      yield_in_large_value(input.size());
      if (is_quoted && input[offset] == options_.escape && offset + 1 < input.size() &&
          (input[offset + 1] == options_.quote || input[offset + 1] == options_.escape)) {
        decoded_.push_back(input[++offset]);
      } else if (input[offset] == options_.quote) {
        is_quoted = !is_quoted;
      } else {
        decoded_.push_back(input[offset]);
      }
    }
    input.remove_prefix(offset);
    return std::string_view(decoded_).substr(start);
  }

  const CopyOptions& options_;
  LineReader lines_;
  Transcoder transcoder_;
  std::size_t column_count_;
  std::optional<std::string_view> line_;
  // The fields of the current line that differ from their written form.
  std::string decoded_;
  std::vector<CopyField> fields_;
};

}  // namespace

Result<std::unique_ptr<RecordReader>> create_delimited_reader(ChunkSource& source,
                                                              const CopyOptions& options,
                                                              std::size_t column_count) {
  Transcoder transcoder = TRY(Transcoder::create(options.encoding, Transcoder::Direction::kToUtf8));
  return std::make_unique<DelimitedReader>(source, options, std::move(transcoder), column_count);
}

}  // namespace quorate
