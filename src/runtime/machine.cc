#include "runtime/machine.h"

#include <absl/strings/numbers.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "runtime/file.h"

namespace quorate {

std::uint64_t get_memory_bytes() {
  const std::uint64_t physical_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  const Result<std::string> container_limit = read_whole_file("/sys/fs/cgroup/memory.max");
  std::uint64_t limit_bytes = 0;
  if (!container_limit || !absl::SimpleAtoi(*container_limit, &limit_bytes)) return physical_bytes;
  return std::min(physical_bytes, limit_bytes);
}

std::size_t get_core_count() {
  cpu_set_t affinity;
  const std::size_t core_count = sched_getaffinity(0, sizeof affinity, &affinity) == 0
                                     ? CPU_COUNT(&affinity)
                                     : sysconf(_SC_NPROCESSORS_ONLN);
  std::istringstream container_limit(read_whole_file("/sys/fs/cgroup/cpu.max").value_or(""));
  std::size_t quota = 0;
  std::size_t period = 0;
  if (!(container_limit >> quota >> period)) return core_count;
  return std::clamp<std::size_t>(quota / period, 1, core_count);
}

}  // namespace quorate
