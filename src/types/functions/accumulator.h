#pragma once

#include <memory>

#include "types/function.h"

namespace quorate {

// The base of the aggregates that ignore rows whose first argument is NULL, and that return NULL
// if no other row exists. Derived defines add_value(const Value&, const Call&) and
// compute_from_values().
template <typename Derived>
class StrictAccumulator : public Accumulator {
 public:
  Result<void> add_row(const Call& call) final {
    if (call.arguments.front().is_null()) return {};
    ++value_count_;
    return static_cast<Derived*>(this)->add_value(call.arguments.front(), call);
  }

  [[nodiscard]] Result<Value> compute_result() const final {
    if (value_count_ == 0) return Value();
    return static_cast<const Derived*>(this)->compute_from_values();
  }

 protected:
  // Includes the value that is being added.
  [[nodiscard]] std::int64_t get_value_count() const { return value_count_; }

 private:
  friend Derived;
  StrictAccumulator() = default;

  std::int64_t value_count_ = 0;
};

template <typename Concrete>
std::unique_ptr<Accumulator> create_accumulator() {
  return std::make_unique<Concrete>();
}

}  // namespace quorate
