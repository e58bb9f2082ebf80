#include "types/value.h"

#include <algorithm>
#include <memory>
#include <new>

namespace quorate {

template <typename Element>
Value::SharedRange<Element> Value::allocate_range(std::size_t size) {
  void* memory = ::operator new(sizeof(Block) + (size * sizeof(Element)));
  return {.block = new (memory)
              Block{.reference_count = 1, .capacity = static_cast<std::uint32_t>(size)},
          .size = size};
}

Value Value::from_string(std::string_view bytes) {
  if (bytes.size() > kInlineCapacity) {
    const auto string = allocate_range<char>(bytes.size());
    std::ranges::copy(bytes, string.get_data());
    return {Kind::kSharedString, string};
  }
  Value value;
  value.storage_.tail = make_tail(Kind::kInlineString) | bytes.size() << kSizeShift;
  std::ranges::copy(bytes, std::bit_cast<char*>(&value.storage_));
  return value;
}

void Value::assign_string(std::string_view bytes) {
  // The lower bound keeps the unused part of an allocation, which get_heap_size omits, small.
  if (get_kind() != Kind::kSharedString || get_block()->reference_count != 1 ||
      bytes.size() > get_block()->capacity || bytes.size() < get_block()->capacity / 2) {
    std::destroy_at(this);
    // A Value that is built in place is not copied while its stores are still pending.
    new (this) Value(from_string(bytes));
    return;
  }
  const SharedRange<char> string{.block = get_block(), .size = bytes.size()};
  std::ranges::copy(bytes, string.get_data());
  storage_.head = Head{std::bit_cast<std::uint64_t>(string.block), string.size};
}

Value Value::from_array(std::vector<Value> elements) {
  const auto array = allocate_range<Value>(elements.size());
  std::uninitialized_move(elements.begin(), elements.end(), array.get_data());
  return {Kind::kSharedArray, array};
}

std::span<const Value> Value::get_array() const {
  const auto array = load<SharedRange<Value>>();
  return {array.get_data(), array.size};
}

std::size_t Value::get_heap_size() const {
  if (!is_shared()) return 0;
  if (get_kind() == Kind::kSharedString) return sizeof(Block) + get_string().size();
  std::size_t size = sizeof(Block);
  for (const Value& element : get_array()) {
    size += sizeof(Value) + element.get_heap_size();
  }
  return size;
}

void Value::release_block() noexcept {
  Block* block = get_block();
  if (--block->reference_count != 0) return;
  if (get_kind() == Kind::kSharedArray) {
    const auto array = load<SharedRange<Value>>();
    std::destroy_n(array.get_data(), array.size);
  }
  ::operator delete(block);
}

}  // namespace quorate
