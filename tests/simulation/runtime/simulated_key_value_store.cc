#include "tests/simulation/runtime/simulated_key_value_store.h"

#include <utility>

namespace quorate::simulation {
namespace {

constexpr std::size_t kReaderCount = 4;
constexpr double kMergeProbability = 0.3;

std::string merge_values(const KeyValueStore::MergeFunction& merge,
                         std::span<const std::string> values) {
  return merge(std::vector<std::string_view>(values.begin(), values.end()));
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

  void erase_range(std::string_view begin, std::string_view end) override {
    erased_ranges.emplace_back(begin, end);
  }

  std::vector<Update> updates;
  std::vector<std::pair<std::string, std::string>> erased_ranges;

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

void SimulatedKeyValueStore::open(MergeFunction merge, bool discards_contents,
                                  Completion<void> completion) {
  merge_ = std::move(merge);
  writes_.submit<void>(
      [this, discards_contents]() -> Result<void> {
        DeviceImage& image = device_.image;
        if (discards_contents) image = {.files = std::move(image.files)};
        if (image.is_store_corrupt) return make_error(ErrorCode::kDataCorrupted, "corrupt store");
        if (device_.conditions.is_full) return make_error(ErrorCode::kDiskFull, "no space left");
        is_open_ = true;
        return {};
      },
      std::move(completion));
}

void SimulatedKeyValueStore::write(absl::AnyInvocable<void(Batch&)> fill,
                                   Completion<void> completion) {
  CHECK(is_open_);
  writes_.submit<void>([this, fill = std::move(fill)]() mutable { return execute_write(fill); },
                       std::move(completion));
}

void SimulatedKeyValueStore::read(std::string key, Completion<std::string> completion) {
  CHECK(is_open_);
  random_.draw_element(readers_).submit<std::string>(
      [this, key = std::move(key)] { return read_value(key); }, std::move(completion));
}

void SimulatedKeyValueStore::scan(std::string begin, std::string end, std::size_t byte_limit,
                                  Completion<std::vector<KeyValue>> completion) {
  CHECK(is_open_);
  random_.draw_element(readers_).submit<std::vector<KeyValue>>(
      [this, begin = std::move(begin), end = std::move(end), byte_limit] {
        return execute_scan(begin, end, byte_limit);
      },
      std::move(completion));
}

Result<void> SimulatedKeyValueStore::execute_write(absl::AnyInvocable<void(Batch&)>& fill) {
  RecordingBatch batch;
  fill(batch);
  if (device_.conditions.is_full) return make_error(ErrorCode::kDiskFull, "no space left");
  for (const auto& [begin, end] : batch.erased_ranges) {
    DeviceImage& image = device_.image;
    image.store_entries.erase(image.store_entries.lower_bound(begin),
                              image.store_entries.lower_bound(end));
    image.corrupt_keys.erase(image.corrupt_keys.lower_bound(begin),
                             image.corrupt_keys.lower_bound(end));
  }
  for (RecordingBatch::Update& update : batch.updates) {
    DeviceImage::StoreEntry& entry = device_.image.store_entries[update.entry.key];
    if (!update.is_merge) entry.values.clear();
    entry.values.push_back(std::move(update.entry.value));
    entry.has_merge_operand = update.is_merge;
    if (update.is_eager) entry = {.values = {merge_values(merge_, entry.values)}};
    if (entry.has_merge_operand && random_.draw_bool(kMergeProbability)) {
      merge_random_run(entry.values);
    }
  }
  return {};
}

Result<std::vector<KeyValue>> SimulatedKeyValueStore::execute_scan(const std::string& begin,
                                                                   const std::string& end,
                                                                   std::size_t byte_limit) {
  const auto& entries = device_.image.store_entries;
  std::vector<KeyValue> result;
  std::size_t byte_count = 0;
  for (auto entry = entries.lower_bound(begin);
       entry != entries.end() && entry->first < end && byte_count <= byte_limit; ++entry) {
    std::string value = TRY(read_value(entry->first));
    byte_count += entry->first.size() + value.size();
    result.push_back({entry->first, std::move(value)});
  }
  return result;
}

Result<std::string> SimulatedKeyValueStore::read_value(const std::string& key) {
  if (device_.image.corrupt_keys.contains(key)) {
    return make_error(ErrorCode::kDataCorrupted, "block checksum mismatch");
  }
  const auto found = device_.image.store_entries.find(key);
  if (found == device_.image.store_entries.end()) return "";
  const DeviceImage::StoreEntry& entry = found->second;
  return entry.has_merge_operand ? merge_values(merge_, entry.values) : entry.values.front();
}

void SimulatedKeyValueStore::merge_random_run(std::vector<std::string>& values) {
  const std::size_t first = random_.draw_index(values.size());
  const std::span run =
      std::span(values).subspan(first, random_.draw_between(1, values.size() - first));
  values[first] = merge_values(merge_, run);
  values.erase(values.begin() + first + 1, values.begin() + first + run.size());
}

}  // namespace quorate::simulation
