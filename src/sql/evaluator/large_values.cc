#include "sql/evaluator/large_values.h"

namespace quorate::executor {

Result<void> LargeValues::add_value(const Value& value) {
  std::erase_if(values_, [&](const Value& tracked) {
    if (tracked.has_copies()) return false;
    memory_.release_bytes(tracked.get_heap_size());
    return true;
  });
  values_.push_back(value);
  return memory_.add_bytes(value.get_heap_size());
}

}  // namespace quorate::executor
