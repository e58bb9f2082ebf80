#include "pgwire/copy_transfer.h"

#include <absl/cleanup/cleanup.h>

#include <cstdint>
#include <string>

#include "pgwire/field_reader.h"

namespace quorate::pgwire {

Result<void> CopyTransfer::begin_copy_in(ValueFormat format, std::size_t column_count) {
  // The session still refers to the messages that requested the COPY.
  reader_.pin_consumed_input();
  state_ = CopyInState::kEntered;
  add_copy_response(BackendType::kCopyInResponse, format, column_count);
  return writer_.flush();
}

Result<std::optional<std::string_view>> CopyTransfer::read_chunk() {
  while (true) {
    const Message message = TRY(reader_.read_message());
    switch (message.type) {
      case FrontendType::kCopyData:
        return message.body;
      case FrontendType::kCopyDone:
        return std::nullopt;
      case FrontendType::kCopyFail:
        return make_error(ErrorCode::kQueryCanceled, "COPY from stdin failed: {}",
                          FieldReader(message.body).read_string());
      case FrontendType::kFlush:
      case FrontendType::kSync:
        // A client library sends these before it knows that the statement is a COPY.
        break;
      default:
        return reader_.fail(make_error(ErrorCode::kProtocolViolation,
                                       "unexpected message type '{}' during COPY from stdin",
                                       static_cast<char>(message.type))
                                .value());
    }
  }
}

Result<bool> CopyTransfer::is_followed_by_sync() {
  const Message message = TRY(reader_.peek_message(0));
  if (message.type != FrontendType::kSync) return false;
  // The caller commits now. A later read could fail with a termination, which denies that commit.
  reader_.consume(message.get_wire_size());
  state_ = CopyInState::kEndedBySync;
  return true;
}

void CopyTransfer::begin_copy_out(ValueFormat format, std::size_t column_count) {
  add_copy_response(BackendType::kCopyOutResponse, format, column_count);
}

Result<void> CopyTransfer::write_chunk(std::string_view chunk) {
  writer_.add_message(BackendType::kCopyData, chunk);
  return writer_.flush_if_full();
}

void CopyTransfer::end_copy_out() {
  writer_.add_message(BackendType::kCopyDone);
}

Result<void> CopyTransfer::begin_copy_both() {
  // The session still refers to the message that requested it.
  reader_.pin_consumed_input();
  add_copy_response(BackendType::kCopyBothResponse, ValueFormat::kText, 0);
  return writer_.flush();
}

Result<bool> CopyTransfer::flush_and_poll() {
  TRY(writer_.flush());
  count_waiter_.wait_until([this] { return !is_counting_; });
  return reader_.poll_message(0);
}

std::size_t CopyTransfer::count_unread_bytes() {
  constexpr std::size_t kMaxUnreadBytes = std::size_t{16} << 20U;
  if (!writer_.is_waiting_for_client() || std::exchange(is_counting_, true)) return 0;
  const absl::Cleanup end_counting = [this] {
    is_counting_ = false;
    count_waiter_.notify();
  };
  std::size_t byte_count = 0;
  while (byte_count < kMaxUnreadBytes && reader_.poll_message(byte_count)) {
    const Result<Message> message = reader_.peek_message(byte_count);
    if (!message) break;
    byte_count += message->get_wire_size();
  }
  return byte_count;
}

void CopyTransfer::add_copy_response(BackendType type, ValueFormat format,
                                     std::size_t column_count) {
  writer_.add_message(type, [&](std::string& output) {
    output.push_back(static_cast<char>(format));
    append_big_endian(static_cast<std::uint16_t>(column_count), output);
    for (std::size_t index = 0; index < column_count; ++index) {
      append_big_endian(static_cast<std::uint16_t>(format), output);
    }
  });
}

}  // namespace quorate::pgwire
