#include "pgwire/message_reader.h"

#include <algorithm>
#include <span>
#include <utility>

#include "sql/copy/big_endian.h"

namespace quorate::pgwire {
namespace {

constexpr std::size_t kLengthBytes = 4;
constexpr std::size_t kInitialBufferBytes = 4096;
// A buffer that a read fills doubles up to this size, so that bulk input takes few system calls.
constexpr std::size_t kBulkBufferBytes = std::size_t{128} * 1024;
// An idle connection keeps a buffer of at most this size.
constexpr std::size_t kRetainedBufferBytes = std::size_t{16} * 1024;

// The length counts itself, but not the type byte.
std::size_t load_length(std::string_view header) {
  return load_big_endian<std::uint32_t>(header.substr(1));
}

}  // namespace

Message take_message(std::string_view& messages) {
  const Message message{
      .type = static_cast<FrontendType>(messages.front()),
      .body = messages.substr(Message::kHeaderBytes, load_length(messages) - kLengthBytes)};
  messages.remove_prefix(message.get_wire_size());
  return message;
}

void MessageReader::set_deadline(Duration timeout, Error error) {
  deadline_ = Deadline{.time = loop_.get_time() + timeout, .error = std::move(error)};
}

Result<std::string_view> MessageReader::read_startup_packet() {
  TRY(fill(kLengthBytes));
  const std::size_t length = load_big_endian<std::uint32_t>(get_pending_input());
  if (length < 2 * kLengthBytes || length > kMaxSmallMessageBytes) {
    return fail(
        make_error(ErrorCode::kProtocolViolation, "invalid length of startup packet: {}", length)
            .value());
  }
  TRY(fill(length));
  return consume(length).substr(kLengthBytes);
}

Result<Message> MessageReader::read_message() {
  const Message message = TRY(peek_message(0));
  consume(message.get_wire_size());
  return message;
}

Result<Message> MessageReader::peek_message(std::size_t offset) {
  TRY(fill(offset + Message::kHeaderBytes));
  Result<std::size_t> wire_size = validate_header(get_pending_input().substr(offset));
  if (!wire_size) return fail(std::move(wire_size.error()));
  TRY(fill(offset + *wire_size));
  std::string_view input = get_pending_input().substr(offset);
  return take_message(input);
}

bool MessageReader::poll_message(std::size_t offset) {
  while (true) {
    const std::string_view input = get_pending_input().substr(offset);
    if (input.size() >= Message::kHeaderBytes) {
      if (input.size() > load_length(input)) return true;
      if (!validate_header(input)) return false;
    }
    make_room();
    // The next read reports a failure of the stream again.
    const std::size_t byte_count =
        stream_.read(std::span(buffer_).subspan(end_), Duration::zero()).value_or(0);
    if (byte_count == 0) return false;
    end_ += byte_count;
  }
}

std::string_view MessageReader::consume(std::size_t size) {
  const std::string_view bytes = get_pending_input().substr(0, size);
  begin_ += size;
  return bytes;
}

void MessageReader::pin_consumed_input() {
  if (!pinned_buffer_.empty()) return;
  const std::string_view pending = get_pending_input();
  pinned_buffer_ = std::exchange(buffer_, {pending.begin(), pending.end()});
  begin_ = 0;
  end_ = pending.size();
}

void MessageReader::release_memory() {
  pinned_buffer_ = std::vector<char>();
  if (has_pending_input() || buffer_.size() <= kRetainedBufferBytes) return;
  buffer_ = std::vector<char>();
  begin_ = end_ = 0;
}

Failure MessageReader::fail(Error error) {
  if (!failure_) failure_ = std::move(error);
  return Failure(*failure_);
}

std::string_view MessageReader::get_pending_input() const {
  return {buffer_.data() + begin_, end_ - begin_};
}

Result<std::size_t> MessageReader::validate_header(std::string_view header) const {
  std::size_t max_length = 0;
  switch (static_cast<FrontendType>(header.front())) {
    case FrontendType::kBind:
    case FrontendType::kCopyData:
    case FrontendType::kFunctionCall:
    case FrontendType::kParse:
    case FrontendType::kQuery:
      max_length = max_message_bytes_;
      break;
    case FrontendType::kClose:
    case FrontendType::kCopyDone:
    case FrontendType::kCopyFail:
    case FrontendType::kDescribe:
    case FrontendType::kExecute:
    case FrontendType::kFlush:
    case FrontendType::kSaslResponse:
    case FrontendType::kSync:
    case FrontendType::kTerminate:
      max_length = kMaxSmallMessageBytes;
      break;
    default:
      return make_error(ErrorCode::kProtocolViolation, "invalid frontend message type {}",
                        static_cast<std::uint8_t>(header.front()));
  }
  const std::size_t length = load_length(header);
  if (length < kLengthBytes || length > max_length) {
    return make_error(ErrorCode::kProtocolViolation,
                      "length {} of message type '{}' is outside the range {} to {}", length,
                      header.front(), kLengthBytes, max_length);
  }
  return 1 + length;
}

Result<void> MessageReader::fill(std::size_t size) {
  if (failure_) return Failure(*failure_);
  while (end_ - begin_ < size) {
    make_room();
    if (Result<void> received = receive(); !received) return fail(std::move(received.error()));
  }
  return {};
}

void MessageReader::make_room() {
  const bool was_filled = end_ == buffer_.size();
  if (begin_ != 0) {
    std::ranges::copy(get_pending_input(), buffer_.begin());
    end_ -= std::exchange(begin_, 0);
  }
  if (end_ == buffer_.size() || (was_filled && buffer_.size() < kBulkBufferBytes)) {
    buffer_.resize(std::max(kInitialBufferBytes, 2 * buffer_.size()));
  }
}

Result<void> MessageReader::receive() {
  std::optional<Duration> timeout;
  if (deadline_) {
    timeout = deadline_->time - loop_.get_time();
    if (*timeout <= Duration::zero()) return Failure(deadline_->error);
  }
  end_ += TRY(stream_.read(std::span(buffer_).subspan(end_), timeout));
  return {};
}

}  // namespace quorate::pgwire
