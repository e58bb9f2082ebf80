#pragma once

// E5: the epochs of earlier releases have no ids, so replicas compare some of their entries.

#include "storage/log/commit_log.h"

namespace quorate {

// In ascending order of precedence.
enum class DigestMatch : std::uint8_t { kUnknown, kSame, kConflict };

// Returns the digests of the last commit and the last chosen commit that log has a header of.
[[nodiscard]] std::vector<EntryDigest> create_entry_digests(const CommitLog& log);

// Returns what other.entry_digests show about whether the two logs are of one cluster.
[[nodiscard]] DigestMatch compare_entry_digests(const CommitLog& log, const LogHistory& other);

}  // namespace quorate
