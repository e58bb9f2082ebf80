#pragma once

// Adapters for the completions of page store operations.

#include <memory>
#include <utility>

#include "protocol/node_context.h"
#include "runtime/disk.h"

namespace quorate {

// Returns a step and a completion for an operation that passes only a status from one to the other.
// The Result<T> of produce then reaches completion, unless the operation fails.
template <typename T, typename Producer>
auto connect_result(Producer produce, Completion<T> completion) {
  auto result = std::make_shared<Result<T>>();
  return std::pair(
      [result, produce = std::move(produce)](auto&& input) mutable -> Result<void> {
        *result = produce(std::forward<decltype(input)>(input));
        return result->map([](const T& /*value*/) {});
      },
      [result, completion = std::move(completion)](const Result<void>& status) mutable {
        completion(status.and_then([&] { return std::move(*result); }));
      });
}

// M6: fails a read that completes under a later membership, which may have erased its segment.
template <typename T>
Completion<T> require_same_membership(const NodeContext& context, Completion<T> completion) {
  return [&context, version = context.get_placement().get_version(),
          completion = std::move(completion)](Result<T> result) mutable {
    if (version != context.get_placement().get_version()) {
      result = make_error(ErrorCode::kUnavailable, "the membership changed during the read");
    }
    completion(std::move(result));
  };
}

}  // namespace quorate
