#pragma once

#include <cstddef>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "types/type.h"

namespace quorate {

// Generates valid text input: boundary values mixed with random ones.
class SampleGenerator {
 public:
  // The seed is GoogleTest's --gtest_random_seed, and so is fixed by default.
  SampleGenerator();

  std::string generate_text(TypeId type);

  // Deletes, replaces or inserts one ASCII character.
  std::string mutate_text(std::string text);

  std::size_t generate_index(std::size_t count);

  template <typename Range>
  auto choose_element(const Range& range) {
    return *std::next(std::begin(range),
                      static_cast<std::ptrdiff_t>(generate_index(std::size(range))));
  }

 private:
  std::int64_t generate_integer(int maximum_bits);
  std::string generate_digits(std::size_t count);
  std::string generate_date();
  std::string generate_time();
  std::string generate_json(int depth);
  std::string generate_array(TypeId element_type);
  std::string generate_random_text(TypeId type);

  std::mt19937_64 random_;
};

// Returns every type that has values and that PostgreSQL can read without a catalog object.
std::span<const TypeId> get_sampled_types();

// Returns the boundary values of type.
std::vector<std::string> get_boundary_texts(TypeId type);

}  // namespace quorate
