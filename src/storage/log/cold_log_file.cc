#include "storage/log/cold_log_file.h"

#include <bit>
#include <cstring>
#include <numeric>
#include <optional>

#include "base/checksum.h"

namespace quorate {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

struct FrameHeader {
  LogIndex first_index = 0;
  std::uint32_t entry_count = 0;
  std::uint32_t payload_bytes = 0;

  bool operator==(const FrameHeader&) const = default;
};

struct BlockHeader {
  // Of the rest of the block.
  std::uint32_t checksum = 0;
  std::uint32_t format_version = kFormatVersion;
  // Within the frame.
  std::uint64_t block_index = 0;
  FrameHeader frame;
};
static_assert(std::endian::native == std::endian::little, "BlockHeader is stored as it is");
static_assert(sizeof(BlockHeader) == 32);

constexpr std::size_t kBlockPayloadBytes = kDiskBlockBytes - sizeof(BlockHeader);

std::uint64_t count_blocks(const FrameHeader& frame) {
  return (frame.payload_bytes + kBlockPayloadBytes - 1) / kBlockPayloadBytes;
}

std::uint32_t compute_block_checksum(std::string_view block) {
  return compute_checksum(block.substr(sizeof(BlockHeader::checksum)));
}

std::optional<BlockHeader> parse_block(std::string_view block) {
  BlockHeader header;
  std::memcpy(&header, block.data(), sizeof(header));
  if (header.checksum != compute_block_checksum(block) || header.format_version != kFormatVersion) {
    return std::nullopt;
  }
  return header;
}

std::optional<BlockHeader> read_block_header(FileReader& file, std::uint64_t block_number) {
  const Result<std::string> block =
      file.read_range(block_number * kDiskBlockBytes, kDiskBlockBytes);
  return block ? parse_block(*block) : std::nullopt;
}

// Returns the number of the first block of the frame that holds the entry at index.
std::optional<std::uint64_t> find_frame(FileReader& file, LogIndex index) {
  std::uint64_t low = 0;
  for (std::uint64_t high = file.get_size() / kDiskBlockBytes; low < high;) {
    const std::uint64_t middle = std::midpoint(low, high);
    const std::optional<BlockHeader> header = read_block_header(file, middle);
    // An interrupted write leaves invalid blocks at the end of the file.
    if (!header || index < header->frame.first_index) {
      high = middle;
    } else if (index >= header->frame.first_index + header->frame.entry_count) {
      low = middle + 1;
    } else {
      return middle - header->block_index;
    }
  }
  return std::nullopt;
}

// Returns the payload of the frame at block_number, and advances block_number past that frame.
std::optional<std::string> read_frame(FileReader& file, std::uint64_t& block_number) {
  const std::optional<BlockHeader> first = read_block_header(file, block_number);
  if (!first) return std::nullopt;
  const std::uint64_t block_count = count_blocks(first->frame);
  const Result<std::string> blocks =
      file.read_range(block_number * kDiskBlockBytes, block_count * kDiskBlockBytes);
  if (!blocks) return std::nullopt;
  std::string payload;
  payload.reserve(blocks->size());
  for (std::uint64_t index = 0; index < block_count; ++index) {
    const auto block = std::string_view(*blocks).substr(index * kDiskBlockBytes, kDiskBlockBytes);
    const std::optional<BlockHeader> header = parse_block(block);
    if (!header || header->block_index != index || header->frame != first->frame) {
      return std::nullopt;
    }
    payload += block.substr(sizeof(BlockHeader));
  }
  payload.resize(first->frame.payload_bytes);
  block_number += block_count;
  return payload;
}

}  // namespace

void append_cold_log_frame(std::span<const LogEntry> entries, std::string& blocks) {
  std::string payload;
  for (const LogEntry& entry : entries) {
    encode_to(payload, entry);
  }
  BlockHeader header{.frame = {.first_index = entries.front().header.position.index,
                               .entry_count = static_cast<std::uint32_t>(entries.size()),
                               .payload_bytes = static_cast<std::uint32_t>(payload.size())}};
  const std::size_t offset = blocks.size();
  blocks.resize(offset + count_blocks(header.frame) * kDiskBlockBytes);
  for (; header.block_index < count_blocks(header.frame); ++header.block_index) {
    char* const block = &blocks[offset + header.block_index * kDiskBlockBytes];
    std::memcpy(block, &header, sizeof(header));
    payload.copy(block + sizeof(header), kBlockPayloadBytes,
                 header.block_index * kBlockPayloadBytes);
    const std::uint32_t checksum = compute_block_checksum({block, kDiskBlockBytes});
    std::memcpy(block, &checksum, sizeof(checksum));
  }
}

std::vector<LogEntry> read_cold_log_file(FileReader& file, LogIndex after_index,
                                         std::size_t byte_limit) {
  std::vector<LogEntry> entries;
  const std::optional<std::uint64_t> first_block = find_frame(file, after_index + 1);
  if (!first_block) return entries;
  for (std::uint64_t block = *first_block; (block - *first_block) * kDiskBlockBytes < byte_limit;) {
    const std::optional<std::string> payload = read_frame(file, block);
    if (!payload) break;
    for (Decoder decoder(*payload); !decoder.is_at_end();) {
      LogEntry entry;
      const LogIndex next_index = after_index + entries.size() + 1;
      if (!decoder.read(entry) || entry.header.position.index > next_index) return entries;
      if (entry.header.position.index == next_index) entries.push_back(std::move(entry));
    }
  }
  return entries;
}

}  // namespace quorate
