#include <array>

#include "tests/simulation/faults/fault_kinds.h"

namespace quorate::simulation {
namespace {

constexpr Duration kBriefDowntime = 100ms;

// After a brief downtime, messages of the previous process are still in flight.
Duration draw_downtime(FaultContext& context) {
  return context.random.draw_bool(0.8) ? context.draw_duration()
                                       : context.random.draw_jitter(kBriefDowntime);
}

void restart_target(FaultContext& context, NodeId target) {
  restart_node(context, target, draw_downtime(context));
}

void restart_writer(FaultContext& context, NodeId target) {
  restart_target(context, context.draw_writer(target));
}

void restart_all_writers(FaultContext& context, NodeId /*target*/) {
  for (const NodeId node : context.cluster.get_writers()) {
    restart_target(context, node);
  }
}

void restart_storage_nodes(FaultContext& context, NodeId target) {
  for (const NodeId node : context.draw_storage_nodes(target, kReplicaCount)) {
    restart_target(context, node);
  }
}

void restart_damaged_storage_nodes(FaultContext& context, NodeId target) {
  for (const NodeId node : context.draw_storage_nodes(target, 3)) {
    restart_target(context, node);
    damage_device(context, node);
  }
}

void cut_all_power(FaultContext& context, NodeId target) {
  for (const NodeId node : context.cluster.get_all_nodes()) {
    context.cluster.crash_node(node, CrashKind::kPowerLoss);
  }
  if (context.random.draw_bool()) {
    for (const NodeId node : context.draw_storage_nodes(target, 3)) {
      damage_device(context, node);
    }
  }
  for (const NodeId node : context.cluster.get_storage_nodes()) {
    restart_target(context, node);
  }
  restart_all_writers(context, target);
}

void pause_process(FaultContext& context, NodeId target) {
  Process* const process = context.cluster.find_process(target);
  const Duration duration = context.draw_duration();
  if (process == nullptr || process->loop.is_paused()) return;
  SimulatedEventLoop& loop = process->loop;
  loop.set_paused(true);
  context.schedule_repair(duration, loop.bind_to_lifetime([&loop] { loop.set_paused(false); }));
}

void pause_writer(FaultContext& context, NodeId target) {
  pause_process(context, context.draw_writer(target));
}

void overload_processes(FaultContext& context, NodeId target) {
  const bool affects_all = context.random.draw_bool(0.3);
  const Duration delay = context.random.draw_duration(1ms, 50ms);
  const Duration duration = context.draw_duration();
  for (const NodeId node : context.cluster.get_all_nodes()) {
    Process* const process = context.cluster.find_process(node);
    if (process == nullptr || (node != target && !affects_all)) continue;
    SimulatedEventLoop& loop = process->loop;
    loop.set_max_scheduling_delay(delay);
    context.schedule_repair(duration, loop.bind_to_lifetime([&loop] {
      loop.set_max_scheduling_delay(SimulatedEventLoop::kDefaultMaxSchedulingDelay);
    }));
  }
}

void step_wall_clock(FaultContext& context, NodeId target) {
  Process* const process = context.cluster.find_process(context.draw_writer(target));
  const Duration step = context.random.draw_duration(1ms, std::chrono::days(1));
  if (process != nullptr) process->loop.step_wall_clock(context.random.draw_bool() ? step : -step);
}

// The rival takes the slot only while the first process is silent.
void start_rival_writer(FaultContext& context, NodeId target) {
  const Slot slot = get_slot(context.draw_writer(target));
  if (context.random.draw_bool(0.3)) {
    restart_node(context, get_writer_id(slot), {});
  } else if (context.random.draw_bool()) {
    pause_process(context, get_writer_id(slot));
  }
  context.cluster.start_node(get_rival_writer_id(slot));
  context.schedule_repair(context.random.draw_duration(500ms, 6s), [&context, slot] {
    context.cluster.crash_node(get_rival_writer_id(slot));
  });
}

}  // namespace

void restart_node(FaultContext& context, NodeId node, Duration downtime) {
  context.cluster.crash_node(node,
                             context.random.draw_one_of({CrashKind::kKill, CrashKind::kPowerLoss}));
  if (is_rival_writer(node)) return;
  context.schedule_repair(downtime, [&context, node] { context.cluster.start_node(node); });
}

std::span<const FaultKind> get_process_faults() {
  static constexpr std::array kFaults = {
      FaultKind{"restart_target", restart_target, 2},
      FaultKind{"restart_writer", restart_writer, 1},
      FaultKind{"restart_all_writers", restart_all_writers, 0.2},
      FaultKind{"restart_storage_nodes", restart_storage_nodes, 1},
      FaultKind{"restart_damaged_storage_nodes", restart_damaged_storage_nodes, 2},
      FaultKind{"cut_all_power", cut_all_power, 0.3},
      FaultKind{"pause_process", pause_process, 1},
      FaultKind{"pause_writer", pause_writer, 0.7},
      FaultKind{"start_rival_writer", start_rival_writer, 0.5},
      FaultKind{"step_wall_clock", step_wall_clock, 0.5, true},
      FaultKind{"overload_processes", overload_processes, 0.5, true},
  };
  return kFaults;
}

}  // namespace quorate::simulation
