#include "sql/parser/parser.h"

#include <gtest/gtest.h>

#include "sql/parser/format.h"
#include "sql/parser/preprocessor.h"
#include "tests/support/result_assertions.h"

namespace quorate {
namespace {

std::string reformat_expression(std::string_view sql) {
  const Result<std::string> text = parse_expression(sql).and_then(format_expression);
  return text ? *text : "ERROR " + get_result_sqlstate(text);
}

TEST(ParserTest, ReportsTheTextOfEachStatement) {
  const std::string_view text = "SELECT 'é;';; DELETE FROM t ;SELECT 2";
  const auto statements = parse_statements(text);
  ASSERT_TRUE(is_success(statements));
  std::vector<std::string_view> parts;
  for (const ast::Statement& statement : *statements) {
    parts.push_back(text.substr(statement.offset, statement.length));
  }
  EXPECT_EQ(parts, (std::vector<std::string_view>{"SELECT 'é;'", " DELETE FROM t ", "SELECT 2"}));
}

TEST(ParserTest, CommentsAloneAreNoStatement) {
  const auto statements = parse_statements(" -- comment\n /* another */ ;");
  ASSERT_TRUE(is_success(statements));
  EXPECT_TRUE(statements->empty());
}

TEST(ParserTest, ErrorPositionCountsBytes) {
  const std::string_view text = "SELECT 'éé' FROM FROM";
  const auto statements = parse_statements(text);
  ASSERT_EQ(get_result_sqlstate(statements), "42601");
  EXPECT_EQ(statements.error()->position, text.rfind("FROM") + 1);
}

TEST(ParserTest, ParseExpressionRejectsAnythingMore) {
  for (const char* text : {"1), (2", "1); SELECT (2", "1) FROM (SELECT 1", "1) WHERE (false", ""}) {
    EXPECT_EQ(get_result_sqlstate(parse_expression(text)), "42601") << text;
  }
}

std::string repeat_text(std::string_view text, std::size_t count) {
  std::string result;
  for (std::size_t index = 0; index < count; ++index) {
    result += text;
  }
  return result;
}

// In quadratic time, each of these would take more than an hour.
TEST(ParserTest, AdjacentAndNestedCommentsTakeLinearTime) {
  constexpr std::size_t kCount = 1'000'000;
  EXPECT_TRUE(is_success(parse_query("SELECT 1 +" + repeat_text("/**/", kCount) + "1")));
  EXPECT_TRUE(
      is_success(parse_query("SELECT " + repeat_text("/*", kCount) + repeat_text("*/", kCount))));
}

TEST(ParserTest, RefusesTextThatNeedsExcessiveTimeOrMemory) {
  for (const std::string& text : {
           "SELECT 1 " + repeat_text("+-", 1'000'000) + " 1",
           "SET a" + repeat_text(".a", 1'000'000) + " = 1",
           "SHOW a" + repeat_text(R"( . /**/ "a""b")", 100'000),
           "RESET a" + repeat_text(R"(.U&"a" UESCAPE '!')", 100'000),
           "VALUES (1" + repeat_text(",1", kMaxTokenCount / 2) + ")",
       }) {
    EXPECT_EQ(get_result_sqlstate(parse_statements(text)), "54001") << text.substr(0, 40);
  }
}

TEST(ParserTest, GrammarErrorLocatesADeepExpression) {
  for (const std::string_view term : {"+1", "::int", " ISNULL"}) {
    for (const char* prefix : {"(SELECT 1 ORDER BY 1) ORDER BY 1", "(SELECT LIMIT 1) LIMIT 1"}) {
      EXPECT_EQ(get_result_sqlstate(parse_statements(prefix + repeat_text(term, 400'000))), "42601")
          << prefix << term;
    }
  }
}

TEST(ParserTest, ParameterNumberDoesNotWrapAround) {
  EXPECT_EQ(get_result_sqlstate(parse_statements("SELECT $4294967297")), "42P02");
}

TEST(FormatTest, MakesPrecedenceAndQuotingExplicit) {
  const std::vector<std::pair<std::string_view, std::string_view>> cases{
      {"a + b * -2", "(a + (b * (-2)))"},
      {"(-1)::text || 'it''s'", "((-1)::text || 'it''s')"},
      {R"(t."Mixed" > "order")", R"(("Mixed" > "order"))"},
      {"nextval('s'::regclass)", "nextval('s'::regclass)"},
      {"current_timestamp(3)", "CURRENT_TIMESTAMP::timestamp(3) with time zone"},
      {"a not in (1, 2) or b is not null", "((NOT (a IN (1, 2))) OR (b IS NOT NULL))"},
      {"a between 1 and 2 and b like 'x%'", "((a BETWEEN 1 AND 2) AND (b ~~ 'x%'))"},
      {"case a when 1 then true end", "CASE a WHEN 1 THEN true ELSE NULL END"},
      {"a = any ((array[1, 2])[1:1])", "(a = ANY ((ARRAY[1, 2])[1:1]))"},
      {"a::bpchar = b::char(2)", "(a::bpchar = b::character(2))"},
      {"extract(year from a)", R"("extract"('year', a))"},
      {"(select 1)", "ERROR 0A000"},
  };
  for (const auto& [input, expected] : cases) {
    EXPECT_EQ(reformat_expression(input), expected);
    if (!expected.starts_with("ERROR")) EXPECT_EQ(reformat_expression(expected), expected);
  }
}

}  // namespace
}  // namespace quorate
