#include "tests/simulation/runtime/simulated_device.h"

#include <utility>

namespace quorate::simulation {
namespace {

constexpr Duration kHangPollInterval = 10ms;

}  // namespace

void lose_store_values(DeviceImage& image, const std::string& key, Random& random) {
  std::vector<std::string>& values = image.store_entries[key].values;
  std::erase_if(values, [&](const std::string& /*value*/) { return random.draw_bool(0.7); });
  if (values.empty()) image.store_entries.erase(key);
}

void OperationQueue::schedule_step() {
  const Duration half_latency = std::max(latency_ / 2, 1us);
  const Duration delay =
      conditions_.is_hung ? kHangPollInterval
                          : half_latency + Duration(loop_.generate_random() % half_latency.count());
  scheduler_.schedule(delay, loop_.bind_to_lifetime([this] { run_step(); }));
}

void OperationQueue::run_step() {
  if (!conditions_.is_hung) {
    if (completion_) {
      loop_.post(std::exchange(completion_, nullptr));
      operations_.pop_front();
    } else {
      completion_ = operations_.front()();
    }
  }
  if (!operations_.empty()) schedule_step();
}

}  // namespace quorate::simulation
