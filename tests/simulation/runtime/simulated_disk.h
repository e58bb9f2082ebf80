#pragma once

#include <deque>
#include <string>
#include <vector>

#include "runtime/disk.h"
#include "tests/simulation/runtime/simulated_device.h"

namespace quorate::simulation {

// The files of a device as one process sees them. Destruction is a crash: it tears the write in
// progress and loses those queued behind it.
class SimulatedDisk final : public Disk {
 public:
  SimulatedDisk(Scheduler& scheduler, SimulatedEventLoop& loop, SimulatedDevice& device,
                DeviceImage::Files DeviceImage::* files = &DeviceImage::files);
  SimulatedDisk(const SimulatedDisk&) = delete;
  SimulatedDisk& operator=(const SimulatedDisk&) = delete;
  ~SimulatedDisk() override;

  Result<std::vector<std::string>> list_files() override;
  Result<std::string> read_file(const std::string& name) override;
  Result<std::uint64_t> get_file_size(const std::string& name) override;
  void query_file(const std::string& name, FileQuery query, Completion<void> completion) override;
  void write_durably(const std::string& name, std::uint64_t offset, std::string data,
                     Completion<void> completion) override;
  void remove_file(const std::string& name, Completion<void> completion) override;

 private:
  struct Write {
    std::string name;
    std::uint64_t offset = 0;
    std::string data;
  };

  Result<void> execute_write();
  void write_bytes(const Write& write, std::size_t begin, std::size_t size);
  void tear_write(const Write& write);

  SimulatedDevice& device_;
  DeviceImage::Files& files_;
  Random random_;
  OperationQueue operations_;
  // The writes that have not taken effect, oldest first.
  std::deque<Write> writes_;
  // The number of removals that have not taken effect.
  std::size_t removal_count_ = 0;
};

}  // namespace quorate::simulation
