#include "base/probe.h"

#include <utility>

namespace quorate {
namespace {

constinit const Probe* first_probe = nullptr;

}  // namespace

Probe::Probe(std::string_view name) noexcept
    : name_(name), next_(std::exchange(first_probe, this)) {}

std::map<std::string_view, std::uint64_t> Probe::get_counts() {
  std::map<std::string_view, std::uint64_t> counts;
  for (const Probe* probe = first_probe; probe != nullptr; probe = probe->next_) {
    counts[probe->name_] += probe->count_.load(std::memory_order_relaxed);
  }
  return counts;
}

}  // namespace quorate
