#pragma once

#include "tests/simulation/runtime/random.h"
#include "txn/transaction_limits.h"

namespace quorate::simulation {

inline TransactionLimits draw_transaction_limits(Random& random) {
  using std::chrono_literals::operator""ms;
  return {.max_unconfirmed_leaf_count = random.draw_size(1, 256),
          .max_logged_read_count = random.draw_size(4, 65'536),
          .max_buffered_write_bytes = random.draw_size(1024, std::size_t{1} << 20U),
          .max_atomic_operation_count = random.draw_size(2, 4096),
          .immediate_write_count = random.draw_size(1, 32),
          .max_deferred_write_bytes = random.draw_size(256, std::size_t{1} << 20U),
          .max_sync_point_age = random.draw_duration(1ms, 20ms),
          .min_early_loss_retry_count = random.draw_size(1, 4),
          .confirmation_interval = random.draw_duration(1ms, 500ms),
          .max_row_turn_count = random.draw_size(2, 4096),
          .max_writer_row_turn_count = random.draw_size(8, 4096)};
}

}  // namespace quorate::simulation
