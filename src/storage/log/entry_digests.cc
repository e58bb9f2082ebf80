#include "storage/log/entry_digests.h"

#include "base/checksum.h"
#include "protocol/commit_time.h"

namespace quorate {
namespace {

// Every restart message is checked, and an entry can have 96 MiB.
constexpr std::size_t kMaxChecksummedBytes = 4096;

EntryDigest create_digest(const CommitLog& log, LogIndex index) {
  const EntryHeader& header = log.get_header(index);
  EntryDigest digest{.position = header.position,
                     .membership_version = header.membership_version,
                     .header_checksum = compute_checksum(encode(header))};
  if (index > log.get_base().position.index) {
    const std::string_view attempts = log.get_entry(index).attempts;
    digest.attempts_checksum = compute_checksum(attempts.substr(0, kMaxChecksummedBytes));
  }
  return digest;
}

DigestMatch compare_digest(const CommitLog& log, const EntryDigest& other, bool is_chosen) {
  const LogIndex index = other.position.index;
  if (!log.contains(other.position)) {
    // The membership versions of the chosen commits never fall.
    const EntryHeader& base = log.get_base();
    const bool has_later_membership = is_chosen && index < base.position.index &&
                                      base.kind == EntryKind::kCommit &&
                                      other.membership_version > base.membership_version;
    return has_later_membership ? DigestMatch::kConflict : DigestMatch::kUnknown;
  }
  const EntryDigest own = create_digest(log, index);
  if (own.header_checksum != other.header_checksum) return DigestMatch::kConflict;
  if (!own.attempts_checksum || !other.attempts_checksum) return DigestMatch::kUnknown;
  if (own.attempts_checksum != other.attempts_checksum) return DigestMatch::kConflict;
  // Without a commit time, the same statements yield the same entry in another cluster.
  return get_commit_time(log.get_entry(index)) == 0 ? DigestMatch::kUnknown : DigestMatch::kSame;
}

}  // namespace

std::vector<EntryDigest> create_entry_digests(const CommitLog& log) {
  std::vector<EntryDigest> digests;
  for (LogIndex index : {log.get_chosen().index, log.get_last().index}) {
    const auto is_commit = [&] { return log.get_header(index).kind == EntryKind::kCommit; };
    while (index > log.get_base().position.index && !is_commit()) {
      --index;
    }
    if (is_commit()) digests.push_back(create_digest(log, index));
  }
  return digests;
}

DigestMatch compare_entry_digests(const CommitLog& log, const LogHistory& other) {
  DigestMatch match = DigestMatch::kUnknown;
  for (const EntryDigest& digest : other.entry_digests) {
    const bool is_chosen = digest.position.index <= other.chosen_index;
    match = std::max(match, compare_digest(log, digest, is_chosen));
  }
  return match;
}

}  // namespace quorate
