#include "sql/evaluator/large_values.h"

namespace quorate::executor {
namespace {

// A call of a routine adds two frames.
bool is_deeply_nested(const StatementFrame& statement) {
  constexpr int kMinDepth = 6;
  const StatementFrame* frame = &statement;
  for (int depth = 0; depth < kMinDepth && frame != nullptr; ++depth) {
    frame = frame->caller;
  }
  return frame != nullptr;
}

}  // namespace

Result<void> LargeValues::add_value(const Value& value, std::size_t byte_count,
                                    const StatementFrame& statement) {
  const bool is_large = byte_count >= kMinTrackedBytes;
  if (!is_large && !is_deeply_nested(statement)) return {};
  if (is_large || values_.size() >= next_sweep_count_) {
    std::erase_if(values_, [&](const Value& tracked) {
      if (tracked.has_copies()) return false;
      memory_.release_bytes(tracked.get_heap_size());
      return true;
    });
    next_sweep_count_ = 2 * values_.size();
  }
  values_.push_back(value);
  return memory_.add_bytes(byte_count);
}

}  // namespace quorate::executor
