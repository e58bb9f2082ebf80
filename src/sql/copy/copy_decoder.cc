#include "sql/copy/copy_decoder.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <utility>

#include "runtime/time_slice.h"
#include "types/utf8.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxExcerptBytes = 100;

// Returns the start of text as valid UTF-8, for an error message.
std::string format_excerpt(std::string_view text) {
  const std::string excerpt = validate_utf8(text)
                                  ? std::string(truncate_to_bytes(text, kMaxExcerptBytes))
                                  : absl::CHexEscape(std::string(text.substr(0, kMaxExcerptBytes)));
  return fmt::format(": \"{}{}\"", excerpt, text.size() > kMaxExcerptBytes ? "..." : "");
}

}  // namespace

Result<CopyDecoder> CopyDecoder::create(ChunkSource& source, const CopyOptions& options,
                                        const CopyLayout& layout,
                                        const EvaluationContext& context) {
  CopyDecoder decoder(options, layout, context);
  const std::size_t column_count = layout.column_names.size();
  decoder.reader_ = options.format == CopyFormat::kBinary
                        ? create_binary_reader(source, column_count)
                        : TRY(create_delimited_reader(source, options, column_count));
  decoder.is_forced_not_null_ = TRY(options.force_not_null.resolve(layout.column_names));
  decoder.is_forced_null_ = TRY(options.force_null.resolve(layout.column_names));
  decoder.is_before_header_ = options.header != HeaderMode::kAbsent;
  return decoder;
}

Result<bool> CopyDecoder::read_row(std::span<Value> row) {
  Result<std::optional<Record>> record = read_data_record();
  if (!record) return locate_error(std::move(record.error()));
  const std::optional<Record> fields = *record;
  if (!fields) return false;
  Result<void> decoded = decode_record(*fields, row);
  if (!decoded) return locate_error(explain_record(std::move(decoded.error()), *fields));
  return true;
}

void CopyDecoder::store_location(CopyLocation& location) const {
  constexpr std::size_t kMaxCharacterBytes = 4;
  location.line_number = reader_->get_line_number();
  if (const std::optional<std::string_view> text = reader_->get_record_text()) {
    // One more character shows format_excerpt that the text continues.
    location.text = truncate_to_bytes(*text, kMaxExcerptBytes + kMaxCharacterBytes);
  } else {
    location.text.reset();
  }
}

Failure CopyDecoder::locate_error(Error error) const {
  return locate_error(std::move(error), {reader_->get_line_number(),
                                         std::optional<std::string>(reader_->get_record_text())});
}

Failure CopyDecoder::locate_error(Error error, const CopyLocation& location) const {
  if (error->context.empty()) {
    error->context = describe_line(location.line_number);
    if (location.text) error->context += format_excerpt(*location.text);
  }
  return Failure(std::move(error));
}

Result<std::optional<CopyDecoder::Record>> CopyDecoder::read_data_record() {
  if (std::exchange(is_before_header_, false)) {
    const std::optional<Record> header = TRY(reader_->read_record());
    if (options_->header == HeaderMode::kMatch) TRY(match_header(header.value_or(Record())));
    if (!header) return std::nullopt;
  }
  return reader_->read_record();
}

Result<void> CopyDecoder::match_header(Record header) const {
  const std::vector<std::string>& names = layout_->column_names;
  if (header.size() != names.size()) {
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "wrong number of fields in header line: expected {}", names.size());
  }
  const auto [field, name] = std::ranges::mismatch(
      header, names,
      [](CopyField actual, std::string_view expected) { return actual == expected; });
  if (field == header.end()) return {};
  return make_error(ErrorCode::kBadCopyFileFormat,
                    "column name mismatch in header line field {}: expected \"{}\", got{}",
                    field - header.begin() + 1, *name,
                    format_excerpt(field->value_or(options_->null_string)));
}

Result<void> CopyDecoder::decode_record(Record record, std::span<Value> row) const {
  if (record.size() > row.size()) {
    return make_error(ErrorCode::kBadCopyFileFormat, "extra data after last expected column");
  }
  for (std::size_t index = 0; index < record.size(); ++index) {
    Result<Value> value = decode_field(record[index], index);
    if (!value) {
      std::string& context = value.error()->context;
      context = fmt::format("{}, column {}", describe_line(reader_->get_line_number()),
                            layout_->column_names[index]);
      if (reader_->get_record_text()) context += format_excerpt(record[index].value_or(""));
      return Failure(std::move(value.error()));
    }
    row[index] = std::move(*value);
  }
  if (record.size() < row.size()) {
    return make_error(ErrorCode::kBadCopyFileFormat, "missing data for column \"{}\"",
                      layout_->column_names[record.size()]);
  }
  return {};
}

Result<Value> CopyDecoder::decode_field(CopyField field, std::size_t column_index) const {
  if (!field) {
    if (!is_forced_not_null_[column_index]) return Value();
    field = options_->null_string;
  } else if (is_forced_null_[column_index] && *field == options_->null_string) {
    return Value();
  }
  yield_in_large_value(field->size());
  const Type type = layout_->column_types[column_index];
  return options_->format == CopyFormat::kBinary ? parse_binary(type, *field, *context_)
                                                 : parse_text(type, *field, *context_);
}

Error CopyDecoder::explain_record(Error error, Record record) const {
  const std::optional<std::string_view> line = reader_->get_record_text();
  if (!line || !error->hint.empty()) return error;
  const std::size_t column_count = layout_->column_names.size();
  if (line->empty()) {
    error->hint = "The line is empty. Remove empty lines from the data.";
  } else if (record.size() < column_count) {
    error->hint = fmt::format(
        "The delimiter \"{}\" splits the line into {} of {} expected fields. Check the FORMAT and "
        "DELIMITER options and the column list.",
        absl::CEscape({&options_->delimiter, 1}), record.size(), column_count);
  } else if (error->code == ErrorCode::kCharacterNotInRepertoire) {
    error->hint = "Save the file as UTF-8, or name its encoding with the ENCODING option.";
  } else if (reader_->get_line_number() == 1) {
    error->hint = "If the first line holds column names, add the HEADER option.";
  }
  return error;
}

std::string CopyDecoder::describe_line(std::uint64_t line_number) const {
  return fmt::format("COPY {}, line {}", layout_->table_name, line_number);
}

}  // namespace quorate
