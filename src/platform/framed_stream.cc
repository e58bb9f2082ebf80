#include "platform/framed_stream.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/checksum.h"
#include "base/codec.h"

namespace quorate {
namespace {

constexpr std::size_t kFieldBytes = 4;
constexpr std::size_t kMinReadBufferBytes = 16 * 1024;
// A buffer that a read has filled doubles up to this size, so only a busy peer has a large one.
constexpr std::size_t kBulkReadBufferBytes = 1024 * 1024;
// A buffer that has grown beyond this size is released after use.
constexpr std::size_t kMaxRetainedBytes = 4 * 1024 * 1024;

std::uint32_t load_field(const char* source) {
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(source));
}

void store_field(char* destination, std::uint32_t value) {
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(destination), value);
}

std::uint32_t compute_frame_checksum(std::string_view frame) {
  return compute_checksum(frame.substr(FrameBuilder::kHeaderBytes),
                          compute_checksum(frame.substr(0, kFieldBytes)));
}

}  // namespace

void FrameBuilder::append_message(std::string_view message) {
  encode_to(buffer_, message);
}

std::string_view FrameBuilder::finish() {
  store_field(buffer_.data(), static_cast<std::uint32_t>(get_payload_size()));
  store_field(buffer_.data() + kFieldBytes, compute_frame_checksum(buffer_));
  return buffer_;
}

void FrameBuilder::clear() {
  buffer_.resize(kHeaderBytes);
  if (buffer_.capacity() > kMaxRetainedBytes) buffer_.shrink_to_fit();
}

Result<std::string_view> FramedStream::read_frame(std::size_t max_bytes,
                                                  std::optional<Duration> timeout) {
  TRY(fill_buffer(FrameBuilder::kHeaderBytes, timeout));
  const std::size_t payload_size = load_field(&buffer_[begin_]);
  if (payload_size > max_bytes) {
    return make_error(ErrorCode::kProtocolViolation, "frame of {} bytes exceeds the limit of {}",
                      payload_size, max_bytes);
  }
  const std::size_t frame_size = FrameBuilder::kHeaderBytes + payload_size;
  TRY(fill_buffer(frame_size, timeout));
  const std::string_view frame(&buffer_[begin_], frame_size);
  if (load_field(&frame[kFieldBytes]) != compute_frame_checksum(frame)) {
    return make_error(ErrorCode::kDataCorrupted, "checksum mismatch in frame of {} bytes",
                      payload_size);
  }
  begin_ += frame_size;
  return frame.substr(FrameBuilder::kHeaderBytes);
}

Result<void> FramedStream::write_frame(std::string_view payload) {
  FrameBuilder frame;
  frame.append_bytes(payload);
  return stream_->write(frame.finish());
}

Result<void> FramedStream::fill_buffer(std::size_t byte_count, std::optional<Duration> timeout) {
  if (end_ - begin_ >= byte_count) return {};
  const bool should_grow = end_ == capacity_ && capacity_ < kBulkReadBufferBytes;
  end_ -= begin_;
  if (should_grow || byte_count > capacity_ ||
      (capacity_ > kMaxRetainedBytes && byte_count < capacity_)) {
    capacity_ =
        std::max(byte_count, std::clamp(2 * capacity_, kMinReadBufferBytes, kBulkReadBufferBytes));
    auto buffer = std::make_unique_for_overwrite<char[]>(capacity_);
    std::copy_n(buffer_.get() + begin_, end_, buffer.get());
    buffer_ = std::move(buffer);
  } else {
    std::memmove(buffer_.get(), buffer_.get() + begin_, end_);
  }
  begin_ = 0;
  while (end_ < byte_count) {
    const std::size_t read_count =
        TRY(stream_->read({buffer_.get() + end_, capacity_ - end_}, timeout));
    if (read_count == 0) return make_error(ErrorCode::kConnectionFailure, "read timed out");
    end_ += read_count;
    received_byte_count_ += read_count;
  }
  return {};
}

}  // namespace quorate
