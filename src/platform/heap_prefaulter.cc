#include "platform/heap_prefaulter.h"

#include <jemalloc/jemalloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "base/check.h"
#include "base/probe.h"

// Null in a program that does not link jemalloc.
#pragma weak mallctl
#pragma weak mallocx
#pragma weak dallocx

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

constexpr std::size_t kBlockBytes = std::size_t{1} << 20U;
constexpr std::size_t kReservedBlockCount = 4;
constexpr std::size_t kSmallPageBytes = 4096;
// The interval between checks doubles while no heap grows.
constexpr auto kMinInterval = 5ms;
constexpr auto kMaxInterval = 160ms;

bool is_resident(void* block) {
  std::array<unsigned char, kBlockBytes / kSmallPageBytes> states{};
  // With larger pages, a block may be misaligned, and then counts as resident.
  if (mincore(block, kBlockBytes, states.data()) != 0) return true;
  const std::size_t page_count = kBlockBytes / static_cast<std::size_t>(getpagesize());
  return std::all_of(states.begin(), states.begin() + static_cast<std::ptrdiff_t>(page_count),
                     [](unsigned char state) { return (state & 1U) != 0; });
}

// jemalloc reuses freed memory before new memory, so it suffices to allocate, touch and free the
// reserve. Returns whether any of it was not resident.
bool refill_reserve(unsigned arena_index) {
  // NOLINTNEXTLINE(*-signed-bitwise): jemalloc's flags are signed.
  const int flags =
      MALLOCX_ARENA(arena_index) | MALLOCX_TCACHE_NONE | MALLOCX_ALIGN(kSmallPageBytes);
  std::array<void*, kReservedBlockCount> blocks{};
  std::ranges::generate(blocks, [&] { return mallocx(kBlockBytes, flags); });
  std::vector<void*> new_blocks;
  // The resident blocks must be available while the others are touched.
  for (void* const block : blocks) {
    if (block == nullptr) continue;
    if (is_resident(block)) {
      dallocx(block, flags);
    } else {
      new_blocks.push_back(block);
    }
  }
  for (void* const block : new_blocks) {
    PROBE("heap.prefaulted_block");
    for (std::size_t offset = 0; offset < kBlockBytes; offset += kSmallPageBytes) {
      static_cast<volatile char*>(block)[offset] = 0;
    }
    dallocx(block, flags);
  }
  return !new_blocks.empty();
}

// Lives until the process exits.
class HeapPrefaulter {
 public:
  HeapPrefaulter() {
    // The thread must not receive the signals that an event loop handles.
    sigset_t all_signals{};
    sigset_t previous_signals{};
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
    std::thread([this] { refill_reserves(); }).detach();
    pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  }

  void add_arena(unsigned arena_index) {
    const std::lock_guard lock(mutex_);
    arena_indexes_.insert(arena_index);
  }

 private:
  std::vector<unsigned> list_arenas() {
    const std::lock_guard lock(mutex_);
    return {arena_indexes_.begin(), arena_indexes_.end()};
  }

  [[noreturn]] void refill_reserves() {
    pthread_setname_np(pthread_self(), "prefault");
    for (auto interval = kMaxInterval;;) {
      std::this_thread::sleep_for(interval);
      const bool has_grown = std::ranges::count_if(list_arenas(), refill_reserve) > 0;
      interval = has_grown ? kMinInterval : std::min(2 * interval, kMaxInterval);
    }
  }

  std::mutex mutex_;
  // Guarded by mutex_.
  std::set<unsigned> arena_indexes_;
};

}  // namespace

void enable_heap_prefaulting() {
  if (&mallctl == nullptr) return;
  unsigned arena_index = 0;
  std::size_t size = sizeof(arena_index);
  CHECK(mallctl("thread.arena", &arena_index, &size, nullptr, 0) == 0);
  static auto* const prefaulter = new HeapPrefaulter();
  prefaulter->add_arena(arena_index);
}

}  // namespace quorate
