#include "page/entry_stamp.h"

#include <array>

#include "base/codec.h"

namespace quorate {
namespace {

// In the order of EntryUse.
constexpr std::array kCounters = {&EntryStamp::write_count, &EntryStamp::exclusive_lock_count,
                                  &EntryStamp::key_lock_count, &EntryStamp::shared_lock_count,
                                  &EntryStamp::shared_leaf_version_count};

}  // namespace

void EntryStamp::record_use(EntryUse use) {
  ++(this->*kCounters.at(static_cast<std::size_t>(use)));
}

std::string encode_stamp(const EntryStamp& stamp) {
  std::string encoded_stamp = encode(stamp);
  encoded_stamp.resize(encoded_stamp.find_last_not_of('\0') + 1);
  return encoded_stamp;
}

EntryStamp decode_stamp(std::string_view encoded_stamp) {
  EntryStamp stamp;
  Decoder decoder(encoded_stamp);
  const auto read_field = [&](auto& field) { return !decoder.is_at_end() && decoder.read(field); };
  if (!read_field(stamp.insertion_epoch) || !read_field(stamp.insertion_number)) return stamp;
  for (const auto counter : kCounters) {
    if (!read_field(stamp.*counter)) break;
  }
  return stamp;
}

}  // namespace quorate
