#include "sql/catalog/catalog_codec.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/codec.h"

namespace quorate {
namespace {

Result<CatalogObject> decode_hex(const std::string& hex) {
  return decode_catalog_object(absl::HexStringToBytes(hex));
}

TEST(CatalogCodecTest, WritesOnlyTheFieldsThatDifferFromTheirDefaults) {
  const TableSchema table{.id = 9, .checks = {{.name = "c", .is_validated = false}}};

  EXPECT_EQ(absl::BytesToHexString(encode_catalog_object(table)), "8000000109050102016304000000");
}

// A changed default would change the meaning of stored records.
TEST(CatalogCodecTest, MissingFieldsHaveTheReleasedDefaults) {
  const auto table = std::get<TableSchema>(decode_hex("80000003010004010005010006010000").value());
  const auto sequence = std::get<SequenceSchema>(decode_hex("80000200").value());
  const auto expect_prefix = [](const auto& value, const std::string& expected_hex) {
    EXPECT_EQ(absl::BytesToHexString(encode(value)).substr(0, expected_hex.size()), expected_hex);
  };

  EXPECT_EQ(table.columns.at(0).type, (Type{TypeId::kUnknown, -1}));
  EXPECT_FALSE(table.columns.at(0).is_not_null);
  expect_prefix(table.indexes.at(0), "0000000000010100000000");
  expect_prefix(table.checks.at(0), "00000001");
  expect_prefix(table.foreign_keys.at(0), "00000000000000010000");
  EXPECT_EQ((std::array{sequence.start, sequence.increment, sequence.minimum, sequence.maximum,
                        sequence.initial_value}),
            (std::array<std::int64_t, 5>{1, 1, 1, 1, 1}));
}

TEST(CatalogCodecTest, RefusesUnknownFieldsAndKinds) {
  EXPECT_TRUE(decode_hex("800006010900"));
  for (const char* hex : {"80000601097f0100", "80007f010900", "8000060109010900"}) {
    const Result<CatalogObject> object = decode_hex(hex);
    ASSERT_FALSE(object) << hex;
    EXPECT_EQ(object.error()->code, ErrorCode::kDataCorrupted);
  }
}

TEST(CatalogCodecTest, ReadsProposalsOfBothVersionsButNoTruncatedOnes) {
  const std::vector<StoredProposal> expected = {
      {.id = "p",
       .change_count = 2,
       .objects = {NamespaceSchema{3, "n"},
                   ObjectOption{4, "o", "v", {5, OptionOwner::Scope::kSettings}}},
       .proposed_trees = {TreeId{6}},
       .replaced_trees = {TreeId{7}}}};

  for (const std::string& encoding :
       {absl::HexStringToBytes("01017002020603016e0504016f0176050101060107"),
        encode_proposals(expected)}) {
    EXPECT_EQ(encode(decode_proposals(encoding).value()), encode(expected));
    for (std::size_t size = 3; size < encoding.size(); ++size) {
      EXPECT_FALSE(decode_proposals(encoding.substr(0, size))) << size;
    }
  }
}

}  // namespace
}  // namespace quorate
