#include "storage/pages/bucket_writes.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "storage/pages/page_keys.h"

namespace quorate {
namespace {

bool is_bucket_key(const std::string& key) {
  static const KeyInterval kKeys = get_directory_keys();
  return kKeys.first <= key && key <= kKeys.last;
}

}  // namespace

Result<std::shared_ptr<BucketWrites>> BucketWrites::read_directory(KeyValueStore::Reader& reader) {
  constexpr std::size_t kStepBytes = std::size_t{1} << 20U;
  auto writes = std::make_shared<BucketWrites>();
  for (KeyInterval keys = get_directory_keys();;) {
    const std::vector<KeyValue> buckets = TRY(reader.scan(keys.first, keys.last, kStepBytes));
    if (buckets.empty()) return writes;
    const MutexLock lock(writes->mutex_);
    for (const auto& [key, encoded] : buckets) {
      const PageId first_page = TRY(parse_store_key(key));
      for (const VersionRun& numbers : decode_write_numbers(encoded)) {
        const std::uint64_t count = numbers.last - numbers.first + 1;
        Numbers& stored = writes->numbers_[first_page];
        stored = {.last = numbers.last, .count = stored.count + count};
        writes->total_ += count;
      }
    }
    keys.first = buckets.back().key + '\0';
  }
}

std::uint64_t BucketWrites::get_total() const {
  const MutexLock lock(mutex_);
  return total_ + pending_buckets_.size();
}

std::uint64_t BucketWrites::get_finished_total() const {
  const MutexLock lock(mutex_);
  return total_;
}

void BucketWrites::add_lost_writes(std::uint64_t write_count) {
  const MutexLock lock(mutex_);
  total_ += write_count;
}

void BucketWrites::skip_numbers(std::uint64_t random_value) {
  // Exceeds the writes of any bucket. The random part avoids the numbers after an earlier skip,
  // which may all be unreadable.
  constexpr std::uint64_t kMinDistance = std::uint64_t{1} << 40U;
  const MutexLock lock(mutex_);
  for (const auto& [first_page, numbers] : numbers_) {
    first_number_ = std::max(first_number_, numbers.last);
  }
  first_number_ += kMinDistance + random_value % kMinDistance;
}

std::uint64_t BucketWrites::add_write(PageId first_page) {
  const MutexLock lock(mutex_);
  pending_buckets_.push_back(first_page);
  return std::max(numbers_[first_page].last + 1, first_number_);
}

void BucketWrites::finish_batch(bool has_succeeded) {
  const MutexLock lock(mutex_);
  const std::vector<PageId> buckets = std::exchange(pending_buckets_, {});
  if (!has_succeeded) return;
  total_ += buckets.size();
  for (const PageId first_page : buckets) {
    Numbers& numbers = numbers_[first_page];
    numbers.last = std::max(numbers.last + 1, first_number_);
    ++numbers.count;
  }
}

BucketWrites::NumbersByBucket BucketWrites::list_buckets(PageRange first_pages) const {
  const MutexLock lock(mutex_);
  return {numbers_.lower_bound(first_pages.first), numbers_.upper_bound(first_pages.last)};
}

// Here and in scan, the writes are listed first, so that the store has finished each of them.
Result<std::string> DirectoryCheckingReader::read(const std::string& key) {
  if (!is_bucket_key(key)) return source_.read(key);
  const PageId first_page = TRY(parse_store_key(key));
  const auto expected = writes_.list_buckets({first_page, first_page});
  KeyValue entry{key, TRY(source_.read(key))};
  TRY(check_buckets(expected, {&entry, 1}));
  return std::move(entry.value);
}

Result<std::vector<KeyValue>> DirectoryCheckingReader::scan(const std::string& begin,
                                                            const std::string& end,
                                                            std::size_t byte_limit) {
  if (!is_bucket_key(begin)) return source_.scan(begin, end, byte_limit);
  const PageId first_page = TRY(parse_store_key(begin));
  const PageId last_page = TRY(parse_store_key(end.substr(0, begin.size())));
  auto expected = writes_.list_buckets({first_page, last_page});
  std::vector<KeyValue> entries = TRY(source_.scan(begin, end, byte_limit));
  std::size_t byte_count = 0;
  for (const auto& [key, value] : entries) {
    byte_count += key.size() + value.size();
  }
  const std::string scanned_end = byte_count > byte_limit ? entries.back().key + '\0' : end;
  std::erase_if(expected, [&](const auto& bucket) {
    return make_store_key(KeyKind::kBucket, bucket.first) >= scanned_end;
  });
  TRY(check_buckets(expected, entries));
  return entries;
}

Result<void> DirectoryCheckingReader::check_buckets(const BucketWrites::NumbersByBucket& expected,
                                                    std::span<const KeyValue> entries) {
  for (const auto& [first_page, numbers] : expected) {
    std::uint64_t stored_count = 0;
    for (const KeyValue& entry : std::ranges::equal_range(
             entries, make_store_key(KeyKind::kBucket, first_page), {}, &KeyValue::key)) {
      for (const VersionRun& run : decode_write_numbers(entry.value)) {
        if (run.first > numbers.last) break;
        stored_count += std::min(run.last, numbers.last) - run.first + 1;
      }
    }
    if (stored_count < numbers.count) {
      return make_error(ErrorCode::kDataCorrupted,
                        "page store: the directory bucket of page {:x} has {} writes, expected {}",
                        fmt::underlying(first_page), stored_count, numbers.count);
    }
  }
  return {};
}

}  // namespace quorate
