#include "tests/simulation/runtime/simulated_key_value_store.h"

#include <utility>

namespace quorate::simulation {
namespace {

constexpr std::size_t kReaderCount = 4;
constexpr double kMergeProbability = 0.3;

std::string merge_values(const KeyValueStore::MergeFunction& merge, std::string_view key,
                         std::span<const std::string> values) {
  return merge(key, std::vector<std::string_view>(values.begin(), values.end()));
}

}  // namespace

class SimulatedKeyValueStore::RecordingBatch final : public Batch {
 public:
  struct Update {
    KeyValue entry;
    bool is_merge = false;
    bool is_eager = false;
  };

  void put(std::string_view key, std::string_view value) override { add(key, value, false); }
  void merge(std::string_view key, std::string_view value) override { add(key, value, true); }
  void merge_eagerly(std::string_view key, std::string_view value) override {
    merge(key, value);
    updates.back().is_eager = true;
  }

  std::vector<Update> updates;

 private:
  void add(std::string_view key, std::string_view value, bool is_merge) {
    CHECK(updates.empty() || updates.back().entry.key < key, "batch keys are not ascending");
    updates.push_back({{std::string(key), std::string(value)}, is_merge});
  }
};

SimulatedKeyValueStore::SimulatedKeyValueStore(Scheduler& scheduler, SimulatedEventLoop& loop,
                                               SimulatedDevice& device)
    : device_(device),
      random_(loop.generate_random()),
      writes_(scheduler, loop, device.conditions, device.conditions.store_latency) {
  while (readers_.size() < kReaderCount) {
    readers_.emplace_back(scheduler, loop, device.conditions, device.conditions.file_latency);
  }
}

void SimulatedKeyValueStore::open(MergeFunction merge,
                                  Completion<std::vector<KeyInterval>> completion) {
  merge_ = std::move(merge);
  writes_.submit<std::vector<KeyInterval>>([this] { return execute_open(); },
                                           std::move(completion));
}

Result<std::vector<KeyInterval>> SimulatedKeyValueStore::execute_open() {
  if (device_.conditions.is_full) return make_error(ErrorCode::kDiskFull, "no space left");
  DeviceImage& image = device_.image;
  if (std::exchange(image.is_store_corrupt, false)) {
    image.lost_keys.push_back(get_all_keys());
    const double loss_probability = random_.draw_one_of({0.0, 0.1, 0.5, 1.0});
    for (const auto& [key, entry] : std::map(image.store_entries)) {
      if (random_.draw_bool(loss_probability)) lose_store_values(image, key, random_);
    }
  }
  for (const std::string& key : std::exchange(image.corrupt_keys, {})) {
    image.lost_keys.push_back({.first = key, .last = key});
    lose_store_values(image, key, random_);
  }
  is_open_ = true;
  return image.lost_keys;
}

void SimulatedKeyValueStore::clear_quarantine(Completion<void> completion) {
  const auto clear = [this]() -> Result<void> {
    device_.image.lost_keys.clear();
    return {};
  };
  writes_.submit<void>(clear, std::move(completion));
}

void SimulatedKeyValueStore::write(absl::AnyInvocable<void(Batch&)> fill,
                                   Completion<void> completion) {
  CHECK(is_open_);
  writes_.submit<void>([this, fill = std::move(fill)]() mutable { return execute_write(fill); },
                       std::move(completion));
}

void SimulatedKeyValueStore::erase_range(std::string begin, std::string end,
                                         Completion<void> completion) {
  CHECK(is_open_);
  auto erase = [this, begin = std::move(begin), end = std::move(end)]() -> Result<void> {
    if (device_.conditions.is_full) return make_error(ErrorCode::kDiskFull, "no space left");
    DeviceImage& image = device_.image;
    const auto erase_keys = [&](auto& keys) {
      keys.erase(keys.lower_bound(begin), keys.lower_bound(end));
    };
    erase_keys(image.store_entries);
    erase_keys(image.corrupt_keys);
    erase_keys(image.omitted_keys);
    return {};
  };
  writes_.submit<void>(std::move(erase), std::move(completion));
}

// execute_write has erased them already.
void SimulatedKeyValueStore::purge_replaced_values(Completion<void> completion) {
  writes_.submit<void>([] { return Result<void>(); }, std::move(completion));
}

void SimulatedKeyValueStore::read(Query query, Completion<void> completion) {
  CHECK(is_open_);
  random_.draw_element(readers_).submit<void>(
      [this, query = std::move(query)]() mutable { return query(*this); }, std::move(completion));
}

Result<void> SimulatedKeyValueStore::execute_write(absl::AnyInvocable<void(Batch&)>& fill) {
  RecordingBatch batch;
  fill(batch);
  if (device_.conditions.is_full) return make_error(ErrorCode::kDiskFull, "no space left");
  for (RecordingBatch::Update& update : batch.updates) {
    DeviceImage::StoreEntry& entry = device_.image.store_entries[update.entry.key];
    if (!update.is_merge) entry.values.clear();
    entry.values.push_back(std::move(update.entry.value));
    entry.has_merge_operand = update.is_merge;
    if (update.is_eager) entry = {.values = {merge_values(merge_, update.entry.key, entry.values)}};
    if (entry.has_merge_operand && random_.draw_bool(kMergeProbability)) {
      merge_random_run(update.entry.key, entry.values);
    }
  }
  return {};
}

Result<std::vector<KeyValue>> SimulatedKeyValueStore::scan(const std::string& begin,
                                                           const std::string& end,
                                                           std::size_t byte_limit) {
  const auto& entries = device_.image.store_entries;
  std::vector<KeyValue> result;
  std::size_t byte_count = 0;
  for (auto entry = entries.lower_bound(begin);
       entry != entries.end() && entry->first < end && byte_count <= byte_limit; ++entry) {
    std::string value = TRY(read(entry->first));
    byte_count += entry->first.size() + value.size();
    result.push_back({entry->first, std::move(value)});
  }
  return result;
}

Result<std::string> SimulatedKeyValueStore::read(const std::string& key) {
  if (device_.image.corrupt_keys.contains(key)) {
    return make_error(ErrorCode::kDataCorrupted, "block checksum mismatch");
  }
  const auto found = device_.image.store_entries.find(key);
  if (found == device_.image.store_entries.end()) return "";
  const DeviceImage::StoreEntry& entry = found->second;
  return entry.has_merge_operand ? merge_values(merge_, key, entry.values) : entry.values.front();
}

void SimulatedKeyValueStore::merge_random_run(const std::string& key,
                                              std::vector<std::string>& values) {
  const std::size_t first = random_.draw_index(values.size());
  const std::span run =
      std::span(values).subspan(first, random_.draw_between(1, values.size() - first));
  values[first] = merge_values(merge_, key, run);
  values.erase(values.begin() + first + 1, values.begin() + first + run.size());
}

}  // namespace quorate::simulation
