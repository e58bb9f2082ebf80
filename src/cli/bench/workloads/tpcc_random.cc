#include <array>

#include "cli/bench/workloads/tpcc.h"

namespace quorate::bench::tpcc {

std::string format_last_name(std::int64_t number) {
  static constexpr std::array kSyllables = {"BAR", "OUGHT", "ABLE",  "PRI",   "PRES",
                                            "ESE", "ANTI",  "CALLY", "ATION", "EING"};
  return fmt::format("{}{}{}", kSyllables.at(number / 100), kSyllables.at(number / 10 % 10),
                     kSyllables.at(number % 10));
}

std::int64_t RandomValues::draw_uniform(std::int64_t minimum, std::int64_t maximum) {
  const auto bits =
      static_cast<std::uint64_t>(scramble_bits(scramble_bits(static_cast<std::int64_t>(++state_))));
  return minimum + static_cast<std::int64_t>(bits >> 16U) % (maximum - minimum + 1);
}

std::string RandomValues::draw_letters(std::int64_t minimum_length, std::int64_t maximum_length) {
  std::string text(draw_uniform(minimum_length, maximum_length), ' ');
  for (char& letter : text) {
    letter = static_cast<char>(draw_uniform('a', 'z'));
  }
  return text;
}

std::string RandomValues::draw_amount(std::int64_t minimum_cents, std::int64_t maximum_cents) {
  const std::int64_t cents = draw_uniform(minimum_cents, maximum_cents);
  return fmt::format("{}.{:02}", cents / 100, cents % 100);
}

std::int64_t RandomValues::draw_nonuniform(std::int64_t mask, std::int64_t minimum,
                                           std::int64_t maximum, std::int64_t offset) {
  auto bits = static_cast<std::uint64_t>(draw_uniform(0, mask));
  bits |= static_cast<std::uint64_t>(draw_uniform(minimum, maximum));
  return (static_cast<std::int64_t>(bits) + offset) % (maximum - minimum + 1) + minimum;
}

}  // namespace quorate::bench::tpcc
