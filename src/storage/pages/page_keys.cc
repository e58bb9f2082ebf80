#include "storage/pages/page_keys.h"

#include <boost/endian/conversion.hpp>
#include <numeric>

#include "protocol/placement.h"
#include "storage/pages/page_history.h"
#include "storage/pages/version_directory.h"

namespace quorate {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kKeySize = 1 + sizeof(PageId);

PageId load_page_id(std::string key) {
  key.resize(kKeySize);
  return PageId{boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(&key[1]))};
}

// A checkpoint that does not decode ranks highest, so that it is reported and not replaced.
LogIndex rank_checkpoint(std::string_view encoded) {
  const Result<Checkpoint> checkpoint = decode_checkpoint(encoded);
  if (!checkpoint) return std::numeric_limits<LogIndex>::max();
  const Snapshot entries = get_indexes(checkpoint->logs);
  return std::reduce(entries.indexes.begin(), entries.indexes.end());
}

// Only a rollback lowers the entries of a bound, and that raises its epoch.
std::pair<Epoch, LogIndex> rank_page_bound(std::string_view encoded) {
  const PageBound bound = decode_page_bound(encoded).value_or(PageBound());
  return {bound.epoch, std::reduce(bound.entries.indexes.begin(), bound.entries.indexes.end())};
}

}  // namespace

std::string make_store_key(KeyKind kind, PageId page) {
  std::string key(kKeySize, static_cast<char>(kind));
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(&key[1]),
                               static_cast<std::uint64_t>(page));
  return key;
}

KeyInterval get_directory_keys() {
  return {make_store_key(KeyKind::kBucket, PageId::kNone),
          make_store_key(KeyKind::kBucket, PageId{UINT64_MAX})};
}

Result<PageId> parse_store_key(const std::string& key) {
  if (key.size() == kKeySize) return load_page_id(key);
  return make_error(ErrorCode::kIoError, "page store: a key has {} bytes, expected {}", key.size(),
                    kKeySize);
}

std::optional<PageRange> find_enclosing_pages(const KeyInterval& keys) {
  const std::string first = std::max(keys.first, make_store_key(KeyKind::kPage, PageId::kNone));
  const std::string last = std::min(keys.last, make_store_key(KeyKind::kPage, kLastPage));
  if (first > last) return std::nullopt;
  return PageRange{.first = load_page_id(first), .last = load_page_id(last)};
}

std::string encode_checkpoint(const Checkpoint& checkpoint) {
  return encode(kFormatVersion) + encode(checkpoint);
}

Result<Checkpoint> decode_checkpoint(std::string_view encoded) {
  if (encoded.empty()) return Checkpoint();
  Decoder decoder(encoded);
  std::uint32_t format_version = 0;
  if (decoder.read(format_version) && format_version != kFormatVersion) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "page store format version {} is not supported, expected {}", format_version,
                      kFormatVersion);
  }
  if (Result<Checkpoint> checkpoint = decode<Checkpoint>(decoder.get_remainder()))
    return checkpoint;
  return make_error(ErrorCode::kFeatureNotSupported,
                    "the checkpoint does not decode as page store format version {}",
                    kFormatVersion);
}

Result<PageBound> decode_page_bound(std::string_view encoded) {
  return encoded.empty() ? PageBound() : decode<PageBound>(encoded);
}

std::string merge_store_values(std::string_view key, std::span<const std::string_view> values,
                               const RetainedSnapshots& retained) {
  // Only a salvaged checkpoint is merged. Any that was ever written is true, but may be outdated.
  if (key == kCheckpointKey) return std::string(std::ranges::max(values, {}, rank_checkpoint));
  if (key == kPageBoundKey) return std::string(std::ranges::max(values, {}, rank_page_bound));
  // The salvaged value may be outdated.
  if (key == kCopyProgressKey) return encode(std::vector<CopyProgress>());
  if (key.starts_with(static_cast<char>(KeyKind::kBucket))) return merge_buckets(values);
  return compact_histories(values, retained);
}

}  // namespace quorate
