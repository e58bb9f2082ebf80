#include "txn/maintenance/membership_tree.h"

#include "base/codec.h"
#include "txn/internal_trees.h"

namespace quorate {
namespace {

constexpr std::size_t kChunkBytes = 1000;
constexpr std::uint32_t kFormatVersion = 1;

struct StoredMembership {
  std::uint32_t format_version = kFormatVersion;
  Membership membership;
};

// Sorts numerically.
std::string make_chunk_key(std::size_t index) {
  return fmt::format("{:08x}", index);
}

}  // namespace

Result<std::optional<Membership>> read_membership(Transaction& transaction) {
  std::string encoded;
  const auto chunks =
      transaction.scan(kMembershipTree, {}, ScanDirection::kForward, ReadMode::kSnapshot);
  while (TRY(chunks->advance())) {
    encoded += chunks->get_value();
  }
  if (encoded.empty()) return std::nullopt;
  StoredMembership stored = TRY(decode<StoredMembership>(encoded));
  if (stored.format_version != kFormatVersion) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "membership format version {} is not supported, expected {}",
                      stored.format_version, kFormatVersion);
  }
  return std::move(stored.membership);
}

Result<void> write_membership(Transaction& transaction, const Membership& membership) {
  const std::string encoded = encode(StoredMembership{.membership = membership});
  std::size_t index = 0;
  for (; index * kChunkBytes < encoded.size(); ++index) {
    TRY(transaction.put(kMembershipTree, make_chunk_key(index),
                        std::string_view(encoded).substr(index * kChunkBytes, kChunkBytes)));
  }
  while (TRY(transaction.erase(kMembershipTree, make_chunk_key(index)))) {
    ++index;
  }
  return {};
}

}  // namespace quorate
