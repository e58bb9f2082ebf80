#include "types/value.h"

#include <algorithm>
#include <memory>
#include <new>

#include "types/bytes.h"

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

std::size_t Value::get_array_heap_size() const {
  std::size_t size = sizeof(Block);
  for (const Value& element : get_array()) {
    size += sizeof(Value) + element.get_heap_size();
  }
  return size;
}

// The kind, then the bytes of a string, the elements of an array, or the used part of the head.
void Value::serialize(std::string& output) const {
  const Kind kind = get_kind();
  output += static_cast<char>(kind);
  if (kind == Kind::kInlineString || kind == Kind::kSharedString) {
    append_sized(get_string(), output);
  } else if (kind == Kind::kSharedArray) {
    append_big_endian(static_cast<std::uint32_t>(get_array().size()), output);
    for (const Value& element : get_array()) {
      element.serialize(output);
    }
  } else {
    output.append(std::bit_cast<const char*>(&storage_), get_head_size(kind));
  }
}

void Value::deserialize(std::string_view& input) {
  ByteReader reader(input);
  const auto kind = static_cast<Kind>(reader.read_big_endian<std::uint8_t>());
  if (kind == Kind::kInlineString || kind == Kind::kSharedString) {
    assign_string(read_sized(reader));
  } else if (kind == Kind::kSharedArray) {
    std::vector<Value> elements(reader.read_big_endian<std::uint32_t>());
    input = reader.get_remainder();
    for (Value& element : elements) {
      element.deserialize(input);
    }
    *this = from_array(std::move(elements));
    return;
  } else {
    std::array<char, sizeof(Head)> head{};
    std::ranges::copy(reader.read_bytes(get_head_size(kind)), head.begin());
    *this = Value(kind, head);
  }
  input = reader.get_remainder();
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
