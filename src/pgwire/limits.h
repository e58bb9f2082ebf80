#pragma once

// Each limit is listed in docs/clients.md.

#include <cstddef>

namespace quorate::pgwire {

inline constexpr std::size_t kMebibyte = std::size_t{1} << 20U;

// Applies until the client has authenticated, and afterwards to messages that carry no data.
inline constexpr std::size_t kMaxSmallMessageBytes = 10'000;
inline constexpr std::size_t kMaxMessageBytes = 256 * kMebibyte;

// A pipeline that is longer without a Sync runs in pieces, as an interactive transaction.
inline constexpr std::size_t kMaxBatchBytes = 16 * kMebibyte;

// Output that waits for the commit of a one-shot transaction.
inline constexpr std::size_t kMaxWithheldBytes = 512 * kMebibyte;

}  // namespace quorate::pgwire
