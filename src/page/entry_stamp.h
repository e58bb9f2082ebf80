#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace quorate {

// What a transaction does to an existing entry. The values are part of the storage format.
enum class EntryUse : std::uint8_t {
  // Also if the value stays the same.
  kWrite,
  kExclusiveLock,
  // Conflicts with the foreign key checks of its key.
  kKeyLock,
  kSharedLock,
  // Recorded on one entry, once, by a transaction that takes only shared locks in its leaf.
  kSharedLeafVersion,
};

// The version of an entry. Two stamps of one key show each use between them, however its leaf was
// split, merged or rewritten. An entry of an earlier release, or of a non-unique index, has zeros.
struct EntryStamp {
  // Together they name the execution that inserted the entry, so a key that is erased and inserted
  // again repeats no stamp.
  std::uint32_t insertion_epoch = 0;
  std::uint64_t insertion_number = 0;
  // One for each EntryUse. A counter cannot wrap around within the lifetime of a snapshot.
  std::uint32_t write_count = 0;
  std::uint32_t exclusive_lock_count = 0;
  std::uint32_t key_lock_count = 0;
  std::uint32_t shared_lock_count = 0;
  std::uint32_t shared_leaf_version_count = 0;

  bool operator==(const EntryStamp&) const = default;

  void record_use(EntryUse use);

  // These compare with an earlier stamp of the key. A new insertion counts as every use.
  [[nodiscard]] bool is_replaced_since(const EntryStamp& earlier) const {
    return insertion_epoch != earlier.insertion_epoch ||
           insertion_number != earlier.insertion_number;
  }
  [[nodiscard]] bool is_written_since(const EntryStamp& earlier) const {
    return is_replaced_since(earlier) || write_count != earlier.write_count;
  }
  // A write implies an exclusive lock.
  [[nodiscard]] bool is_exclusively_locked_since(const EntryStamp& earlier) const {
    return is_written_since(earlier) || exclusive_lock_count != earlier.exclusive_lock_count;
  }
  [[nodiscard]] bool is_key_locked_since(const EntryStamp& earlier) const {
    return is_replaced_since(earlier) || key_lock_count != earlier.key_lock_count;
  }
};

inline constexpr std::size_t kMaxStampBytes = 40;

// The encoding is the fields without the trailing zeros, so that of a zero stamp is empty.
[[nodiscard]] std::string encode_stamp(const EntryStamp& stamp);
[[nodiscard]] EntryStamp decode_stamp(std::string_view encoded_stamp);

}  // namespace quorate
