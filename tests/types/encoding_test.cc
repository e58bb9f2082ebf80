#include <gtest/gtest.h>

#include "tests/types/samples.h"
#include "types/comparison.h"
#include "types/key_encoding.h"
#include "types/storage_encoding.h"
#include "types/wire_format.h"

// The order of compare_values itself is checked against PostgreSQL through the operators.

namespace quorate {
namespace {

using enum TypeId;

constexpr std::string_view kNextColumn = "next";

std::string encode_key(TypeId type, const Value& value, KeyOrder order = {}) {
  std::string key;
  append_key(type, value, order, key);
  return key;
}

std::string encode_stored(Type type, const Value& value) {
  std::string row;
  append_stored(type, value, row);
  return row;
}

Type make_numeric_type(std::int32_t precision, std::int32_t scale, bool is_array = false) {
  return resolve_type("numeric", std::array{precision, scale}, is_array).value();
}

class EncodingTest : public testing::Test {
 protected:
  // Calls check(type, values) for each type. The first value is NULL.
  template <typename Check>
  void check_all_types(Check check) {
    std::vector<Type> types = {make_numeric_type(16, 2), make_numeric_type(40, 10),
                               make_numeric_type(6, -2)};
    for (const TypeId type : get_sampled_types()) {
      types.push_back({type});
    }
    for (const Type type : types) {
      SCOPED_TRACE(format_type(type));
      std::vector<Value> values(1);
      while (values.size() < 150) {
        if (auto value = parse_text(type, samples_.generate_text(type.id), context_)) {
          values.push_back(*value);
        }
      }
      check(type, values);
    }
  }

  std::string format_text(Type type, const Value& value) {
    return format_value(type.id, value, context_);
  }

  void check_key_order(Type type, const Value& left, const Value& right, KeyOrder order) {
    const std::string left_key = encode_key(type.id, left, order);
    const std::string right_key = encode_key(type.id, right, order);
    const bool is_reversed =
        left.is_null() || right.is_null() ? order.nulls_first : order.is_descending;
    const auto expected =
        is_reversed ? compare_values(type.id, right, left) : compare_values(type.id, left, right);
    const bool is_prefix = left_key != right_key && left_key.starts_with(right_key);
    ASSERT_TRUE((left_key <=> right_key) == expected && !is_prefix)
        << format_text(type, left) << " and " << format_text(type, right);
    ASSERT_EQ(hash_value(type.id, left) == hash_value(type.id, right), expected == 0);
  }

  void check_key_decoding(Type type, const Value& value, KeyOrder order) {
    const std::string column = encode_key(type.id, value, order);
    ASSERT_EQ(column >= kFirstNonNullKey && column < kNullsLastKey, !value.is_null());
    const std::string key = column + std::string(kNextColumn);
    std::string_view remainder = key;
    ASSERT_TRUE(skip_key(type.id, order, remainder));
    ASSERT_EQ(remainder, kNextColumn);
    std::string_view truncated = std::string_view(column).substr(0, column.size() - 1);
    ASSERT_FALSE(skip_key(type.id, order, truncated));
    if (!is_key_decodable(type)) return;
    remainder = key;
    ASSERT_EQ(format_text(type, read_key(type, order, remainder).value()),
              format_text(type, value));
    ASSERT_EQ(remainder, kNextColumn);
  }

  static constexpr auto kOrders =
      std::to_array<KeyOrder>({{false, false}, {false, true}, {true, false}, {true, true}});

  EvaluationContext context_;
  SampleGenerator samples_;
};

TEST_F(EncodingTest, KeysAndHashesAgreeWithComparison) {
  check_all_types([this](Type type, const std::vector<Value>& values) {
    if (!is_comparable(type.id)) return;
    for (const Value& left : values) {
      for (const Value& right : values) {
        check_key_order(type, left, right, samples_.choose_element(kOrders));
      }
    }
  });
}

TEST_F(EncodingTest, KeysCanBeSkippedAndDecoded) {
  check_all_types([this](Type type, const std::vector<Value>& values) {
    for (const Value& value : values) {
      for (const KeyOrder order : kOrders) {
        check_key_decoding(type, value, order);
      }
    }
  });
}

TEST_F(EncodingTest, StoredValuesRoundTrip) {
  check_all_types([this](Type type, const std::vector<Value>& values) {
    for (const Value& value : std::span(values).subspan(1)) {
      const std::string column = encode_stored(type, value);
      const std::string row = column + std::string(kNextColumn);
      std::string_view after_read = row;
      std::string_view truncated = std::string_view(column).substr(0, column.size() - 1);
      ASSERT_EQ(format_text(type, read_stored(type, after_read).value()), format_text(type, value));
      ASSERT_EQ(after_read, kNextColumn);
      ASSERT_EQ(read_stored(type, truncated).error()->code, ErrorCode::kDataCorrupted);
    }
  });
}

// Data on disk depends on these bytes.
TEST_F(EncodingTest, FormatsAreStable) {
  const auto format_bytes = [this](const std::string& bytes) {
    return format_text({kBytea}, Value::from_string(bytes)).substr(2);
  };
  const auto expect_bytes = [&](Type type, std::string_view text, std::string_view key,
                                std::string_view stored) {
    const Value value = parse_text(type, text, context_).value();
    EXPECT_EQ(format_bytes(encode_key(type.id, value)), key) << text;
    EXPECT_EQ(format_bytes(encode_stored(type, value)), stored) << text;
  };
  expect_bytes({kInt2}, "5", "0f", "0005");
  expect_bytes({kInt4}, "-300", "07fed4", "fffffed4");
  expect_bytes({kInt8}, "65536", "f8010000", "0000000000010000");
  expect_bytes({kBytea}, "\\x610001", "80610101010200", "03610001");
  expect_bytes(make_numeric_type(16, 2), "123.4", "040d0d2300", "0000000000003034");
  expect_bytes({kNumeric}, "-0.5", "02f5ccff", "0b7f0001fffffffffffffffb");
  expect_bytes({kNumeric}, "18446744073709551616", "041e132d442d08260a38111100",
               "0d01000000010000000000000000");
  expect_bytes(make_numeric_type(3, 1, true), "{NULL,1}", "80ff040b0b0000",
               "0a0100000000000000000a");
}

}  // namespace
}  // namespace quorate
