#include "storage/wal_frame.h"

#include <bit>
#include <cstring>
#include <utility>

#include "base/checksum.h"
#include "runtime/disk.h"

namespace quorate {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

// Starts each frame, on a block boundary.
struct FrameHeader {
  // Of the rest of the header, and the records.
  std::uint32_t checksum = 0;
  std::uint32_t format_version = kFormatVersion;
  std::uint64_t file_sequence = 0;
  std::uint64_t file_salt = 0;
  std::uint64_t frame_bytes = 0;
};
static_assert(std::endian::native == std::endian::little, "FrameHeader is stored as it is");
static_assert(sizeof(FrameHeader) == kWalFrameHeaderBytes);

std::size_t round_up_to_block(std::size_t bytes) {
  return (bytes + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

std::uint32_t compute_frame_checksum(std::string_view frame) {
  return compute_checksum(frame.substr(sizeof(FrameHeader::checksum)));
}

// Requires that data is at least as long as a header.
FrameHeader read_unverified_header(std::string_view data) {
  FrameHeader header;
  std::memcpy(&header, data.data(), sizeof(header));
  return header;
}

// data starts with header.
bool is_intact(const FrameHeader& header, std::string_view data) {
  return header.frame_bytes >= sizeof(header) && header.frame_bytes <= data.size() &&
         header.checksum == compute_frame_checksum(data.substr(0, header.frame_bytes));
}

}  // namespace

void seal_wal_frame(std::string& frame, std::uint64_t file_sequence, std::uint64_t file_salt) {
  FrameHeader header{
      .file_sequence = file_sequence, .file_salt = file_salt, .frame_bytes = frame.size()};
  std::memcpy(frame.data(), &header, sizeof(header));
  header.checksum = compute_frame_checksum(frame);
  std::memcpy(frame.data(), &header, sizeof(header));
  frame.resize(round_up_to_block(frame.size()));
}

Result<WalFileScan> scan_wal_file(std::string_view contents) {
  WalFileScan scan;
  if (contents.size() < sizeof(FrameHeader)) return scan;
  // Clients cannot know the salt, so a stored value that looks like a frame is never replayed.
  const std::uint64_t salt = read_unverified_header(contents).file_salt;
  std::size_t expected_offset = 0;
  for (std::size_t offset = 0; offset + sizeof(FrameHeader) <= contents.size();) {
    const std::string_view data = contents.substr(offset);
    const FrameHeader header = read_unverified_header(data);
    const bool has_salt = header.file_salt == salt && salt != 0;
    if ((!has_salt && !scan.frames.empty()) || !is_intact(header, data)) {
      if (has_salt && offset == expected_offset) scan.torn_frame_offset = offset;
      offset += kDiskBlockBytes;
      continue;
    }
    if (!has_salt) {
      scan.other_file_sequence = std::max(scan.other_file_sequence, header.file_sequence);
    } else if (header.format_version != kFormatVersion) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        "WAL format version {} is not supported, expected {}",
                        header.format_version, kFormatVersion);
    } else {
      scan.file_sequence = header.file_sequence;
      scan.torn_frame_offset.reset();
      scan.frames.push_back({.records = data.substr(0, header.frame_bytes).substr(sizeof(header))});
      if (offset != expected_offset) scan.frames.back().damage_offset = expected_offset;
      expected_offset = offset + round_up_to_block(header.frame_bytes);
    }
    offset += round_up_to_block(header.frame_bytes);
  }
  return scan;
}

}  // namespace quorate
