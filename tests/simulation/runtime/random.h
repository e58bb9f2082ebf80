#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>
#include <vector>

#include "base/check.h"
#include "runtime/event_loop.h"

namespace quorate::simulation {

// A seeded source of random decisions. Each component forks its own, so that a change in the
// number of decisions of one does not change those of another.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  Random fork() { return Random(engine_()); }

  std::uint64_t draw_bits() { return engine_(); }

  // Returns a uniform value in [0, count).
  std::size_t draw_index(std::size_t count) {
    CHECK(count > 0);
    return engine_() % count;
  }

  // Returns a uniform value in [minimum, maximum].
  std::size_t draw_between(std::size_t minimum, std::size_t maximum) {
    return minimum + draw_index(maximum - minimum + 1);
  }

  bool draw_bool(double probability = 0.5) {
    return probability > 0 && draw_fraction() < probability;
  }

  // Returns a value in [minimum, maximum] whose logarithm is uniform, so that every order of
  // magnitude is equally likely. Requires minimum > 0.
  double draw_log_uniform(double minimum, double maximum) {
    return minimum * std::pow(maximum / minimum, draw_fraction());
  }

  std::size_t draw_size(std::size_t minimum, std::size_t maximum) {
    return static_cast<std::size_t>(std::llround(draw_log_uniform(minimum, maximum)));
  }

  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_size(minimum.count(), maximum.count()));
  }

  // Returns a uniform duration in [0, maximum].
  Duration draw_jitter(Duration maximum) { return Duration(draw_between(0, maximum.count())); }

  template <typename Container>
  auto& draw_element(Container& container) {
    return *std::next(container.begin(), draw_index(container.size()));
  }

  template <typename T>
  T draw_one_of(std::initializer_list<T> values) {
    return draw_element(values);
  }

  // Returns an index with a probability proportional to its weight. Requires a positive weight.
  std::size_t draw_weighted_index(const std::vector<double>& weights) {
    return std::discrete_distribution<std::size_t>(weights.begin(), weights.end())(engine_);
  }

  // Swarm testing: scales the weight of each option by a random factor, and disables a random share
  // of the options, but not all.
  template <typename Options>
  std::vector<double> draw_swarm_weights(const Options& options) {
    const double enabled_share = draw_one_of({0.15, 0.3, 0.6, 1.0});
    const std::size_t required_index = draw_index(options.size());
    std::vector<double> weights;
    for (const auto& option : options) {
      const bool is_enabled = weights.size() == required_index || draw_bool(enabled_share);
      weights.push_back(is_enabled ? option.weight * draw_log_uniform(0.3, 3) : 0);
    }
    return weights;
  }

  template <typename Container>
  void shuffle(Container& container) {
    std::shuffle(container.begin(), container.end(), engine_);
  }

 private:
  double draw_fraction() { return static_cast<double>(engine_() >> 11U) * 0x1p-53; }

  std::mt19937_64 engine_;
};

}  // namespace quorate::simulation
