#include "txn/engine.h"

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::size_t kBackgroundStackBytes = std::size_t{512} << 10U;
constexpr std::size_t kSeparatorsPerTransaction = 256;

}  // namespace

Engine::Engine(const Topology& topology, Slot slot, EngineOptions options, EventLoop& loop,
               Network& network)
    : writer_(topology, slot, options.cache_bytes, loop, network, *this),
      scheduler_(writer_),
      background_fibers_(loop, kBackgroundStackBytes) {}

void Engine::start() {
  writer_.start();
  background_fibers_.spawn([this] { post_separators(); });
}

EngineStatus Engine::get_status() const {
  return {.is_available = writer_.is_available(),
          .epoch = writer_.get_epoch(),
          .cache_bytes = writer_.get_cache().get_bytes(),
          .applied = writer_.get_applier().get_snapshot()};
}

std::unique_ptr<TransactionRunner> Engine::create_runner() {
  return std::make_unique<Runner>(writer_, scheduler_, separators_, describe_tree_);
}

bool Engine::has_ended(WriterTenure tenure) const {
  const LogApplier& applier = writer_.get_applier();
  return tenure.slot < kSlotCount && applier.get_applied(tenure.slot).position.epoch > tenure.epoch;
}

// Keeps parent pages, and so index roots, out of user transactions.
void Engine::post_separators() {
  Runner runner(writer_, scheduler_, separators_, describe_tree_);
  while (true) {
    if (!runner.post_separators(separators_.take_batch(kSeparatorsPerTransaction))) {
      PROBE("txn.dropped_separators");
    }
  }
}

}  // namespace quorate
