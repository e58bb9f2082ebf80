#pragma once

#include <cstdint>
#include <string_view>

namespace quorate {

// Returns the CRC32C of data, continuing from the checksum `seed` of preceding bytes.
std::uint32_t compute_checksum(std::string_view data, std::uint32_t seed = 0);

}  // namespace quorate
