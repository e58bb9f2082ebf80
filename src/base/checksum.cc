#include "base/checksum.h"

#include <isa-l/crc.h>

#include <climits>

#include "base/check.h"

namespace quorate {

std::uint32_t compute_checksum(std::string_view data, std::uint32_t seed) {
  CHECK(data.size() <= INT_MAX, "size {}", data.size());
  // crc32_iscsi does not write to its buffer.
  auto* bytes = reinterpret_cast<unsigned char*>(const_cast<char*>(data.data()));
  return ~crc32_iscsi(bytes, static_cast<int>(data.size()), ~seed);
}

}  // namespace quorate
