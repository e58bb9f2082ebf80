#pragma once

#include <fmt/core.h>

#include <chrono>
#include <cstdio>
#include <string_view>

namespace quorate {

// Prints lines with the elapsed time to standard error. Not thread-safe.
class ProgressPrinter {
 public:
  void print_line(std::string_view text) {
    last_print_time_ = Clock::now();
    const std::chrono::duration<double> elapsed = last_print_time_ - start_time_;
    // fmt::print would throw if standard error is a closed pipe or on a full disk.
    std::fputs(fmt::format("{:7.1f} s  {}\n", elapsed.count(), text).c_str(), stderr);
  }

  // Prints text unless a line was printed within the last second.
  void print_line_if_due(std::string_view text) {
    if (Clock::now() - last_print_time_ >= std::chrono::seconds(1)) print_line(text);
  }

 private:
  using Clock = std::chrono::steady_clock;

  Clock::time_point start_time_ = Clock::now();
  Clock::time_point last_print_time_ = start_time_;
};

}  // namespace quorate
