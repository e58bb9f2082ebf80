#include "runtime/machine.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <iterator>
#include <numeric>
#include <sstream>

#include "base/check.h"
#include "runtime/file.h"

namespace quorate {
namespace {

// /proc/stat counts in units of 10 ms.
constexpr Duration kCoreMeterInterval = std::chrono::milliseconds(200);
constexpr int kMinCoreCountToReserveOne = 16;

cpu_set_t get_affinity() {
  cpu_set_t affinity{};
  sched_getaffinity(0, sizeof affinity, &affinity);
  return affinity;
}

// Sums the idle and iowait columns of the lines "cpu<index> user nice system idle iowait ...".
double read_idle_seconds() {
  const cpu_set_t affinity = get_affinity();
  const std::string statistics = read_whole_file("/proc/stat").value_or("");
  double tick_count = 0;
  for (const absl::string_view line : absl::StrSplit(statistics, '\n')) {
    if (!absl::StartsWith(line, "cpu")) break;
    const std::vector<absl::string_view> fields = absl::StrSplit(line.substr(3), ' ');
    std::size_t core_index = 0;
    double idle = 0;
    double iowait = 0;
    if (fields.size() > 5 && absl::SimpleAtoi(fields[0], &core_index) &&
        CPU_ISSET(core_index, &affinity) && absl::SimpleAtod(fields[4], &idle) &&
        absl::SimpleAtod(fields[5], &iowait)) {
      tick_count += idle + iowait;
    }
  }
  return tick_count / static_cast<double>(sysconf(_SC_CLK_TCK));
}

}  // namespace

std::uint64_t get_memory_bytes() {
  const std::uint64_t physical_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  const Result<std::string> container_limit = read_whole_file("/sys/fs/cgroup/memory.max");
  std::uint64_t limit_bytes = 0;
  if (!container_limit || !absl::SimpleAtoi(*container_limit, &limit_bytes)) return physical_bytes;
  return std::min(physical_bytes, limit_bytes);
}

std::size_t get_core_count() {
  const cpu_set_t affinity = get_affinity();
  const std::size_t core_count = std::max(CPU_COUNT(&affinity), 1);
  std::istringstream container_limit(read_whole_file("/sys/fs/cgroup/cpu.max").value_or(""));
  std::size_t quota = 0;
  std::size_t period = 0;
  if (!(container_limit >> quota >> period)) return core_count;
  return std::clamp<std::size_t>(quota / period, 1, core_count);
}

std::optional<std::size_t> find_disk_interrupt_core(std::string_view statistics) {
  std::istringstream words{std::string(statistics)};
  for (std::string word; words >> word && word != "BLOCK:";) {
  }
  const std::vector<std::uint64_t> counts(std::istream_iterator<std::uint64_t>(words), {});
  const auto highest = std::ranges::max_element(counts);
  if (counts.empty() || *highest <= std::reduce(counts.begin(), counts.end()) / 2) {
    return std::nullopt;
  }
  return highest - counts.begin();
}

cpu_set_t choose_event_loop_affinity() {
  cpu_set_t affinity = get_affinity();
  const auto core = find_disk_interrupt_core(read_whole_file("/proc/softirqs").value_or(""));
  if (core && CPU_COUNT(&affinity) >= kMinCoreCountToReserveOne) CPU_CLR(*core, &affinity);
  return affinity;
}

std::chrono::nanoseconds read_cpu_time(pthread_t thread) {
  clockid_t clock = 0;
  timespec time{};
  CHECK(pthread_getcpuclockid(thread, &clock) == 0 && clock_gettime(clock, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

double AvailableCoreMeter::measure(MonotonicTime now) {
  if (interval_start_ && now - *interval_start_ < kCoreMeterInterval) return available_cores_;
  const double available_seconds =
      read_idle_seconds() + (static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  if (interval_start_) {
    available_cores_ = (available_seconds - available_seconds_at_start_) /
                       std::chrono::duration<double>(now - *interval_start_).count();
  }
  interval_start_ = now;
  available_seconds_at_start_ = available_seconds;
  return available_cores_;
}

}  // namespace quorate
