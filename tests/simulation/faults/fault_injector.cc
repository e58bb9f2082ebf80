#include "tests/simulation/faults/fault_injector.h"

namespace quorate::simulation {
namespace {

constexpr std::size_t kMaxOldImageCount = 3;

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, Random random, FaultProfile profile)
    : mean_interval_(random.draw_duration(20ms, 600ms)),
      // Frequent faults are mostly short, because a cluster that is down throughout tests little.
      context_(cluster, random.fork(),
               std::min<Duration>(mean_interval_ * random.draw_size(10, 100), 8s)),
      trigger_probability_(random.draw_one_of({0.0, 0.5, 0.9})) {
  if (profile == FaultProfile::kNone) return;
  for (const auto kinds :
       {get_process_faults(), get_network_faults(), get_device_faults(), get_store_faults()}) {
    std::ranges::copy_if(kinds, std::back_inserter(kinds_), [&](const FaultKind& kind) {
      return kind.is_slowness || profile == FaultProfile::kAll;
    });
  }
  if (cluster.get_options().changes_membership) {
    std::ranges::copy(get_membership_faults(), std::back_inserter(kinds_));
  }
  weights_ = random.draw_swarm_weights(kinds_);
  if (profile == FaultProfile::kAll) {
    interruption_probability_ = random.draw_one_of({0.0, 0.1, 0.4});
  }
  cluster.add_filter([this](const Envelope& envelope) {
    check_triggers(envelope);
    return true;
  });
  schedule_step();
}

void FaultInjector::stop() {
  is_stopped_ = true;
  triggers_.clear();
  context_.cluster.get_scheduler().print_trace("faults end");
  // An interrupted sender's crash may be due at this instant.
  context_.cluster.get_scheduler().run_for({});
  context_.repair_all();
}

void FaultInjector::schedule_step() {
  context_.cluster.get_scheduler().schedule(context_.random.draw_jitter(2 * mean_interval_),
                                            [this] {
                                              if (is_stopped_) return;
                                              run_step();
                                              schedule_step();
                                            });
}

void FaultInjector::run_step() {
  Random& random = context_.random;
  save_old_images();
  if (random.draw_bool(trigger_probability_)) {
    triggers_.push_back({.type_index = random.draw_index(std::variant_size_v<Message>),
                         .skip_count = random.draw_size(1, 30) - 1});
  } else {
    inject_fault(random.draw_element(random.draw_bool(0.6) ? context_.cluster.get_storage_nodes()
                                                           : context_.cluster.get_writers()));
  }
}

void FaultInjector::save_old_images() {
  for (const NodeId node : context_.cluster.get_storage_nodes()) {
    std::vector<DeviceImage>& images = context_.old_images[node];
    if (!images.empty() && !context_.random.draw_bool(0.1)) continue;
    if (images.size() == kMaxOldImageCount) images.erase(images.begin() + 1);
    images.push_back(context_.cluster.get_device(node).image);
  }
}

void FaultInjector::check_triggers(const Envelope& envelope) {
  const auto trigger = std::ranges::find(triggers_, envelope.message.index(), &Trigger::type_index);
  if (trigger == triggers_.end() || trigger->skip_count-- > 0) return;
  triggers_.erase(trigger);
  Random& random = context_.random;
  Scheduler& scheduler = context_.cluster.get_scheduler();
  if (random.draw_bool(interruption_probability_)) {
    ++fault_counts_["crash_during_output"];
    context_.cluster.get_network().detach(envelope.sender);
    scheduler.schedule({}, [this, node = envelope.sender] {
      restart_node(context_, node, context_.random.draw_duration(100us, 100ms));
      if (is_storage_node(node) && context_.random.draw_bool(0.3)) damage_device(context_, node);
    });
    return;
  }
  const NodeId target = random.draw_one_of({envelope.sender, envelope.destination});
  scheduler.schedule(random.draw_bool() ? Duration() : random.draw_jitter(2ms), [this, target] {
    if (!is_stopped_) inject_fault(target);
  });
}

void FaultInjector::inject_fault(NodeId target) {
  const FaultKind& kind = kinds_[context_.random.draw_weighted_index(weights_)];
  context_.cluster.get_scheduler().print_trace("fault {} with target {}", kind.name,
                                               get_node_index(target));
  ++fault_counts_[kind.name];
  kind.inject(context_, target);
}

}  // namespace quorate::simulation
