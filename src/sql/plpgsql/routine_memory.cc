#include "sql/plpgsql/routine_memory.h"

#include "base/check.h"

namespace quorate::plpgsql {
namespace {

constexpr std::size_t kMinSharedBytes = 4096;

const void* get_allocation_address(const Value& value) {
  if (value.get_string_heap_size() > 0) return value.get_string().data();
  return value.get_array().data();
}

}  // namespace

std::shared_ptr<RoutineMemory> RoutineMemory::get_instance(StatementContext& context) {
  std::shared_ptr<RoutineMemory> memory = context.routine_memory.lock();
  if (memory) return memory;
  memory = std::make_shared<RoutineMemory>(context.get_memory_limits(MemoryUse::kQuery));
  context.routine_memory = memory;
  return memory;
}

Result<void> RoutineMemory::add_value(const Value& value) {
  const std::size_t byte_count = value.get_heap_size();
  if (byte_count == 0 || (byte_count >= kMinSharedBytes &&
                          ++reference_counts_by_address_[get_allocation_address(value)] > 1))
    return {};
  Result<void> result = account_.add_bytes(byte_count);
  if (!result) release_value(value);
  return result;
}

void RoutineMemory::release_value(const Value& value) {
  const std::size_t byte_count = value.get_heap_size();
  if (byte_count >= kMinSharedBytes) {
    const auto entry = reference_counts_by_address_.find(get_allocation_address(value));
    CHECK(entry != reference_counts_by_address_.end());
    if (--entry->second > 0) return;
    reference_counts_by_address_.erase(entry);
  }
  account_.release_bytes(byte_count);
}

}  // namespace quorate::plpgsql
