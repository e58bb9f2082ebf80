#include "tests/simulation/runtime/simulated_disk_snapshots.h"

#include <ranges>

namespace quorate::simulation {

Result<std::vector<std::string>> SimulatedDiskSnapshots::load_names() {
  const auto names = std::views::keys(device_.image.snapshots);
  return std::vector(names.begin(), names.end());
}

void SimulatedDiskSnapshots::create_snapshot(const std::string& name, Completion<void> completion) {
  const auto copy_image = [this, name]() -> Result<void> {
    if (device_.conditions.is_full) return make_error(ErrorCode::kDiskFull, "no space left");
    auto snapshot = std::make_shared<DeviceImage>(device_.image);
    snapshot->snapshots.clear();
    const bool is_new = device_.image.snapshots.emplace(name, std::move(snapshot)).second;
    CHECK(is_new, "snapshot {} exists already", name);
    return {};
  };
  operations_.submit<void>(copy_image, std::move(completion));
}

void SimulatedDiskSnapshots::remove_snapshot(const std::string& name, Completion<void> completion) {
  const auto erase_image = [this, name]() -> Result<void> {
    device_.image.snapshots.erase(name);
    return {};
  };
  operations_.submit<void>(erase_image, std::move(completion));
}

}  // namespace quorate::simulation
