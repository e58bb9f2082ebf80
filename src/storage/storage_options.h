#pragma once

#include <cstddef>

#include "protocol/node_context.h"

namespace quorate {

struct StorageOptions {
  // Set only at the first start of a new volume. Otherwise an empty disk is taken to be wiped.
  bool creates_volume = false;

  // See ForcedRestart::is_foreign.
  std::uint32_t secret_fingerprint = 0;

  // An earlier release wrote the disk, whose pages have not passed a LegacyPageCheck yet.
  bool has_unverified_pages = false;
  // The bytes of unverified pages that one request compares.
  std::size_t comparison_step_bytes = std::size_t{1} << 20U;

  // The WAL moves to another file after this many bytes.
  std::size_t wal_file_bytes = std::size_t{16} << 20U;

  // Log entries are kept in memory for lagging replicas and writers up to this total. Whoever is
  // further behind reads the cold logs, copies pages or drops its cache.
  std::size_t log_retention_bytes = std::size_t{256} << 20U;

  // Appends are refused while the chosen entries that cannot be dropped yet exceed this. It
  // must be above log_retention_bytes.
  std::size_t max_log_bytes = std::size_t{1024} << 20U;

  // While the cold logs have less space than this, entries stay in memory for longer if their
  // removal would give a third replica a gap.
  std::uint64_t min_cold_log_bytes = max_log_bytes;

  // A node that has this many gaps in a segment skips no further entries until one is filled.
  std::size_t max_gap_count = 64;

  // While the undecided attempts exceed this, a writer that has more than 1 / kSlotCount of it gets
  // no votes.
  std::size_t max_held_bytes = std::size_t{256} << 20U;

  // Committed redo is written to the page store after about this long or this many bytes.
  Duration checkpoint_interval = std::chrono::seconds(3);
  std::size_t checkpoint_bytes = std::size_t{64} << 20U;

  // The page versions that a writer could read stay for this long after its last heartbeat.
  Duration silent_writer_timeout = kMaxSnapshotAge;

  // The payload of one reply that carries log entries, unless one is larger or the reader does not
  // gain on the log. A reader has one request open per log, so this bounds how long a node that
  // catches up can stall a peer.
  std::size_t transfer_bytes = std::size_t{256} << 10U;

  // Limits how fast a node reads pages from its peers. See also RepairPacer.
  std::size_t copy_bytes_per_second = std::size_t{1024} << 20U;

  // A page of a segment with a gap is copied early once this many low bits of its version are zero.
  std::size_t hot_page_version_bits = 12;

  // How much of the page store is verified every 100 ms. It rises to 20 times this in a large
  // store.
  std::size_t scrub_bytes = std::size_t{128} << 10U;
};

}  // namespace quorate
