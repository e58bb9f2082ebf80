#pragma once

#include <chrono>
#include <cstddef>

#include "runtime/event_loop.h"

namespace quorate {

// The sizes and times at which a transaction changes its method. No value affects safety, so the
// simulator draws them for each seed.
struct TransactionLimits {
  // Beyond this many leaves, a round trip costs less than the votes that would confirm them (W10).
  std::size_t max_unconfirmed_leaf_count = 256;
  // Beyond either, an interactive transaction stops buffering.
  std::size_t max_logged_read_count = 65'536;
  std::size_t max_buffered_write_bytes = std::size_t{16} << 20U;
  // A placement of up to this many reads and writes takes a few milliseconds, and does not yield.
  std::size_t max_atomic_operation_count = 32'768;
  // A transaction on private leaves defers the derived entries after this many.
  std::size_t immediate_write_count = 32;
  // Sorting this many bytes of deferred entries takes a few milliseconds, without a yield.
  std::size_t max_deferred_write_bytes = std::size_t{4} << 20U;
  // The statements of one request share a sync point (W15) until it has this age.
  Duration max_sync_point_age = std::chrono::milliseconds(20);
  // With this many small retries on the writer, a conflict can fail a statement before the commit.
  std::size_t min_early_loss_retry_count = 4;
  // A transaction that polls for another's commit learns within this time that it cannot see it.
  Duration confirmation_interval = std::chrono::milliseconds(500);
  // A transaction that would exceed one of these claims no further row. The second counts the
  // claims of all transactions of the writer.
  std::size_t max_row_turn_count = 32'768;
  std::size_t max_writer_row_turn_count = 262'144;
};

}  // namespace quorate
