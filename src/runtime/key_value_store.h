#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/disk.h"

namespace quorate {

struct KeyValue {
  std::string key;
  std::string value;
};

// The keys with first <= key <= last.
struct KeyInterval {
  std::string first;
  std::string last;

  bool operator==(const KeyInterval&) const = default;
};

// An ordered, checksummed, persistent map whose values are combined by a merge function. An
// operation that meets damaged or unreadable data fails with kDataCorrupted.
class KeyValueStore {
 public:
  static constexpr std::size_t kMaxKeySize = 15;
  // Writes wait for an erase, so a longer step could make the disk look stalled.
  static constexpr std::size_t kEraseStepBytes = std::size_t{16} << 20U;

  // Combines values of one key, oldest first, into one. It must be associative and thread-safe:
  // the store calls it on any consecutive run of values, at any time, on any thread. Values that
  // are salvaged from a damaged file, even those of put, are merged in again as the newest.
  using MergeFunction =
      std::function<std::string(std::string_view key, std::span<const std::string_view> values)>;

  class Batch {
   public:
    virtual ~Batch() = default;
    virtual void put(std::string_view key, std::string_view value) = 0;
    virtual void merge(std::string_view key, std::string_view value) = 0;
    // Equivalent to merge, but reads the key and stores the merged value, so that later reads need
    // none of its older values.
    virtual void merge_eagerly(std::string_view key, std::string_view value) = 0;
  };

  // Each call sees at least the batches that an earlier call saw.
  class Reader {
   public:
    virtual ~Reader() = default;
    // Returns the merged value, or an empty string for an absent key.
    virtual Result<std::string> read(const std::string& key) = 0;
    // Returns the first entries with begin <= key < end, stopping once they exceed byte_limit.
    // The store also frees, in the background, the space of those that merge to a few bytes.
    virtual Result<std::vector<KeyValue>> scan(const std::string& begin, const std::string& end,
                                               std::size_t byte_limit) = 0;
  };

  using Query = absl::AnyInvocable<Result<void>(Reader&)>;

  static KeyInterval get_all_keys() { return {.last = std::string(kMaxKeySize, '\xff')}; }

  virtual ~KeyValueStore() = default;

  // Opens or creates the store. Precedes every other call, and may be repeated. It quarantines the
  // files in which it or an earlier operation has met damage, and keeps their readable values in
  // the store. Returns the keys that may have lost values since the last clear_quarantine.
  virtual void open(MergeFunction merge, Completion<std::vector<KeyInterval>> completion) = 0;

  // Deletes the quarantined files, and the record of the lost keys.
  virtual void clear_quarantine(Completion<void> completion) = 0;

  // Calls fill on a background thread, then applies the batch atomically and durably. fill adds
  // keys in strictly ascending order. After a failure the batch may or may not have been applied,
  // and later writes can succeed. All calls except read execute one at a time, in call order.
  virtual void write(absl::AnyInvocable<void(Batch&)> fill, Completion<void> completion) = 0;

  // Like write, for a large batch. fill runs concurrently with other calls, so the batch may be
  // applied after later ones, and merge_eagerly only merges.
  virtual void load(absl::AnyInvocable<void(Batch&)> fill, Completion<void> completion) {
    write(std::move(fill), std::move(completion));
  }

  // Erases the first keys with begin <= key < end, up to at least kEraseStepBytes. Any values of
  // the later keys may remain, and after a failure those of all. Continue at the first remaining
  // key.
  virtual void erase_range(std::string begin, std::string end, Completion<void> completion) = 0;

  // Ensures that no later salvage brings back a value that put has replaced so far. It may rewrite
  // the whole store.
  virtual void purge_replaced_values(Completion<void> completion) = 0;

  // Calls query on a background thread. Queries run concurrently, and see at least the writes that
  // completed before the call.
  virtual void read(Query query, Completion<void> completion) = 0;
};

}  // namespace quorate
