#include "tests/pgwire/wire_messages.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "base/check.h"

namespace quorate::pgwire {
namespace {

std::string encode_list(const std::vector<int>& values, std::string (*encode)(std::int64_t)) {
  std::string bytes = encode_int16(std::ssize(values));
  for (const int value : values) {
    bytes += encode(value);
  }
  return bytes;
}

std::string take_bytes(std::string_view& bytes, std::size_t size) {
  CHECK(size <= bytes.size(), "the server sent a truncated message");
  return std::string(std::exchange(bytes, bytes.substr(size)).substr(0, size));
}

std::uint32_t take_integer(std::string_view& bytes, std::size_t size) {
  std::uint32_t value = 0;
  for (const char byte : take_bytes(bytes, size)) {
    value = value << 8U | static_cast<std::uint8_t>(byte);
  }
  return value;
}

std::string take_string(std::string_view& bytes) {
  std::string text = take_bytes(bytes, bytes.find('\0'));
  bytes.remove_prefix(1);
  return text;
}

std::string summarize_list_item(char type, std::string_view& body) {
  if (type == 't') return std::to_string(take_integer(body, 4));
  if (type == 'D') {
    const std::uint32_t size = take_integer(body, 4);
    return size == UINT32_MAX ? "NULL" : absl::CHexEscape(take_bytes(body, size));
  }
  const std::string name = take_string(body);
  take_bytes(body, 6);  // The source table and column.
  const std::uint32_t type_oid = take_integer(body, 4);
  take_bytes(body, 6);  // The length and typmod.
  return fmt::format("{}:{}{}", name, type_oid, take_integer(body, 2) == 1 ? " binary" : "");
}

std::string summarize_body(const BackendMessage& message) {
  std::string_view body = message.body;
  switch (message.type) {
    case 'E':
    case 'N':
      return (message.get_field('S') == "FATAL" ? "FATAL " : "") + message.get_field('C');
    case 'C':
      return take_string(body);
    case 'S': {
      const std::string name = take_string(body);
      return name + "=" + take_string(body);
    }
    case 'R':
      return std::to_string(take_integer(body, 4));
    case 'K':
      return {};
    case 'D':
    case 'T':
    case 't': {
      std::vector<std::string> items(take_integer(body, 2));
      for (std::string& item : items) {
        item = summarize_list_item(message.type, body);
      }
      CHECK(body.empty(), "the server sent trailing bytes");
      return fmt::to_string(fmt::join(items, ","));
    }
    case 'G':
    case 'H': {
      const char* format = take_integer(body, 1) == 0 ? "text" : "binary";
      return fmt::format("{} {}", format, take_integer(body, 2));
    }
    default:
      return absl::CHexEscape(message.body);
  }
}

}  // namespace

std::string encode_int16(std::int64_t value) {
  return {static_cast<char>(value >> 8), static_cast<char>(value)};
}

std::string encode_int32(std::int64_t value) {
  return encode_int16(value >> 16) + encode_int16(value);
}

std::string encode_string(std::string_view text) {
  return std::string(text) + '\0';
}

std::string encode_message(char type, std::string_view body) {
  return type + encode_int32(std::ssize(body) + 4) + std::string(body);
}

std::string encode_packet(std::uint32_t code, std::string_view body) {
  return encode_int32(std::ssize(body) + 8) + encode_int32(code) + std::string(body);
}

std::string encode_startup(const StartupParameters& parameters, std::uint32_t version) {
  std::string body;
  for (const auto& [name, value] : parameters) {
    body += encode_string(name) + encode_string(value);
  }
  return encode_packet(version, body + '\0');
}

std::string encode_query(std::string_view sql) {
  return encode_message('Q', encode_string(sql));
}

std::string encode_parse(std::string_view name, std::string_view sql,
                         const std::vector<int>& type_oids) {
  return encode_message(
      'P', encode_string(name) + encode_string(sql) + encode_list(type_oids, encode_int32));
}

std::string encode_bind(const BindFields& fields) {
  std::string body = encode_string(fields.portal) + encode_string(fields.statement) +
                     encode_list(fields.parameter_formats, encode_int16) +
                     encode_int16(std::ssize(fields.parameters));
  for (const std::optional<std::string>& parameter : fields.parameters) {
    body += parameter ? encode_int32(std::ssize(*parameter)) + *parameter : encode_int32(-1);
  }
  return encode_message('B', body + encode_list(fields.result_formats, encode_int16));
}

std::string encode_describe(char target, std::string_view name) {
  return encode_message('D', target + encode_string(name));
}

std::string encode_execute(std::string_view portal, int row_limit) {
  return encode_message('E', encode_string(portal) + encode_int32(row_limit));
}

std::string encode_close(char target, std::string_view name) {
  return encode_message('C', target + encode_string(name));
}

std::string encode_statement(std::string_view sql) {
  return encode_parse("", sql) + encode_bind() + encode_execute();
}

std::string encode_copy_in(std::string_view sql, std::string_view data) {
  return encode_query(sql) + encode_message('d', data) + encode_message('c');
}

std::string BackendMessage::get_field(char code) const {
  for (std::string_view fields = body; fields.at(0) != '\0';) {
    const std::string field = take_string(fields);
    if (field[0] == code) return field.substr(1);
  }
  return {};
}

std::vector<BackendMessage> take_messages(std::string& bytes) {
  std::vector<BackendMessage> messages;
  std::string_view remaining = bytes;
  while (remaining.size() >= 5) {
    std::string_view body = remaining.substr(1);
    const std::size_t size = take_integer(body, 4) - 4;
    if (size > body.size()) break;
    messages.push_back({remaining.front(), take_bytes(body, size)});
    remaining = body;
  }
  bytes.erase(0, bytes.size() - remaining.size());
  return messages;
}

std::string summarize_messages(const std::vector<BackendMessage>& messages) {
  std::vector<std::string> summaries;
  for (const BackendMessage& message : messages) {
    const std::string content = summarize_body(message);
    summaries.push_back(message.type + (content.empty() ? "" : "(" + content + ")"));
  }
  return fmt::to_string(fmt::join(summaries, " "));
}

}  // namespace quorate::pgwire
