#include "writer/thread_page_cache.h"

#include <algorithm>
#include <bit>

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::size_t kMinSlotCount = 16;
constexpr std::size_t kMaxSlotCount = 512;
// An invalid copy retains the cells of its version, which the shared cache does not count.
constexpr std::size_t kSharedPagesPerSlot = 32;
// One transaction reads a leaf that it writes fewer times.
constexpr std::uint8_t kReadsPerCopy = 8;

}  // namespace

ThreadPageCache::ThreadPageCache(const PageTable& table, std::size_t capacity_pages)
    : table_(table),
      slots_(std::bit_floor(
          std::clamp(capacity_pages / kSharedPagesPerSlot, kMinSlotCount, kMaxSlotCount))),
      shift_(std::countl_zero(slots_.size() - 1)) {}

void ThreadPageCache::record_shared_read(PageId page, const PageEntry& entry) {
  const CommittedPage& newest = entry.newest;
  if (!newest.image || entry.find_newest_write() != nullptr) return;
  Slot& slot = get_slot(page);
  if (slot.page != page && slot.read_count > 0) {
    --slot.read_count;
    return;
  }
  if (slot.page != page || slot.copy.version != newest.version) {
    slot = {.page = page, .copy = {.version = newest.version}};
  }
  if (slot.read_count < kReadsPerCopy) ++slot.read_count;
  if (slot.read_count < kReadsPerCopy) return;
  if (!slot.copy.image) {
    PROBE("cache.copied_page_for_thread");
    slot.copy.image = new Page(*newest.image);
  }
  slot.copy.origin = newest.origin;
  slot.generation = table_.get_copy_generation(page);
  entry.has_thread_copies = true;
}

}  // namespace quorate
