#include "pgwire/result_encoder.h"

#include <fmt/format.h>

#include "pgwire/error_response.h"
#include "types/size_limits.h"
#include "types/wire_format.h"

namespace quorate::pgwire {
namespace {

BackendType get_message_type(Acknowledgement acknowledgement) {
  switch (acknowledgement) {
    case Acknowledgement::kParseComplete:
      return BackendType::kParseComplete;
    case Acknowledgement::kBindComplete:
      return BackendType::kBindComplete;
    case Acknowledgement::kCloseComplete:
      return BackendType::kCloseComplete;
    case Acknowledgement::kNoData:
      return BackendType::kNoData;
    case Acknowledgement::kEmptyQuery:
      return BackendType::kEmptyQueryResponse;
    case Acknowledgement::kPortalSuspended:
      return BackendType::kPortalSuspended;
  }
}

void append_column(const ResultColumn& column, ValueFormat format, std::string& output) {
  append_string(column.name, output);
  append_big_endian<std::uint32_t>(0, output);  // The source table is not reported.
  append_big_endian<std::int16_t>(0, output);   // Nor is the source column.
  append_big_endian(get_oid(column.type.id), output);
  append_big_endian(get_type_info(column.type.id).length, output);
  append_big_endian(column.type.typmod, output);
  append_big_endian(static_cast<std::int16_t>(format), output);
}

}  // namespace

void ResultEncoder::add_acknowledgement(Acknowledgement acknowledgement) {
  writer_.add_message(get_message_type(acknowledgement));
}

void ResultEncoder::add_parameter_description(std::span<const Type> types) {
  writer_.add_message(BackendType::kParameterDescription, [&](std::string& output) {
    append_big_endian(static_cast<std::uint16_t>(types.size()), output);
    for (const Type type : types) {
      append_big_endian(get_oid(type.id), output);
    }
  });
}

void ResultEncoder::add_row_description(std::span<const ResultColumn> columns, FormatList formats) {
  writer_.add_message(BackendType::kRowDescription, [&](std::string& output) {
    append_big_endian(static_cast<std::uint16_t>(columns.size()), output);
    for (std::size_t index = 0; index < columns.size(); ++index) {
      append_column(columns[index], get_format(formats, index), output);
    }
  });
}

Result<void> ResultEncoder::add_row(std::span<const Value> row,
                                    std::span<const ResultColumn> columns, FormatList formats) {
  TRY(writer_.try_add_message(BackendType::kDataRow, [&](std::string& output) -> Result<void> {
    const std::size_t initial_size = output.size();
    append_big_endian(static_cast<std::uint16_t>(columns.size()), output);
    for (std::size_t index = 0; index < columns.size(); ++index) {
      TRY(append_value(row[index], columns[index].type.id, get_format(formats, index), output));
      TRY(check_encoded_row_size(output.size() - initial_size));
    }
    return {};
  }));
  return writer_.flush_if_full();
}

void ResultEncoder::add_command_complete(std::string_view tag,
                                         std::optional<std::uint64_t> row_count) {
  writer_.add_message(BackendType::kCommandComplete, [&](std::string& output) {
    output.append(tag);
    if (row_count) {
      const fmt::format_int digits(*row_count);
      output.push_back(' ');
      output.append(digits.data(), digits.size());
    }
    output.push_back('\0');
  });
}

void ResultEncoder::add_notice(NoticeSeverity severity, const ErrorFields& notice) {
  static_assert(static_cast<Severity>(NoticeSeverity::kWarning) == Severity::kWarning);
  add_report(writer_, static_cast<Severity>(severity), notice);
}

Result<void> ResultEncoder::append_value(const Value& value, TypeId type, ValueFormat format,
                                         std::string& output) const {
  Result<void> result;
  if (value.is_null()) {
    append_big_endian(kNullLength, output);
  } else if (format == ValueFormat::kText) {
    append_with_length(output, [&] { result = append_text(type, value, *context_, output); });
  } else {
    append_with_length(output, [&] { append_binary(type, value, output, context_->object_names); });
  }
  return result;
}

}  // namespace quorate::pgwire
