#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace quorate {

struct Interval {
  std::int64_t microseconds = 0;
  std::int32_t days = 0;
  std::int32_t months = 0;
};

// The number coefficient / 10^scale.
struct SmallDecimal {
  std::int64_t coefficient = 0;
  std::int32_t scale = 0;
};

// One immutable SQL value in 24 bytes. A Value does not know its SQL type, only its
// representation; the caller must use the accessor that matches the type:
//
//   bool       boolean
//   integer    smallint, integer, bigint, oid, reg*, xid8, date (days since 2000-01-01), time
//              (microseconds), timestamp and timestamptz (microseconds since 2000-01-01)
//   float      real, double precision
//   string     text, varchar, char(n), name, "char", unknown, bytea, uuid (16 bytes), json, jsonb,
//              inet and cidr (formats/network_format.h), bit strings (formats/bit_format.h)
//   interval   interval
//   array      every array type
//   record     see types/record.h
//   numeric    see types/numeric/numeric.h
//
// Long strings and arrays are shared between copies through a non-atomic reference count, so a
// Value and its copies belong to one thread.
class Value {
 public:
  static constexpr std::size_t kInlineCapacity = 22;

  // Creates NULL.
  Value() = default;
  Value(const Value& other) : storage_(other.storage_) {
    if (is_shared()) ++get_block()->reference_count;
  }
  Value(Value&& other) noexcept : storage_(other.storage_) { other.storage_.tail = 0; }
  Value& operator=(const Value& other) { return *this = Value(other); }
  Value& operator=(Value&& other) noexcept {
    const Storage incoming = other.storage_;
    other.storage_.tail = 0;
    if (is_shared()) release_block();
    storage_ = incoming;
    return *this;
  }
  ~Value() {
    if (is_shared()) release_block();
  }

  static Value from_bool(bool value) { return from_integer(value ? 1 : 0); }
  static Value from_integer(std::int64_t value) { return {Kind::kInteger, value}; }
  static Value from_float(double value) { return {Kind::kFloat, value}; }
  static Value from_interval(Interval value) { return {Kind::kInterval, value}; }
  static Value from_small_decimal(SmallDecimal value) { return {Kind::kSmallDecimal, value}; }
  // Copies bytes, without validation.
  static Value from_string(std::string_view bytes);
  static Value from_array(std::vector<Value> elements);

  // Like assigning from_string(bytes), but reuses an allocation that no other Value shares. bytes
  // must not point into this value.
  void assign_string(std::string_view bytes);

  [[nodiscard]] bool is_null() const { return get_kind() == Kind::kNull; }
  [[nodiscard]] bool is_integer() const { return get_kind() == Kind::kInteger; }
  [[nodiscard]] bool is_small_decimal() const { return get_kind() == Kind::kSmallDecimal; }

  [[nodiscard]] bool get_bool() const { return get_integer() != 0; }
  [[nodiscard]] std::int64_t get_integer() const { return load<std::int64_t>(); }
  [[nodiscard]] double get_float() const { return load<double>(); }
  [[nodiscard]] Interval get_interval() const { return load<Interval>(); }
  [[nodiscard]] SmallDecimal get_small_decimal() const { return load<SmallDecimal>(); }
  // The view can point into this object, so a move invalidates it.
  [[nodiscard]] std::string_view get_string() const {
    if (get_kind() == Kind::kInlineString) {
      return {std::bit_cast<const char*>(&storage_), (storage_.tail >> kSizeShift) & 0xFFU};
    }
    const auto string = load<SharedRange<char>>();
    return {string.get_data(), string.size};
  }
  [[nodiscard]] std::span<const Value> get_array() const;

  // Returns the bytes held outside this object, for memory accounting.
  [[nodiscard]] std::size_t get_heap_size() const {
    return get_kind() == Kind::kSharedArray ? get_array_heap_size() : get_string_heap_size();
  }
  // The same in constant time, but 0 for an array.
  [[nodiscard]] std::size_t get_string_heap_size() const {
    return get_kind() == Kind::kSharedString ? sizeof(Block) + load<SharedRange<char>>().size : 0;
  }
  // Returns whether the value has an allocation, which its copies share.
  [[nodiscard]] bool is_shared() const { return get_kind() >= Kind::kSharedString; }
  // Returns whether another Value shares this one's allocation.
  [[nodiscard]] bool has_copies() const { return is_shared() && get_block()->reference_count > 1; }

  // A form for temporary files, which needs no type and is valid within this process only.
  void serialize(std::string& output) const;
  // Replaces this value by one that it consumes from the front of input.
  void deserialize(std::string_view& input);

 private:
  enum class Kind : std::uint8_t {
    kNull,
    kInteger,
    kFloat,
    kInterval,
    kSmallDecimal,
    kInlineString,
    kSharedString,
    kSharedArray,
  };

  // Each member is always written and copied whole. A load that spans several recent stores stalls
  // the processor, and most values are copied right after they are made
  // (journal/decisions/sql-executor.md). An inline string starts in head and continues in the low
  // bytes of tail.
  using Head [[gnu::vector_size(16), gnu::aligned(8)]] = std::uint64_t;
  struct Storage {
    Head head;
    std::uint64_t tail;
  };
  static_assert(std::endian::native == std::endian::little);
  static constexpr unsigned kSizeShift = 48;
  static constexpr unsigned kKindShift = 56;

  // The header of an allocation, which the elements follow.
  struct Block {
    std::uint32_t reference_count;
    // In elements.
    std::uint32_t capacity;
  };

  template <typename Element>
  struct SharedRange {
    Block* block;
    std::size_t size;

    [[nodiscard]] Element* get_data() const { return std::bit_cast<Element*>(block + 1); }
  };

  template <typename Payload>
  Value(Kind kind, const Payload& payload) {
    std::array<std::uint64_t, 2> words{};
    static_assert(sizeof(payload) <= sizeof(words));
    std::memcpy(words.data(), &payload, sizeof(payload));
    storage_.head = Head{words[0], words[1]};
    storage_.tail = make_tail(kind);
  }

  template <typename Payload>
  [[nodiscard]] Payload load() const {
    Payload payload;
    std::memcpy(&payload, &storage_.head, sizeof(payload));
    return payload;
  }

  template <typename Element>
  static SharedRange<Element> allocate_range(std::size_t size);

  static constexpr std::uint64_t make_tail(Kind kind) {
    return static_cast<std::uint64_t>(kind) << kKindShift;
  }
  // Returns how many bytes of the head a kind other than a string or array uses.
  static constexpr std::size_t get_head_size(Kind kind) {
    if (kind == Kind::kNull) return 0;
    return kind == Kind::kInteger || kind == Kind::kFloat ? sizeof(std::uint64_t) : sizeof(Head);
  }
  [[nodiscard]] Kind get_kind() const { return static_cast<Kind>(storage_.tail >> kKindShift); }
  [[nodiscard]] Block* get_block() const { return load<SharedRange<char>>().block; }
  void release_block() noexcept;
  [[nodiscard]] std::size_t get_array_heap_size() const;

  Storage storage_{};
};

static_assert(sizeof(Value) == 24);

}  // namespace quorate
