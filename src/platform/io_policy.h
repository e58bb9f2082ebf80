#pragma once

#include <cstddef>
#include <cstdint>

// How many I/O threads an event loop uses, and how they wait. See journal/decisions/io-threads.md.

namespace quorate {

// Waking a blocked thread costs the waker about as much as executing a short query.
enum class WaitStrategy : std::uint8_t {
  kBlock,
  // Wait busily for a moment before blocking. Lowest latency, at the price of idle cores.
  kSpin,
  // Sleep for a fixed time between batches. Nobody has to wake the thread, and its batches grow.
  kPollPeriodically,
};

struct IoPlan {
  // With 0, the loop serves its sockets itself, which saves two wake-ups per round trip.
  std::size_t thread_count = 0;
  WaitStrategy wait_strategy = WaitStrategy::kBlock;

  bool operator==(const IoPlan&) const = default;
};

// Averages over the recent past.
struct IoLoad {
  // The CPU use of the loop and of its I/O threads, without spinning.
  double loop_cores = 0;
  double io_cores = 0;
  // The cores that were idle or ran this process.
  double available_cores = 0;
  // Whether client requests usually had to wait for a later iteration.
  bool has_backlog = false;
};

inline constexpr std::size_t kMaxIoThreadCount = 4;

// core_count is the number of cores that the process may use.
[[nodiscard]] IoPlan choose_io_plan(const IoLoad& load, std::size_t core_count);

// Returns whether the loop or its machine is nearly saturated, so that less work shortens queues.
[[nodiscard]] bool lacks_cpu_time(const IoLoad& load, std::size_t core_count);

}  // namespace quorate
