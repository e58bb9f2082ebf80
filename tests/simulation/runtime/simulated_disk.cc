#include "tests/simulation/runtime/simulated_disk.h"

#include <utility>

#include "tests/support/memory_file_reader.h"

namespace quorate::simulation {

SimulatedDisk::SimulatedDisk(Scheduler& scheduler, SimulatedEventLoop& loop,
                             SimulatedDevice& device, DeviceImage::Files DeviceImage::* files)
    : device_(device),
      files_(device.image.*files),
      random_(loop.generate_random()),
      operations_(scheduler, loop, device.conditions, device.conditions.file_latency) {}

SimulatedDisk::~SimulatedDisk() {
  // A write cannot have started before an earlier removal.
  if (!writes_.empty() && removal_count_ == 0) tear_write(writes_.front());
}

Result<std::vector<std::string>> SimulatedDisk::list_files() {
  std::vector<std::string> names;
  names.reserve(files_.size());
  for (const auto& [name, contents] : files_) {
    names.push_back(name);
  }
  random_.shuffle(names);
  return names;
}

Result<std::string> SimulatedDisk::read_file(const std::string& name) {
  const auto file = files_.find(name);
  if (file == files_.end()) {
    return make_error(ErrorCode::kIoError, "file {} does not exist", name);
  }
  return file->second;
}

Result<std::uint64_t> SimulatedDisk::get_file_size(const std::string& name) {
  return files_.at(name).size();
}

void SimulatedDisk::query_file(const std::string& name, FileQuery query,
                               Completion<void> completion) {
  operations_.submit<void>(
      [this, name, query = std::move(query)]() mutable {
        return query_memory_file(files_, name, query);
      },
      std::move(completion));
}

void SimulatedDisk::write_durably(const std::string& name, std::uint64_t offset, std::string data,
                                  Completion<void> completion) {
  CHECK(offset % kDiskBlockBytes == 0 && data.size() % kDiskBlockBytes == 0,
        "unaligned write of {} bytes at offset {}", data.size(), offset);
  writes_.push_back({.name = name, .offset = offset, .data = std::move(data)});
  operations_.submit<void>([this] { return execute_write(); }, std::move(completion));
}

void SimulatedDisk::remove_file(const std::string& name, Completion<void> completion) {
  ++removal_count_;
  operations_.submit<void>(
      [this, name]() -> Result<void> {
        --removal_count_;
        files_.erase(name);
        return {};
      },
      std::move(completion));
}

Result<void> SimulatedDisk::execute_write() {
  const Write write = std::move(writes_.front());
  writes_.pop_front();
  if (device_.conditions.is_full) {
    tear_write(write);
    return make_error(ErrorCode::kDiskFull, "no space left for file {}", write.name);
  }
  write_bytes(write, 0, write.data.size());
  return {};
}

void SimulatedDisk::write_bytes(const Write& write, std::size_t begin, std::size_t size) {
  std::string& file = files_[write.name];
  if (file.size() < write.offset + begin + size) file.resize(write.offset + begin + size);
  file.replace(write.offset + begin, size, write.data, begin, size);
}

void SimulatedDisk::tear_write(const Write& write) {
  const double probability = random_.draw_one_of({0.0, 0.5, 0.9});
  for (std::size_t begin = 0; begin < write.data.size(); begin += kDiskSectorBytes) {
    if (random_.draw_bool(probability)) write_bytes(write, begin, kDiskSectorBytes);
  }
}

}  // namespace quorate::simulation
