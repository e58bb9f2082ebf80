#include "pgwire/startup.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "pgwire/field_reader.h"
#include "types/utf8.h"

namespace quorate::pgwire {
namespace {

// A packet starts with a protocol version, major << 16 | minor, or with one of these codes.
constexpr std::uint32_t kProtocolVersion = 3U << 16U;
constexpr std::uint32_t kCancelRequestCode = 1234U << 16U | 5678U;
constexpr std::uint32_t kSslRequestCode = 1234U << 16U | 5679U;
constexpr std::uint32_t kGssEncryptionRequestCode = 1234U << 16U | 5680U;

constexpr Duration kTlsHandshakeTimeout = std::chrono::seconds(30);

constexpr std::string_view kProtocolExtensionPrefix = "_pq_.";

std::vector<std::string> split_words(std::string_view text) {
  std::vector<std::string> words;
  bool is_in_word = false;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (absl::ascii_isspace(static_cast<unsigned char>(text[index]))) {
      is_in_word = false;
      continue;
    }
    if (!std::exchange(is_in_word, true)) words.emplace_back();
    if (text[index] == '\\' && index + 1 < text.size()) ++index;
    words.back().push_back(text[index]);
  }
  return words;
}

Result<SettingValue> parse_assignment(std::string_view assignment) {
  const std::size_t separator = assignment.find('=');
  if (separator == std::string_view::npos) {
    return make_error(ErrorCode::kSyntaxError, "option \"{}\" requires a value", assignment);
  }
  SettingValue setting{.name = std::string(assignment.substr(0, separator)),
                       .value = std::string(assignment.substr(separator + 1))};
  std::ranges::replace(setting.name, '-', '_');
  return setting;
}

Result<void> apply_parameter(std::string_view name, std::string_view value,
                             SessionOptions& options) {
  if (name == "user") {
    options.user_name = value;
  } else if (name == "database") {
    options.database_name = value;
  } else if (name == "options") {
    // They come first, because a startup parameter of the same name overrides them.
    const std::vector<SettingValue> settings = TRY(parse_command_line_options(value));
    options.settings.insert(options.settings.begin(), settings.begin(), settings.end());
  } else if (name != "replication") {
    options.settings.push_back({.name = std::string(name), .value = std::string(value)});
  } else if (value == "database") {
    options.is_replication = true;
  } else if (value != "false" && value != "off" && value != "no" && value != "0") {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "physical replication is not supported: use replication=database");
  }
  return {};
}

void add_version_negotiation(std::span<const std::string_view> unknown_extensions,
                             MessageWriter& writer) {
  writer.add_message(BackendType::kNegotiateProtocolVersion, [&](std::string& output) {
    append_big_endian(kProtocolVersion, output);
    append_big_endian(static_cast<std::uint32_t>(unknown_extensions.size()), output);
    for (const std::string_view name : unknown_extensions) {
      append_string(name, output);
    }
  });
}

Result<StartupRequest> decode_startup_message(std::uint32_t version, FieldReader& fields,
                                              MessageWriter& writer) {
  if (version >> 16U != kProtocolVersion >> 16U) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "unsupported frontend protocol {}.{}: server supports 3.0", version >> 16U,
                      version & 0xFFFFU);
  }
  SessionOptions options;
  std::vector<std::string_view> unknown_extensions;
  for (std::string_view name = fields.read_string(); !name.empty(); name = fields.read_string()) {
    const std::string_view value = fields.read_string();
    TRY(validate_utf8(name));
    TRY(validate_utf8(value));
    if (name.starts_with(kProtocolExtensionPrefix)) {
      unknown_extensions.push_back(name);
    } else {
      TRY(apply_parameter(name, value, options));
    }
  }
  TRY(fields.finish("Startup"));
  if (version != kProtocolVersion || !unknown_extensions.empty()) {
    add_version_negotiation(unknown_extensions, writer);
  }
  if (options.user_name.empty()) {
    return make_error(ErrorCode::kInvalidAuthorization, "no user name in the startup packet");
  }
  if (options.database_name.empty()) options.database_name = options.user_name;
  return options;
}

Result<StartupRequest> decode_cancel_request(FieldReader& fields) {
  CancelKey key;
  key.process_id = fields.read_integer<std::int32_t>();
  key.secret = fields.read_bytes(CancelKey::kSecretBytes);
  TRY(fields.finish("CancelRequest"));
  return key;
}

Result<void> refuse_encryption(MessageWriter& writer) {
  writer.add_byte('N');
  return writer.flush();
}

// Returns whether the stream is now encrypted.
Result<bool> negotiate_tls(Stream& stream, MessageReader& reader, MessageWriter& writer) {
  if (!stream.supports_tls()) {
    TRY(refuse_encryption(writer));
    return false;
  }
  // Bytes that arrived before the handshake would pass for encrypted ones.
  if (reader.has_pending_input()) {
    return make_error(ErrorCode::kProtocolViolation, "received unencrypted data after SSLRequest");
  }
  writer.add_byte('S');
  TRY(writer.flush());
  TRY(stream.start_tls(kTlsHandshakeTimeout));
  return true;
}

}  // namespace

Result<StartupRequest> read_startup_request(Stream& stream, bool requires_tls,
                                            MessageReader& reader, MessageWriter& writer) {
  // A repeated encryption request is reported as an unsupported protocol version.
  bool has_requested_ssl = false;
  bool has_requested_gss = false;
  bool is_encrypted = false;
  while (true) {
    FieldReader fields(TRY(reader.read_startup_packet()));
    const auto code = fields.read_integer<std::uint32_t>();
    if (code == kSslRequestCode && !std::exchange(has_requested_ssl, true)) {
      is_encrypted = TRY(negotiate_tls(stream, reader, writer));
    } else if (code == kGssEncryptionRequestCode && !std::exchange(has_requested_gss, true)) {
      TRY(refuse_encryption(writer));
    } else if (code == kCancelRequestCode) {
      return decode_cancel_request(fields);
    } else if (requires_tls && !is_encrypted) {
      return make_error(ErrorCode::kInvalidAuthorization,
                        "this writer requires TLS: connect with sslmode=verify-full, and with "
                        "sslrootcert set to the cluster's ca.crt");
    } else {
      return decode_startup_message(code, fields, writer);
    }
  }
}

Result<std::vector<SettingValue>> parse_command_line_options(std::string_view options) {
  const std::vector<std::string> words = split_words(options);
  std::vector<SettingValue> settings;
  for (std::size_t index = 0; index < words.size(); ++index) {
    const std::string_view word = words[index];
    if (word == "-c" && index + 1 < words.size()) {
      settings.push_back(TRY(parse_assignment(words[++index])));
    } else if (word.size() > 2 && (word.starts_with("-c") || word.starts_with("--"))) {
      settings.push_back(TRY(parse_assignment(word.substr(2))));
    } else {
      return make_error(ErrorCode::kSyntaxError,
                        "invalid argument \"{}\" in startup options: expected -c name=value", word);
    }
  }
  return settings;
}

}  // namespace quorate::pgwire
