#include "pgwire/request_decoder.h"

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>

#include "types/utf8.h"

namespace quorate::pgwire {
namespace {

constexpr std::size_t kTypicalRequestCount = 18;

// Describe and Close have the same layout.
template <typename TargetedRequest>
Result<Request> decode_targeted_request(FieldReader& fields, std::string_view message_name) {
  const char target = fields.read_integer<char>();
  const std::string_view name = fields.read_string();
  TRY(fields.finish(message_name));
  if (target != 'S' && target != 'P') {
    return make_error(ErrorCode::kProtocolViolation, "invalid {} message subtype {}", message_name,
                      static_cast<std::uint8_t>(target));
  }
  return TargetedRequest{
      .target = target == 'S' ? RequestTarget::kStatement : RequestTarget::kPortal, .name = name};
}

Result<Request> decode_execute(FieldReader& fields) {
  const std::string_view portal_name = fields.read_string();
  const std::int32_t row_limit = std::max(fields.read_integer<std::int32_t>(), 0);
  TRY(fields.finish("Execute"));
  return ExecuteRequest{.portal_name = portal_name,
                        .row_limit = static_cast<std::uint64_t>(row_limit)};
}

}  // namespace

bool is_request(FrontendType type) {
  return type == FrontendType::kBind || type == FrontendType::kExecute ||
         type == FrontendType::kDescribe || type == FrontendType::kParse ||
         type == FrontendType::kClose;
}

Result<std::string_view> decode_query(std::string_view body) {
  FieldReader fields(body);
  const std::string_view sql = fields.read_string();
  TRY(fields.finish("Query"));
  TRY(validate_utf8(sql));
  return sql;
}

// NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): the arena initializes what it hands out.
RequestDecoder::RequestDecoder()
    : arena_(inline_memory_.data(), inline_memory_.size()), requests_(&arena_) {
  requests_.reserve(kTypicalRequestCount);
}

Result<void> RequestDecoder::decode(std::string_view messages) {
  while (!messages.empty()) {
    const Message message = take_message(messages);
    if (is_request(message.type)) requests_.push_back(TRY(decode_request(message)));
  }
  return {};
}

Result<Request> RequestDecoder::decode_request(Message message) {
  FieldReader fields(message.body);
  switch (message.type) {
    case FrontendType::kParse:
      return decode_parse(fields);
    case FrontendType::kBind:
      return decode_bind(fields);
    case FrontendType::kDescribe:
      return decode_targeted_request<DescribeRequest>(fields, "Describe");
    case FrontendType::kClose:
      return decode_targeted_request<CloseRequest>(fields, "Close");
    default:
      return decode_execute(fields);
  }
}

template <typename Element>
std::span<Element> RequestDecoder::allocate_list(FieldReader& fields) {
  const std::size_t count = fields.read_integer<std::uint16_t>();
  if (count == 0) return {};
  auto* elements = std::pmr::polymorphic_allocator<Element>(&arena_).allocate(count);
  std::uninitialized_value_construct_n(elements, count);
  return {elements, count};
}

Result<Request> RequestDecoder::decode_parse(FieldReader& fields) {
  ParseRequest request;
  request.statement_name = fields.read_string();
  request.sql = fields.read_string();
  const std::span oids = allocate_list<std::uint32_t>(fields);
  for (std::uint32_t& oid : oids) {
    oid = fields.read_integer<std::uint32_t>();
  }
  request.parameter_type_oids = oids;
  TRY(fields.finish("Parse"));
  TRY(validate_utf8(request.sql));
  return request;
}

Result<Request> RequestDecoder::decode_bind(FieldReader& fields) {
  BindRequest request;
  request.portal_name = fields.read_string();
  request.statement_name = fields.read_string();
  request.parameter_formats = TRY(read_formats(fields));
  const std::span parameters = allocate_list<std::optional<std::string_view>>(fields);
  for (std::optional<std::string_view>& parameter : parameters) {
    const auto length = fields.read_integer<std::int32_t>();
    if (length != kNullLength) parameter = fields.read_bytes(static_cast<std::uint32_t>(length));
  }
  request.parameters = parameters;
  request.result_formats = TRY(read_formats(fields));
  TRY(fields.finish("Bind"));
  const std::size_t format_count = request.parameter_formats.size();
  if (format_count > 1 && format_count != parameters.size()) {
    return make_error(ErrorCode::kProtocolViolation,
                      "bind message has {} parameter formats but {} parameters", format_count,
                      parameters.size());
  }
  return request;
}

Result<FormatList> RequestDecoder::read_formats(FieldReader& fields) {
  const std::span formats = allocate_list<ValueFormat>(fields);
  for (ValueFormat& format : formats) {
    const auto code = fields.read_integer<std::int16_t>();
    if (code != 0 && code != 1) {
      return make_error(ErrorCode::kInvalidParameterValue, "unsupported format code: {}", code);
    }
    format = static_cast<ValueFormat>(code);
  }
  return formats;
}

}  // namespace quorate::pgwire
