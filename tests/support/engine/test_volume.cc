#include "tests/support/engine/test_volume.h"

#include <spdlog/spdlog.h>

namespace quorate {
namespace {

using simulation::get_writer_id;

// With short latencies, few periodic tasks run per transaction.
constexpr Duration kLatency = std::chrono::microseconds(2);
constexpr Duration kCallTimeout = std::chrono::minutes(5);

simulation::ClusterOptions create_cluster_options(const TransactionLimits& limits) {
  spdlog::set_level(spdlog::level::err);
  return {.writer_count = simulation::kMaxWriterCount,
          .storage = {.wal_file_bytes = std::size_t{256} << 10U},
          .engine = {.cache_bytes = std::size_t{16} << 20U, .limits = limits}};
}

}  // namespace

TestVolume::TestVolume(const TransactionLimits& limits) : cluster_(create_cluster_options(limits)) {
  cluster_.get_network().get_conditions() = {.latency = kLatency, .jitter = kLatency};
  for (const NodeId node : cluster_.get_storage_nodes()) {
    cluster_.get_device(node).conditions.file_latency = kLatency;
    cluster_.get_device(node).conditions.store_latency = kLatency;
  }
  for (const NodeId writer : cluster_.get_writers()) {
    cluster_.crash_node(writer, simulation::CrashKind::kPowerLoss);
  }
}

Engine& TestVolume::start_writer(Slot slot) {
  CHECK(slot < simulation::kMaxWriterCount && cluster_.find_writer(get_writer_id(slot)) == nullptr);
  cluster_.start_node(get_writer_id(slot));
  Engine& engine = get_engine(slot);
  run_until([&] { return engine.is_available(); });
  return engine;
}

void TestVolume::stop_writer(Slot slot) {
  cluster_.crash_node(get_writer_id(slot));
}

void TestVolume::end_epoch(Slot slot) {
  const Engine& engine = get_engine(slot);
  const Epoch epoch = engine.get_writer_epoch().epoch;
  const auto filter = cluster_.add_filter([slot](const simulation::Envelope& envelope) {
    return envelope.sender != get_writer_id(slot);
  });
  run_until(
      [&] { return cluster_.get_observer().get_last_chosen_header(slot).position.epoch > epoch; });
  cluster_.remove_filter(filter);
  run_until([&] { return engine.is_available() && engine.get_writer_epoch().epoch > epoch; });
  replicate_commits(slot);
}

void TestVolume::replicate_commits(Slot slot) {
  const Snapshot applied = get_engine(slot).get_status().applied;
  for (const NodeId writer : cluster_.get_writers()) {
    if (const simulation::WriterProcess* const process = cluster_.find_writer(writer)) {
      run_until([&] { return process->engine.get_status().applied.includes(applied); });
    }
  }
}

void TestVolume::run_until(absl::FunctionRef<bool()> is_satisfied) {
  const auto run_fibers = [&] {
    fiber_loop_.run_until_idle();
    return is_satisfied();
  };
  CHECK(cluster_.get_scheduler().run_until(run_fibers, kCallTimeout), "the call is blocked");
}

Engine& TestVolume::get_engine(Slot slot) {
  return cluster_.find_writer(get_writer_id(slot))->engine;
}

}  // namespace quorate
