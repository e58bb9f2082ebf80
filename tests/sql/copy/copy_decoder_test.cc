#include "sql/copy/copy_decoder.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "sql/copy/copy_encoder.h"
#include "tests/support/does_yield.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

using testing::HasSubstr;
using Rows = std::vector<std::vector<std::optional<std::string>>>;

const CopyOptions kText;
const CopyOptions kCsv = {.format = CopyFormat::kCsv, .delimiter = ',', .null_string = ""};
const CopyOptions kBinary = {.format = CopyFormat::kBinary};
const CopyLayout kParcels = {.table_name = "parcels",
                             .column_names = {"label", "id"},
                             .column_types = {{TypeId::kText}, {TypeId::kInt4}}};

// Returns what was written to it, chunk_size bytes at a time.
struct StringChannel final : CopyChannel {
  Result<std::optional<std::string_view>> read_chunk() override {
    if (offset >= data.size()) return std::nullopt;
    return std::string_view(data).substr(std::exchange(offset, offset + chunk_size), chunk_size);
  }
  Result<void> write_chunk(std::string_view chunk) override {
    data += chunk;
    return {};
  }
  Result<void> begin_copy_in(ValueFormat /*format*/, std::size_t /*count*/) override { return {}; }
  Result<bool> is_followed_by_sync() override { return false; }
  void begin_copy_out(ValueFormat /*format*/, std::size_t /*count*/) override {}
  void end_copy_out() override {}

  std::string data;
  std::size_t offset = 0;
  std::size_t chunk_size = 1;
};

Result<Rows> decode_rows(const std::string& data, const CopyOptions& options,
                         const CopyLayout& layout = kParcels, std::size_t chunk_size = 1) {
  StringChannel channel;
  channel.data = data;
  channel.chunk_size = chunk_size;
  const EvaluationContext context;
  CopyDecoder decoder = TRY(CopyDecoder::create(channel, options, layout, context));
  Rows rows;
  for (std::vector<Value> row(layout.column_types.size()); TRY(decoder.read_row(row));) {
    auto& fields = rows.emplace_back(row.size());
    for (std::size_t index = 0; index < row.size(); ++index) {
      if (row[index].is_null()) continue;
      fields[index] = format_value(layout.column_types[index].id, row[index], context);
    }
  }
  return rows;
}

std::string encode_rows(const Rows& rows, const CopyOptions& options, const CopyLayout& layout) {
  StringChannel channel;
  const EvaluationContext context;
  CopyEncoder encoder = CopyEncoder::begin_output(channel, options, layout, context).value();
  for (const auto& fields : rows) {
    std::vector<Value> row(fields.size());
    std::ranges::transform(fields, row.begin(), [](const std::optional<std::string>& field) {
      return field ? Value::from_string(*field) : Value();
    });
    EXPECT_TRUE(encoder.write_row(row));
  }
  EXPECT_TRUE(encoder.end_output());
  return channel.data;
}

std::string describe_outcome(const Result<Rows>& outcome) {
  if (outcome) return testing::PrintToString(*outcome);
  const Error& error = outcome.error();
  return fmt::format("{} | {} | {}", error->message, error->context, error->hint);
}

TEST(CopyDecoderTest, ReadsFilesAsEditorsSaveThem) {
  const Rows expected = {{"a", "1"}, {"b", "2"}};
  for (const char* data : {"a,1\nb,2\n", "a,1\r\nb,2\r\n", "a,1\rb,2\r", "a,1\nb,2",
                           "\uFEFFa,1\r\nb,2\r\n", "\uFEFF\"a\",\"1\"\nb,2\n\\.\n\n"}) {
    EXPECT_EQ(describe_outcome(decode_rows(data, kCsv)), describe_outcome(expected)) << data;
  }
}

TEST(CopyDecoderTest, BackslashAtTheEndOfTheDataDoesNotHideANull) {
  EXPECT_EQ(describe_outcome(decode_rows("a\t\\N\\", kText)),
            describe_outcome(Rows{{"a", std::nullopt}}));
}

TEST(CopyDecoderTest, ErrorsNameTheCauseLineAndColumn) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"\"a\nb\",1\nc,x\n", "| COPY parcels, line 3, column id: \"x\""},
      {"label,id\n", "add the HEADER option"},
      {"a;1\n", "The delimiter \",\" splits the line into 1 of 2"},
      {"a,1\n\nb,2\n", "line 2: \"\" | The line is empty"},
      {"a,1,\n", "extra data after last expected column | COPY parcels, line 1"},
      {"a,1\n5\",2\nb,3\n", "unterminated CSV quoted field | COPY parcels, line 2 |"},
      {"a,1\nb,2\r\n", "CRLF differs from the first line's LF | COPY parcels, line 2"},
      {"a,1\n\xE4,2\n", R"(line 2, column label: "\xe4" | Save the file as UTF-8)"},
      {"\xFF\xFE", "UTF-16"},
      {"a,1\n\\.\nb,2\n", "data follows the end-of-copy marker"}};
  for (const auto& [data, expected] : cases) {
    EXPECT_THAT(describe_outcome(decode_rows(data, kCsv)), HasSubstr(expected));
  }
  EXPECT_THAT(describe_outcome(decode_rows("a\t1\\.\n", kText)),
              HasSubstr("not alone on its line"));
}

TEST(CopyDecoderTest, RefusesAnOversizedBinaryFieldBeforeItsData) {
  const std::string header = encode_rows({}, kBinary, kParcels).substr(0, 19);
  const Result<Rows> rows = decode_rows(header + std::string("\0\2\x7F\0\0\0", 6), kBinary);
  ASSERT_FALSE(rows);
  EXPECT_EQ(rows.error()->code, ErrorCode::kProgramLimitExceeded);
}

Rows generate_rows(std::size_t column_count, std::mt19937& random) {
  const std::vector<std::string> tokens = {"\\", ".", "N", ",", "\"", "\n", "\r", "\t", "\uFEFF"};
  Rows rows(random() % 4, Rows::value_type(column_count));
  for (auto& row : rows) {
    for (std::optional<std::string>& field : row) {
      if (random() % 8 != 0) field.emplace();
      while (field && random() % 3 != 0) {
        *field += tokens[random() % tokens.size()];
      }
    }
  }
  return rows;
}

TEST(CopyDecoderTest, RandomRowsSurviveARoundTripAndCorruptOnesDecodeConsistently) {
  const std::array formats = {kText, kCsv, kBinary};
  for (unsigned seed = 0; seed < 20'000 && !HasFailure(); ++seed) {
    std::mt19937 random(seed);
    const CopyOptions& options = formats.at(seed % formats.size());
    CopyLayout layout;
    for (auto column_count = 1 + random() % 3; column_count > 0; --column_count) {
      layout.add_column("field", {TypeId::kText});
    }
    const Rows rows = generate_rows(layout.column_types.size(), random);
    std::string data = encode_rows(rows, options, layout);
    EXPECT_EQ(describe_outcome(decode_rows(data, options, layout)), describe_outcome(rows)) << seed;

    data.replace(random() % (data.size() + 1), random() % 3, 1, static_cast<char>(random()));
    EXPECT_EQ(describe_outcome(decode_rows(data, options, layout, 1)),
              describe_outcome(decode_rows(data, options, layout, data.size())))
        << seed;
  }
}

TEST(CopyTimeSliceTest, LargeFieldYields) {
  const CopyLayout layout = {.column_names = {"label"}, .column_types = {{TypeId::kText}}};
  const Rows rows = {{"\n" + std::string(1 << 18, 'a')}};
  for (const CopyOptions& options : {kText, kCsv}) {
    std::string data;
    EXPECT_TRUE(does_yield([&] { data = encode_rows(rows, options, layout); }));
    EXPECT_TRUE(does_yield(
        [&] { EXPECT_TRUE(decode_rows(data, options, layout, data.size()).value() == rows); }));
  }
}

}  // namespace
}  // namespace quorate
