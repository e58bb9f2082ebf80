#include "storage/bucket_writes.h"

#include <utility>

#include "storage/page_keys.h"

namespace quorate {

Result<BucketWrites> BucketWrites::read_directory(KeyValueStore::Reader& reader) {
  constexpr std::size_t kStepBytes = std::size_t{1} << 20U;
  BucketWrites writes;
  for (KeyInterval keys = get_directory_keys();;) {
    const std::vector<KeyValue> buckets = TRY(reader.scan(keys.first, keys.last, kStepBytes));
    if (buckets.empty()) return writes;
    for (const auto& [key, encoded] : buckets) {
      const PageId first_page = TRY(parse_store_key(key));
      for (const VersionRun& numbers : decode_write_numbers(encoded)) {
        writes.last_numbers_[first_page] = numbers.last;
        writes.total_ += numbers.last - numbers.first + 1;
      }
    }
    keys.first = buckets.back().key + '\0';
  }
}

std::uint64_t BucketWrites::add_write(PageId first_page) {
  pending_buckets_.push_back(first_page);
  return last_numbers_[first_page] + 1;
}

void BucketWrites::finish_batch(bool has_succeeded) {
  const std::vector<PageId> buckets = std::exchange(pending_buckets_, {});
  if (!has_succeeded) return;
  total_ += buckets.size();
  for (const PageId first_page : buckets) {
    ++last_numbers_[first_page];
  }
}

}  // namespace quorate
