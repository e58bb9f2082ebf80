#pragma once

#include <fmt/core.h>

#include <memory>
#include <string>
#include <tl/expected.hpp>
#include <utility>

#include "base/error_code.h"

namespace quorate {

// The fields of a PostgreSQL ErrorResponse. Empty strings are omitted.
struct ErrorFields {
  ErrorCode code = ErrorCode::kInternalError;
  std::string message;
  std::string detail;
  std::string hint;
  std::string context;
  std::string table_name;
  std::string column_name;
  std::string constraint_name;
  // One-based byte offset into the query text, or 0.
  int position = 0;
};

// A pointer-sized owner of ErrorFields, so that a successful Result stays small.
class Error {
 public:
  explicit Error(ErrorFields fields) : fields_(std::make_unique<ErrorFields>(std::move(fields))) {}
  Error(const Error& other) : Error(*other.fields_) {}
  Error(Error&&) noexcept = default;
  Error& operator=(const Error& other) { return *this = Error(other); }
  Error& operator=(Error&&) noexcept = default;
  ~Error() = default;

  ErrorFields* operator->() { return fields_.get(); }
  const ErrorFields* operator->() const { return fields_.get(); }

 private:
  std::unique_ptr<ErrorFields> fields_;
};

template <typename T>
using Result = tl::expected<T, Error>;

// Converts to any Result<T>.
using Failure = tl::unexpected<Error>;

template <typename... Arguments>
[[nodiscard, gnu::cold, gnu::noinline]] Failure make_error(ErrorCode code,
                                                           fmt::format_string<Arguments...> format,
                                                           Arguments&&... arguments) {
  return Failure(
      Error({.code = code, .message = fmt::format(format, std::forward<Arguments>(arguments)...)}));
}

// Implementation of TRY.
template <typename T>
T take_value(Result<T>& result) {
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace quorate

// Evaluates to the value of a Result, or returns its error from the enclosing function.
#define TRY(...) QUORATE_TRY(QUORATE_CONCATENATE(try_result_, __COUNTER__), __VA_ARGS__)
#define QUORATE_TRY(result, ...)                              \
  __extension__({                                             \
    auto result = (__VA_ARGS__);                              \
    if (!(result)) [[unlikely]]                               \
      return ::quorate::Failure(std::move((result).error())); \
    ::quorate::take_value(result);                            \
  })
#define QUORATE_CONCATENATE(left, right) QUORATE_CONCATENATE_TOKENS(left, right)
#define QUORATE_CONCATENATE_TOKENS(left, right) left##right
