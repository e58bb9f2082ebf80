#pragma once

#include <gtest/gtest.h>

#include "base/result.h"

namespace quorate {

// For ASSERT_TRUE and EXPECT_TRUE, which then print the error.
template <typename T>
testing::AssertionResult is_success(const Result<T>& result) {
  if (result) return testing::AssertionSuccess();
  return testing::AssertionFailure()
         << get_sqlstate(result.error()->code) << ": " << result.error()->message;
}

// Returns "00000" for success.
template <typename T>
std::string get_result_sqlstate(const Result<T>& result) {
  return result ? "00000" : get_sqlstate(result.error()->code);
}

}  // namespace quorate
