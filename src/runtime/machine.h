#pragma once

#include <cstddef>
#include <cstdint>

// The resources that this process may use, within the limits of its container.

namespace quorate {

[[nodiscard]] std::uint64_t get_memory_bytes();

// Also respects the CPU affinity. At least 1.
[[nodiscard]] std::size_t get_core_count();

}  // namespace quorate
