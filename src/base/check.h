#pragma once

#include <fmt/core.h>

#include <string_view>

namespace quorate {

// Logs the failed condition and aborts the process.
[[noreturn]] void fail_check(const char* file, int line, const char* condition,
                             std::string_view message = {});

}  // namespace quorate

// Aborts in every build if condition is false. For programming errors only: input never fails a
// CHECK. Further arguments are an fmt format string and its values.
#define CHECK(condition, ...)                      \
  (__builtin_expect(!!(condition), 1)              \
       ? void()                                    \
       : ::quorate::fail_check(__FILE__, __LINE__, \
                               #condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))))
