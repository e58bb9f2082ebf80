#include "platform/rocksdb_salvage.h"

#include <absl/numeric/int128.h>
#include <rocksdb/iterator.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>

#include <optional>

#include "platform/rocksdb_options.h"

namespace quorate {
namespace {

// A key, padded with zeros to kMaxKeySize, as a big-endian number.
using KeyNumber = absl::uint128;

KeyNumber convert_to_number(std::string key) {
  key.resize(KeyValueStore::kMaxKeySize);
  KeyNumber number = 0;
  for (const char byte : key) {
    number = number << 8U | static_cast<unsigned char>(byte);
  }
  return number;
}

std::string convert_to_key(KeyNumber number) {
  std::string key(KeyValueStore::kMaxKeySize, '\0');
  for (auto byte = key.rbegin(); byte != key.rend(); ++byte, number >>= 8U) {
    *byte = static_cast<char>(number);
  }
  return key;
}

std::unique_ptr<rocksdb::Iterator> seek_key(rocksdb::SstFileReader& table, const std::string& key) {
  std::unique_ptr<rocksdb::Iterator> iterator(
      table.NewIterator(create_read_options(/*fills_cache=*/false)));
  iterator->Seek(key);
  return iterator;
}

// Returns the lowest key after the damaged blocks at which a seek succeeds, if there is one in
// `keys`, whose first key leads into those blocks. RocksDB does not expose the boundaries of
// blocks, so this is an exponential search, in steps of the last byte of the longer bound.
std::optional<std::string> find_readable_key(rocksdb::SstFileReader& table,
                                             const KeyInterval& keys) {
  const std::size_t key_size =
      std::min(std::max(keys.first.size(), keys.last.size()), KeyValueStore::kMaxKeySize);
  const KeyNumber unit = KeyNumber(1)
                         << static_cast<int>(8 * (KeyValueStore::kMaxKeySize - key_size));
  const auto is_readable = [&](KeyNumber number) {
    return seek_key(table, convert_to_key(number))->status().ok();
  };
  const KeyNumber last = convert_to_number(keys.last);
  KeyNumber low = convert_to_number(keys.first);
  KeyNumber high = std::min(low + unit, last);
  for (KeyNumber step = unit; !is_readable(high); step *= 2) {
    if (high == last) return std::nullopt;
    low = std::exchange(high, std::min(high + step, last));
  }
  while (low + unit < high) {
    const KeyNumber middle = low + (((high - low) >> 1U) & ~(unit - 1));
    (is_readable(middle) ? high : low) = middle;
  }
  return low < high ? std::optional(convert_to_key(high)) : std::nullopt;
}

}  // namespace

std::vector<KeyInterval> salvage_table(const rocksdb::Options& options,
                                       const std::filesystem::path& path,
                                       const KeyInterval& key_bounds, KeyValueVisitor visit) {
  // Without a filter policy, a damaged filter does not matter.
  rocksdb::Options reader_options = options;
  reader_options.table_factory.reset(rocksdb::NewBlockBasedTableFactory());
  rocksdb::SstFileReader table(reader_options);
  if (!table.Open(path).ok()) return {key_bounds};

  std::vector<KeyInterval> lost_keys;
  for (KeyInterval rest = key_bounds;;) {
    const std::unique_ptr<rocksdb::Iterator> iterator = seek_key(table, rest.first);
    for (; iterator->Valid(); iterator->Next()) {
      visit(iterator->key().ToStringView(), iterator->value().ToStringView());
      rest.first = iterator->key().ToString() + '\0';
    }
    if (iterator->status().ok()) return lost_keys;
    const std::optional<std::string> readable_key = find_readable_key(table, rest);
    lost_keys.push_back({.first = rest.first, .last = readable_key.value_or(rest.last)});
    if (!readable_key) return lost_keys;
    rest.first = *readable_key;
  }
}

}  // namespace quorate
