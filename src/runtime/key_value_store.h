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

// An ordered, checksummed, persistent map whose values are combined by a merge function. Reads
// fail with kDataCorrupted instead of returning damaged data or omitting a key.
class KeyValueStore {
 public:
  // Combines values of one key, oldest first, into one. It must be associative and thread-safe:
  // the store calls it on any consecutive run of values, at any time, on any thread.
  using MergeFunction = std::function<std::string(std::span<const std::string_view> values)>;

  class Batch {
   public:
    virtual ~Batch() = default;
    virtual void put(std::string_view key, std::string_view value) = 0;
    virtual void merge(std::string_view key, std::string_view value) = 0;
    // Equivalent to merge, but reads the key and stores the merged value, so that later reads need
    // none of its older values.
    virtual void merge_eagerly(std::string_view key, std::string_view value) = 0;
    // Erases the keys with begin <= key < end that earlier batches wrote.
    virtual void erase_range(std::string_view begin, std::string_view end) = 0;
  };

  virtual ~KeyValueStore() = default;

  // Opens or creates the store. Precedes every other call, and may be repeated after a failure.
  // With discards_contents, first deletes everything, even if the store is open or corrupt.
  virtual void open(MergeFunction merge, bool discards_contents, Completion<void> completion) = 0;

  // Calls fill on a background thread, then applies the batch atomically and durably. fill adds
  // keys in strictly ascending order. Writes execute one at a time, in call order. After a failure
  // the batch may or may not have been applied, and later writes can succeed.
  virtual void write(absl::AnyInvocable<void(Batch&)> fill, Completion<void> completion) = 0;

  // Returns the merged value, or an empty string for an absent key. Reads and scans run
  // concurrently and see at least the writes that completed before the call.
  virtual void read(std::string key, Completion<std::string> completion) = 0;

  // Returns the first entries with begin <= key < end, stopping once they exceed byte_limit. An
  // empty result means that the range is empty.
  virtual void scan(std::string begin, std::string end, std::size_t byte_limit,
                    Completion<std::vector<KeyValue>> completion) = 0;
};

}  // namespace quorate
