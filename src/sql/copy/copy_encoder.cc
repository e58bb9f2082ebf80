#include "sql/copy/copy_encoder.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "runtime/time_slice.h"
#include "sql/copy/big_endian.h"
#include "sql/copy/format_constants.h"
#include "types/size_limits.h"
#include "types/wire_format.h"

namespace quorate {

Result<CopyEncoder> CopyEncoder::begin_output(CopyChannel& channel, const CopyOptions& options,
                                              const CopyLayout& layout,
                                              const EvaluationContext& context) {
  CopyEncoder encoder(channel, options, layout, context,
                      TRY(Transcoder::create(options.encoding, Transcoder::Direction::kFromUtf8)));
  encoder.is_forced_quote_ = TRY(options.force_quote.resolve(layout.column_names));
  channel.begin_copy_out(options.get_value_format(), layout.column_names.size());
  TRY(encoder.write_header());
  return encoder;
}

CopyEncoder::CopyEncoder(CopyChannel& channel, const CopyOptions& options, const CopyLayout& layout,
                         const EvaluationContext& context, Transcoder transcoder)
    : channel_(&channel),
      options_(&options),
      layout_(&layout),
      context_(&context),
      transcoder_(std::move(transcoder)) {}

Result<void> CopyEncoder::write_row(std::span<const Value> row) {
  if (options_->format == CopyFormat::kBinary) {
    append_binary_row(row);
    return write_pending_output();
  }
  TRY(append_delimited_row(row));
  return write_line();
}

Result<void> CopyEncoder::end_output() {
  if (options_->format == CopyFormat::kBinary) {
    append_big_endian(kBinaryTrailer, pending_output_);
    TRY(write_pending_output());
  }
  channel_->end_copy_out();
  return {};
}

Result<void> CopyEncoder::write_header() {
  if (options_->format == CopyFormat::kBinary) {
    // Clients expect the header in the same chunk as the first row.
    pending_output_ = kBinarySignature;
    append_big_endian<std::uint32_t>(0, pending_output_);  // Flags.
    append_big_endian<std::uint32_t>(0, pending_output_);  // Size of the header extension.
  }
  if (options_->header == HeaderMode::kAbsent) return {};
  for (std::size_t index = 0; index < layout_->column_names.size(); ++index) {
    if (index != 0) pending_output_.push_back(options_->delimiter);
    append_field(layout_->column_names[index], false);
  }
  return write_line();
}

void CopyEncoder::append_binary_row(std::span<const Value> row) {
  const std::vector<Type>& types = layout_->column_types;
  append_big_endian(static_cast<std::int16_t>(types.size()), pending_output_);
  for (std::size_t index = 0; index < types.size(); ++index) {
    if (row[index].is_null()) {
      append_big_endian(kNullLength, pending_output_);
    } else {
      append_with_length(pending_output_, [&] {
        append_binary(types[index].id, row[index], pending_output_, context_->object_names);
      });
    }
  }
}

Result<void> CopyEncoder::append_delimited_row(std::span<const Value> row) {
  const std::vector<Type>& types = layout_->column_types;
  for (std::size_t index = 0; index < types.size(); ++index) {
    if (index != 0) pending_output_.push_back(options_->delimiter);
    if (row[index].is_null()) {
      pending_output_.append(options_->null_string);
    } else {
      value_text_.clear();
      TRY(append_text(types[index].id, row[index], *context_, value_text_));
      append_field(value_text_, is_forced_quote_[index]);
      TRY(check_encoded_row_size(pending_output_.size()));
    }
  }
  return {};
}

void CopyEncoder::append_field(std::string_view text, bool is_forced_quote) {
  if (options_->format == CopyFormat::kText) {
    append_escaped_field(text);
  } else if (is_forced_quote || needs_quotes(text)) {
    append_quoted_field(text);
  } else {
    pending_output_.append(text);
  }
}

void CopyEncoder::append_escaped_field(std::string_view text) {
  if (would_start_with_byte_order_mark(text)) pending_output_.push_back('\\');
  const auto is_special = [delimiter = options_->delimiter](char byte) {
    return (byte >= '\b' && byte <= '\r') || byte == '\\' || byte == delimiter;
  };
  while (true) {
    yield_in_large_value(text.size());
    const auto* special = std::ranges::find_if(text, is_special);
    pending_output_.append(std::string_view(text.begin(), special));
    if (special == text.end()) return;
    const std::size_t index = kEscapedControlCharacters.find(*special);
    pending_output_.push_back('\\');
    pending_output_.push_back(index == std::string_view::npos ? *special : kEscapeLetters[index]);
    text = {special + 1, text.end()};
  }
}

bool CopyEncoder::needs_quotes(std::string_view text) const {
  const auto is_special = [delimiter = options_->delimiter, quote = options_->quote](char byte) {
    return byte == delimiter || byte == quote || byte == '\n' || byte == '\r';
  };
  return std::ranges::any_of(text, is_special) || text == options_->null_string ||
         (text == kEndMarker && layout_->column_names.size() == 1) ||
         would_start_with_byte_order_mark(text);
}

void CopyEncoder::append_quoted_field(std::string_view text) {
  pending_output_.push_back(options_->quote);
  for (const char byte : text) {
    yield_in_large_value(text.size());
    if (byte == options_->quote || byte == options_->escape) {
      pending_output_.push_back(options_->escape);
    }
    pending_output_.push_back(byte);
  }
  pending_output_.push_back(options_->quote);
}

bool CopyEncoder::would_start_with_byte_order_mark(std::string_view text) const {
  return is_first_line_ && pending_output_.empty() && text.starts_with(kByteOrderMark);
}

Result<void> CopyEncoder::write_line() {
  is_first_line_ = false;
  pending_output_.push_back('\n');
  TRY(channel_->write_chunk(TRY(transcoder_.convert(pending_output_))));
  pending_output_.clear();
  return {};
}

Result<void> CopyEncoder::write_pending_output() {
  TRY(channel_->write_chunk(pending_output_));
  pending_output_.clear();
  return {};
}

}  // namespace quorate
