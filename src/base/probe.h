#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string_view>

namespace quorate {

// A process-wide count of the executions of one branch. The simulator reports probes that never
// fired, and nodes export them as metrics.
class Probe {
 public:
  // Registers the probe. name has static storage duration, as does the probe.
  explicit Probe(std::string_view name) noexcept;

  void increment() { count_.fetch_add(1, std::memory_order_relaxed); }

  // Returns the count of every probe in the program, including those that never fired.
  static std::map<std::string_view, std::uint64_t> get_counts();

 private:
  std::string_view name_;
  std::atomic<std::uint64_t> count_ = 0;
  const Probe* next_;
};

// One instance per PROBE site, constructed before main.
template <typename Site>
inline Probe probe_at_site{Site::get_name()};

}  // namespace quorate

#define PROBE(name)                                  \
  do {                                               \
    struct Site {                                    \
      static constexpr std::string_view get_name() { \
        return name;                                 \
      }                                              \
    };                                               \
    ::quorate::probe_at_site<Site>.increment();      \
  } while (false)
