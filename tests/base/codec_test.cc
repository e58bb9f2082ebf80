#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/checksum.h"

namespace quorate {
namespace {

struct Sample {
  std::int64_t offset = 0;
  std::optional<std::string> name;
  std::vector<std::variant<bool, std::uint16_t>> items;
  std::array<std::uint8_t, 2> pair{};

  bool operator==(const Sample&) const = default;
};

Sample make_sample() {
  return {.offset = -65, .name = "ab", .items = {true, std::uint16_t{300}}, .pair = {1, 2}};
}

TEST(CodecTest, EncodingMatchesDocumentedFormat) {
  using namespace std::string_literals;
  EXPECT_EQ(encode(make_sample()),
            "\x81\x01\x01\x02"
            "ab\x02\x00\x01\x01\xAC\x02\x01\x02"s);
  EXPECT_EQ(decode<Sample>(encode(make_sample())).value(), make_sample());
}

TEST(CodecTest, RejectsTruncatedAndOverlongInput) {
  const std::string encoded = encode(make_sample());
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode<Sample>(encoded.substr(0, size))) << size;
  }
  EXPECT_FALSE(decode<Sample>(encoded + "x"));
}

TEST(CodecTest, RejectsIntegerOutOfRange) {
  EXPECT_FALSE(decode<std::uint8_t>(encode(256U)));
  EXPECT_FALSE(decode<std::int8_t>(encode(-129)));
}

TEST(ChecksumTest, MatchesCrc32cCheckValue) {
  EXPECT_EQ(compute_checksum("123456789"), 0xE3069283);
  EXPECT_EQ(compute_checksum("6789", compute_checksum("12345")), 0xE3069283);
}

}  // namespace
}  // namespace quorate
