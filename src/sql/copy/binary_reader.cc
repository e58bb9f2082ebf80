#include <utility>
#include <vector>

#include "sql/copy/big_endian.h"
#include "sql/copy/format_constants.h"
#include "sql/copy/input_window.h"
#include "sql/copy/record_reader.h"

namespace quorate {
namespace {

// A reader must reject a header that has one of these flags and does not know it.
constexpr std::uint32_t kCriticalFlags = 0xFFFF'0000;

class BinaryReader final : public RecordReader {
 public:
  BinaryReader(ChunkSource& source, std::size_t column_count)
      : window_(source), extents_(column_count), fields_(column_count) {}

  Result<std::optional<std::span<const CopyField>>> read_record() override {
    if (line_number_++ == 0) TRY(read_header());
    window_.consume(std::exchange(record_size_, 0));
    // As in PostgreSQL, the trailer is optional.
    if (!TRY(window_.extend_to(1))) return std::nullopt;
    const auto field_count = TRY(read_integer<std::int16_t>());
    if (field_count == kBinaryTrailer) {
      if (!TRY(window_.extend_to(record_size_ + 1))) return std::nullopt;
      return make_error(ErrorCode::kBadCopyFileFormat, "received copy data after EOF marker");
    }
    if (std::cmp_not_equal(field_count, fields_.size())) {
      return make_error(ErrorCode::kBadCopyFileFormat, "row field count is {}, expected {}",
                        field_count, fields_.size());
    }
    TRY(read_fields());
    return fields_;
  }

  [[nodiscard]] std::uint64_t get_line_number() const override { return line_number_; }

  [[nodiscard]] std::optional<std::string_view> get_record_text() const override {
    return std::nullopt;
  }

 private:
  // The location of a field in the window, whose bytes move when it is extended.
  struct Extent {
    std::size_t offset = 0;
    std::int32_t length = 0;
  };

  Result<void> read_header() {
    if (!TRY(window_.extend_to(kBinarySignature.size())) ||
        !window_.get_bytes().starts_with(kBinarySignature)) {
      return make_error(ErrorCode::kBadCopyFileFormat, "COPY file signature not recognized");
    }
    record_size_ = kBinarySignature.size();
    const auto flags = TRY(read_integer<std::uint32_t>());
    if ((flags & kCriticalFlags) != 0) {
      return make_error(ErrorCode::kBadCopyFileFormat,
                        "unrecognized critical flags 0x{:08x} in COPY file header", flags);
    }
    const auto extension_size = TRY(read_integer<std::int32_t>());
    return skip_bytes(extension_size);
  }

  Result<void> read_fields() {
    for (Extent& extent : extents_) {
      extent.length = TRY(read_integer<std::int32_t>());
      extent.offset = record_size_;
      if (extent.length != kNullLength) TRY(skip_bytes(extent.length));
    }
    for (std::size_t index = 0; index < fields_.size(); ++index) {
      const auto [offset, length] = extents_[index];
      fields_[index] = length == kNullLength
                           ? CopyField()
                           : window_.get_bytes().substr(offset, static_cast<std::size_t>(length));
    }
    return {};
  }

  template <typename Integer>
  Result<Integer> read_integer() {
    TRY(skip_bytes(sizeof(Integer)));
    return load_big_endian<Integer>(window_.get_bytes().substr(record_size_ - sizeof(Integer)));
  }

  Result<void> skip_bytes(std::int32_t size) {
    if (size < 0) return make_error(ErrorCode::kBadCopyFileFormat, "invalid field size {}", size);
    record_size_ += static_cast<std::size_t>(size);
    if (TRY(window_.extend_to(record_size_))) return {};
    return make_error(ErrorCode::kBadCopyFileFormat, "unexpected EOF in COPY data");
  }

  InputWindow window_;
  // The bytes of the current record that have been read, from the start of the window.
  std::size_t record_size_ = 0;
  std::uint64_t line_number_ = 0;
  std::vector<Extent> extents_;
  std::vector<CopyField> fields_;
};

}  // namespace

std::unique_ptr<RecordReader> create_binary_reader(ChunkSource& source, std::size_t column_count) {
  return std::make_unique<BinaryReader>(source, column_count);
}

}  // namespace quorate
