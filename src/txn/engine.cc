#include "txn/engine.h"

namespace quorate {

Engine::Engine(const Topology& topology, Slot slot, EngineOptions options, EventLoop& loop,
               Network& network)
    : guaranteed_snapshot_age_(options.guaranteed_snapshot_age),
      writer_(topology, slot, options.cache_bytes, loop, network, *this,
              std::move(options.monitor)),
      services_(writer_, options.spill_page_count),
      maintainer_(services_, options.merge_delay),
      shard_compactor_(services_, options.merge_delay),
      membership_controller_(services_, options.membership) {
  services_.limits = options.limits;
  services_.feed.options = options.feed;
  writer_.get_batch_timer().set_load_conditions(std::move(options.load_conditions));
  writer_.get_watcher().set_min_round_count(options.early_stream_round_count);
}

void Engine::start() {
  const MonitorScope lock = writer_.acquire_lock();
  writer_.start();
  maintainer_.start();
  shard_compactor_.start();
  feed_maintainer_.start();
  membership_controller_.start();
}

EngineStatus Engine::get_status() const {
  const MonitorScope lock = writer_.acquire_lock();
  return {.is_available = writer_.is_available(),
          .epoch = writer_.get_epoch(),
          .cache_bytes = writer_.get_reader().get_cache_bytes(),
          .applied = writer_.get_applier().get_snapshot(),
          .commit_obstacle = find_commit_obstacle(),
          .feed = feed_maintainer_.get_status()};
}

std::optional<std::string> Engine::find_commit_obstacle() const {
  if (const std::optional<Halt>& halt = get_history_guard().get_halt()) return halt->description;
  if (!writer_.is_available()) return "waiting for a storage quorum";
  return writer_.get_health().find_commit_obstacle();
}

std::unique_ptr<TransactionRunner> Engine::create_runner() {
  return std::make_unique<Runner>(services_);
}

Result<Snapshot> Engine::pin_applied_snapshot() {
  const MonitorScope lock = writer_.acquire_lock();
  return writer_.pin_applied_snapshot();
}

bool Engine::is_available() const {
  return writer_.get_reader().is_available();
}

std::vector<HotPage> Engine::get_hot_pages(std::size_t max_count) const {
  const MonitorScope lock = writer_.acquire_lock();
  return services_.conflicts.get_hot_pages(max_count);
}

Duration Engine::get_cache_lag() const {
  const MonitorScope lock = writer_.acquire_lock();
  return writer_.get_sync().get_lag();
}

bool Engine::has_write_quorums(std::uint8_t slot, TreeId tree) const {
  const MonitorScope lock = writer_.acquire_lock();
  const WriterHealth& health = writer_.get_health();
  return health.has_log_quorum(slot) && health.can_commit_to(get_segment(tree));
}

bool Engine::has_ended(WriterEpoch writer_epoch) const {
  const MonitorScope lock = writer_.acquire_lock();
  const LogApplier& applier = writer_.get_applier();
  return writer_epoch.slot < kSlotCount &&
         applier.get_applied(writer_epoch.slot).position.epoch > writer_epoch.epoch;
}

void Engine::tick() {
  services_.scheduler.tick();
  services_.row_turns.tick();
  services_.conflicts.tick();
  services_.recent_losses.remove_expired(writer_.get_context().get_time());
  services_.sync_policy.tick();
}

}  // namespace quorate
