#pragma once

#include <boost/callable_traits/args.hpp>
#include <concepts>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "types/function.h"
#include "types/size_limits.h"

// Turns a function over C++ types into a FunctionPointer.
//
// Its parameters take the SQL arguments in order, as bool, std::int64_t, double, std::string_view,
// Interval, std::span<const Value> or const Value&. A std::optional is empty if the argument is
// NULL or missing. A const Call& can come last. It returns one of those types, std::string or
// std::vector<Value>, possibly in a std::optional (NULL if empty) and in a Result.

namespace quorate {
namespace adapter {

template <typename T>
inline constexpr bool kIsOptional = false;
template <typename T>
inline constexpr bool kIsOptional<std::optional<T>> = true;

template <typename T>
decltype(auto) get_argument(const Call& call, std::size_t index) {
  if constexpr (std::same_as<T, Call>) {
    return call;
  } else if constexpr (kIsOptional<T>) {
    const bool is_present = index < call.arguments.size() && !call.arguments[index].is_null();
    return is_present ? T(get_argument<typename T::value_type>(call, index)) : T();
  } else if constexpr (std::same_as<T, Value>) {
    return call.arguments[index];
  } else if constexpr (std::same_as<T, bool>) {
    return call.arguments[index].get_bool();
  } else if constexpr (std::same_as<T, std::int64_t>) {
    return call.arguments[index].get_integer();
  } else if constexpr (std::same_as<T, double>) {
    return call.arguments[index].get_float();
  } else if constexpr (std::same_as<T, Interval>) {
    return call.arguments[index].get_interval();
  } else if constexpr (std::same_as<T, std::span<const Value>>) {
    return call.arguments[index].get_array();
  } else {
    static_assert(std::same_as<T, std::string_view>);
    return call.arguments[index].get_string();
  }
}

// Takes only rvalues, and may move from them.
template <typename T>
Result<Value> convert_result(T&& result) {
  static_assert(!std::is_reference_v<T>);
  if constexpr (std::convertible_to<T, Result<Value>> && !std::integral<T>) {
    return std::forward<T>(result);
  } else if constexpr (requires { result.error(); }) {
    return convert_result(TRY(std::forward<T>(result)));
  } else if constexpr (kIsOptional<T>) {
    return result ? convert_result(*std::forward<T>(result)) : Value();
  } else if constexpr (std::integral<T>) {
    return Value::from_integer(static_cast<std::int64_t>(result));
  } else if constexpr (std::same_as<T, double>) {
    return Value::from_float(result);
  } else if constexpr (std::same_as<T, Interval>) {
    return Value::from_interval(result);
  } else if constexpr (std::same_as<T, std::vector<Value>>) {
    TRY(check_array_size(result.size()));
    Value array = Value::from_array(std::forward<T>(result));
    TRY(check_value_size(array.get_heap_size()));
    return array;
  } else {
    const std::string_view bytes = result;
    TRY(check_value_size(bytes.size()));
    return Value::from_string(bytes);
  }
}

template <auto kFunction>
Result<Value> invoke_function(const Call& call) {
  using Parameters = boost::callable_traits::args_t<decltype(kFunction)>;
  return [&call]<std::size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    return convert_result(
        kFunction(get_argument<std::remove_cvref_t<std::tuple_element_t<kIndexes, Parameters>>>(
            call, kIndexes)...));
  }(std::make_index_sequence<std::tuple_size_v<Parameters>>());
}

}  // namespace adapter

template <auto kFunction>
constexpr FunctionPointer adapt() {
  return adapter::invoke_function<kFunction>;
}

// For a lambda without captures.
template <typename Lambda>
constexpr FunctionPointer adapt(Lambda /*lambda*/) {
  return adapt<Lambda{}>();
}

}  // namespace quorate
