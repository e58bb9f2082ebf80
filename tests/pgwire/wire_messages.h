#pragma once

// A client's encoding and decoding of messages, written without the server's.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace quorate::pgwire {

using StartupParameters = std::vector<std::pair<std::string, std::string>>;

inline constexpr std::uint32_t kVersion30 = 196608;
inline constexpr std::uint32_t kCancelCode = 80877102;
inline constexpr std::uint32_t kSslCode = 80877103;
inline constexpr std::uint32_t kGssCode = 80877104;

std::string encode_int16(std::int64_t value);
std::string encode_int32(std::int64_t value);
std::string encode_string(std::string_view text);
std::string encode_message(char type, std::string_view body = {});
std::string encode_packet(std::uint32_t code, std::string_view body = {});
std::string encode_startup(const StartupParameters& parameters, std::uint32_t version = kVersion30);

struct BindFields {
  std::string portal;
  std::string statement;
  std::vector<std::optional<std::string>> parameters;
  std::vector<int> parameter_formats;
  std::vector<int> result_formats;
};

std::string encode_query(std::string_view sql);
std::string encode_parse(std::string_view name, std::string_view sql,
                         const std::vector<int>& type_oids = {});
std::string encode_bind(const BindFields& fields = {});
std::string encode_describe(char target, std::string_view name = {});
std::string encode_execute(std::string_view portal = {}, int row_limit = 0);
std::string encode_close(char target, std::string_view name = {});
// Returns Parse, Bind and Execute for the unnamed statement and portal.
std::string encode_statement(std::string_view sql);
// Returns a COPY FROM STDIN query, its data in one message, and CopyDone.
std::string encode_copy_in(std::string_view sql, std::string_view data);

inline const std::string kSync = encode_message('S');
inline const std::string kFlush = encode_message('H');
inline const std::string kCopyDone = encode_message('c');

struct BackendMessage {
  char type;
  std::string body;

  // Returns a field of an ErrorResponse or NoticeResponse, or an empty string.
  [[nodiscard]] std::string get_field(char code) const;
};

// Removes the complete messages from bytes.
std::vector<BackendMessage> take_messages(std::string& bytes);

// Returns a summary such as "T(id:23) D(1) C(SELECT 1) E(22012) Z(I)". Each message is its type
// byte, with the parts of its content that do not vary between servers.
std::string summarize_messages(const std::vector<BackendMessage>& messages);

}  // namespace quorate::pgwire
