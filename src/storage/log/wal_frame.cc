#include "storage/log/wal_frame.h"

#include <algorithm>
#include <bit>
#include <boost/align/align_up.hpp>
#include <cstring>
#include <utility>

#include "base/checksum.h"
#include "runtime/disk.h"

namespace quorate {
namespace {

// Has the frames of version 2. It keeps earlier builds from opening the page store beside the WAL,
// and from taking a LowWaterMark or EntryHeader::dependency_epochs for damage.
constexpr std::uint32_t kFormatVersion = 5;
// Has no sector checksums. It is only read.
constexpr std::uint32_t kLegacyFormatVersion = 1;

constexpr std::size_t kSectorPayloadBytes = kDiskSectorBytes - sizeof(std::uint32_t);

// Starts each frame, on a block boundary.
struct FrameHeader {
  // Of the rest of the header, and the records.
  std::uint32_t checksum = 0;
  std::uint32_t format_version = kFormatVersion;
  std::uint64_t file_sequence = 0;
  std::uint64_t file_salt = 0;
  // Without padding and sector checksums.
  std::uint64_t frame_bytes = 0;
};
static_assert(std::endian::native == std::endian::little, "FrameHeader is stored as it is");
static_assert(sizeof(FrameHeader) == kWalFrameHeaderBytes);

std::size_t round_up_to_block(std::size_t bytes) {
  return boost::alignment::align_up(bytes, kDiskBlockBytes);
}

// Returns the size of a frame on the disk, without the sectors that only pad it.
std::size_t get_stored_bytes(const FrameHeader& header) {
  if (header.format_version == kLegacyFormatVersion) return header.frame_bytes;
  return (header.frame_bytes + kSectorPayloadBytes - 1) / kSectorPayloadBytes * kDiskSectorBytes;
}

// Returns byte_count bytes of sectors that hold payload, followed by zeros.
std::string encode_sectors(std::string_view payload, std::size_t byte_count) {
  std::string sectors(byte_count, '\0');
  for (std::size_t offset = 0; offset < byte_count; offset += kDiskSectorBytes) {
    payload.remove_prefix(payload.copy(&sectors[offset], kSectorPayloadBytes));
    const std::uint32_t checksum = compute_checksum({&sectors[offset], kSectorPayloadBytes});
    std::memcpy(&sectors[offset + kSectorPayloadBytes], &checksum, sizeof(checksum));
  }
  return sectors;
}

bool starts_with_valid_sector(std::string_view data) {
  if (data.size() < kDiskSectorBytes) return false;
  std::uint32_t checksum = 0;
  std::memcpy(&checksum, &data[kSectorPayloadBytes], sizeof(checksum));
  return checksum == compute_checksum(data.substr(0, kSectorPayloadBytes));
}

// Returns the size of the valid sectors at the start of data.
std::size_t measure_valid_sectors(std::string_view data) {
  std::size_t byte_count = 0;
  while (starts_with_valid_sector(data.substr(byte_count))) {
    byte_count += kDiskSectorBytes;
  }
  return byte_count;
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

// Returns the records of the frame at the start of data, which has header, if it is intact.
std::optional<std::string> read_records(const FrameHeader& header, std::string_view data) {
  if (header.frame_bytes < sizeof(header) || header.frame_bytes > data.size() ||
      get_stored_bytes(header) > data.size()) {
    return std::nullopt;
  }
  const std::size_t payload_bytes =
      header.format_version == kLegacyFormatVersion ? kDiskSectorBytes : kSectorPayloadBytes;
  std::string frame;
  frame.reserve(header.frame_bytes);
  for (std::size_t offset = 0; frame.size() < header.frame_bytes; offset += kDiskSectorBytes) {
    frame += data.substr(offset, std::min(payload_bytes, header.frame_bytes - frame.size()));
  }
  if (header.checksum != compute_frame_checksum(frame)) return std::nullopt;
  frame.erase(0, sizeof(header));
  return frame;
}

// tail follows the last intact frame with salt. Returns whether no interrupted write explains it.
bool is_tail_damaged(std::string_view tail, std::uint64_t salt) {
  if (!starts_with_valid_sector(tail)) return true;
  const FrameHeader header = read_unverified_header(tail);
  return header.file_salt == salt && measure_valid_sectors(tail) < get_stored_bytes(header);
}

// Zeros are no evidence here, because the first write to a new file may have been interrupted.
bool are_first_frames_damaged(std::string_view contents) {
  const auto is_damaged = [&](std::size_t offset) {
    const std::string_view sector = contents.substr(offset, kDiskSectorBytes);
    return !starts_with_valid_sector(sector) &&
           sector.find_first_not_of('\0') != std::string_view::npos;
  };
  return contents.size() > kDiskBlockBytes && is_damaged(0) && is_damaged(kDiskBlockBytes) &&
         read_unverified_header(contents).format_version != kLegacyFormatVersion;
}

}  // namespace

void seal_wal_frame(std::string& frame, std::uint64_t file_sequence, std::uint64_t file_salt) {
  FrameHeader header{
      .file_sequence = file_sequence, .file_salt = file_salt, .frame_bytes = frame.size()};
  std::memcpy(frame.data(), &header, sizeof(header));
  header.checksum = compute_frame_checksum(frame);
  std::memcpy(frame.data(), &header, sizeof(header));
  frame = encode_sectors(frame, round_up_to_block(get_stored_bytes(header)));
}

std::string make_blank_wal_sectors(std::size_t byte_count) {
  return encode_sectors({}, byte_count);
}

Result<WalFileScan> scan_wal_file(std::string_view contents) {
  WalFileScan scan;
  scan.initialized_bytes = measure_valid_sectors(contents) / kDiskBlockBytes * kDiskBlockBytes;
  if (contents.size() < sizeof(FrameHeader)) return scan;
  // Clients cannot know the salt, so a stored value that looks like a frame is never replayed.
  const std::uint64_t salt = read_unverified_header(contents).file_salt;
  std::size_t expected_offset = 0;
  bool has_sector_checksums = false;
  for (std::size_t offset = 0; offset + sizeof(FrameHeader) <= contents.size();) {
    const std::string_view data = contents.substr(offset);
    const FrameHeader header = read_unverified_header(data);
    const bool has_salt = header.file_salt == salt && salt != 0;
    std::optional<std::string> records;
    if (has_salt || scan.frames.empty()) records = read_records(header, data);
    if (!records) {
      if (has_salt && offset == expected_offset) scan.torn_frame_offset = offset;
      offset += kDiskBlockBytes;
      continue;
    }
    if (!has_salt) {
      scan.other_file_sequence = std::max(scan.other_file_sequence, header.file_sequence);
    } else if (header.format_version > kFormatVersion) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        "WAL format version {} is not supported, expected {}",
                        header.format_version, kFormatVersion);
    } else {
      scan.file_sequence = header.file_sequence;
      scan.torn_frame_offset.reset();
      has_sector_checksums = header.format_version != kLegacyFormatVersion;
      scan.frames.push_back({.records = std::move(*records)});
      if (offset != expected_offset) scan.frames.back().damage_offset = expected_offset;
      expected_offset = offset + round_up_to_block(get_stored_bytes(header));
    }
    offset += round_up_to_block(get_stored_bytes(header));
  }
  if (has_sector_checksums &&
      is_tail_damaged(contents.substr(std::min(expected_offset, contents.size())), salt)) {
    scan.torn_frame_offset.reset();
    scan.damaged_tail_offset = expected_offset;
  }
  scan.is_sequence_lost = scan.frames.empty() && are_first_frames_damaged(contents);
  return scan;
}

}  // namespace quorate
