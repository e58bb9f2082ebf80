#include "pgwire/message_writer.h"

#include "base/check.h"

namespace quorate::pgwire {
namespace {

constexpr std::size_t kFlushThresholdBytes = std::size_t{64} * 1024;
// An idle connection keeps a buffer of at most this size.
constexpr std::size_t kRetainedBufferBytes = std::size_t{16} * 1024;

}  // namespace

void append_string(std::string_view text, std::string& output) {
  output.append(text.substr(0, text.find('\0')));
  output.push_back('\0');
}

Result<void> MessageWriter::flush() {
  CHECK(!withheld_offset_);
  if (buffer_.empty()) return {};
  is_waiting_for_client_ = true;
  Result<void> written = stream_.write(buffer_);
  is_waiting_for_client_ = false;
  buffer_.clear();
  return written;
}

Result<void> MessageWriter::flush_if_full() {
  if (buffer_.size() < kFlushThresholdBytes) return {};
  if (!withheld_offset_) return flush();
  if (buffer_.size() - *withheld_offset_ <= kMaxWithheldBytes) return {};
  Failure failure = make_error(ErrorCode::kProgramLimitExceeded,
                               "the results of a one-shot transaction exceed {} MiB",
                               kMaxWithheldBytes / kMebibyte);
  failure.value()->hint = "Send BEGIN first, so that results are sent as they are produced.";
  return failure;
}

void MessageWriter::discard_withheld_output() {
  CHECK(withheld_offset_);
  buffer_.resize(*withheld_offset_);
}

void MessageWriter::release_memory() {
  if (buffer_.capacity() > kRetainedBufferBytes) buffer_.shrink_to_fit();
}

void MessageWriter::abandon_connection() {
  stream_.close();
  buffer_.clear();
  if (withheld_offset_) withheld_offset_ = 0;
}

}  // namespace quorate::pgwire
