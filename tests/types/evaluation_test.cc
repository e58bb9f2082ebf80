#include <gtest/gtest.h>

#include <set>
#include <string>
#include <vector>

#include "types/cast.h"
#include "types/function.h"
#include "types/size_limits.h"
#include "types/typmod.h"
#include "types/wire_format.h"

// What PostgreSQL cannot be the reference for: the context, the limits and unsupported input.

namespace quorate {
namespace {

using enum TypeId;

class EvaluationTest : public testing::Test {
 protected:
  using Arguments = std::vector<std::pair<TypeId, std::string>>;

  // Returns the result's text, or the SQLSTATE.
  std::string call_routine(std::string_view name, const Arguments& arguments = {}) {
    const Result<std::string> text = evaluate_routine(name, arguments);
    return text ? *text : get_sqlstate(text.error()->code);
  }

  std::string parse_literal(TypeId type, std::string_view text) {
    const Result<Value> value = parse_text({type}, text, context_);
    return value ? format_value(type, *value, context_) : get_sqlstate(value.error()->code);
  }

  EvaluationContext context_;

 private:
  Result<std::string> evaluate_routine(std::string_view name, const Arguments& arguments) {
    std::vector<TypeId> types;
    std::vector<Value> values;
    for (const auto& [type, text] : arguments) {
      types.push_back(type);
      values.push_back(TRY(parse_text({type}, text, context_)));
    }
    const bool is_operator = name.find_first_of("~@|") == 0;
    const Function function =
        TRY(is_operator ? resolve_operator(name, types) : resolve_function(name, types));
    return format_value(function.result_type.id, TRY(function.evaluate(values, context_)),
                        context_);
  }
};

TEST_F(EvaluationTest, TimeComesFromTheContext) {
  context_.time_zone = TimeZone::parse("Asia/Tokyo").value();
  context_.transaction_timestamp = make_timestamp_from_unix(1'700'000'000'000'000);
  context_.statement_timestamp = context_.transaction_timestamp + 1;
  context_.read_clock = [this] { return context_.transaction_timestamp + 2; };

  EXPECT_EQ(call_routine("now"), "2023-11-15 07:13:20+09");
  EXPECT_EQ(call_routine("statement_timestamp"), "2023-11-15 07:13:20.000001+09");
  EXPECT_EQ(call_routine("clock_timestamp"), "2023-11-15 07:13:20.000002+09");
  EXPECT_EQ(call_routine("age", {{kTimestamp, "2022-11-14"}}), "1 year 1 day");
  EXPECT_EQ(parse_literal(kTimestamp, "now"), "2023-11-15 07:13:20");
  EXPECT_EQ(parse_literal(kTime, "now"), "07:13:20");
  EXPECT_EQ(parse_literal(kTimestampTz, "tomorrow 08:00"), "2023-11-16 08:00:00+09");
  EXPECT_EQ(parse_literal(kDate, "yesterday"), "2023-11-14");
}

TEST_F(EvaluationTest, RestoredGeneratorRepeatsRandomValues) {
  const auto generate_values = [this](RandomGenerator generator) {
    context_.random = generator;
    std::set<std::string> values;
    for (int count = 0; count < 100; ++count) {
      const std::string uuid = *values.insert(call_routine("gen_random_uuid")).first;
      EXPECT_TRUE(uuid[14] == '4' && uuid.find_first_of("89ab", 19) == 19) << uuid;
      const double number = std::stod(*values.insert(call_routine("random")).first);
      EXPECT_TRUE(number >= 0 && number < 1) << number;
    }
    return values;
  };
  std::set<std::string> values = generate_values({.seed_high = 1, .seed_low = 2});
  EXPECT_EQ(generate_values({.seed_high = 1, .seed_low = 2}), values);
  values.merge(generate_values({.seed_high = 1, .seed_low = 3}));
  EXPECT_EQ(values.size(), 400U);
}

// As in PostgreSQL, COPY reads a field with the typmod of its column.
TEST_F(EvaluationTest, ArrayInputReadsElementsWithTheTypmod) {
  const Type type =
      *resolve_type("interval", std::array<std::int32_t, 1>{kIntervalMinuteBit}, /*is_array=*/true);
  EXPECT_EQ(format_value(type.id, *parse_text(type, "{5,1:02:03}", context_), context_),
            "{00:05:00,01:02:00}");
}

TEST_F(EvaluationTest, RegclassUsesTheResolver) {
  struct Catalog final : ObjectNameResolver {
    Result<std::uint32_t> resolve_oid(TypeId /*type*/, std::string_view name) override {
      if (name == "depots") return 16384;
      return make_error(ErrorCode::kUndefinedTable, "no table {}", name);
    }
    std::optional<std::string> find_name(TypeId /*type*/, std::uint32_t oid) override {
      return oid == 16384 ? std::optional("public.depots") : std::nullopt;
    }
    std::span<const std::string> list_enum_values(TypeId /*type*/) override { return {}; }
    Result<std::vector<RecordField>> list_fields(TypeId /*type*/) override { return {}; }
    Result<void> check_domain(TypeId /*domain*/, const Value& /*value*/) override { return {}; }
  } catalog;
  context_.object_names = &catalog;

  EXPECT_EQ(parse_literal(kRegclass, "depots"), "public.depots");
  EXPECT_EQ(parse_literal(kRegclass, "7"), "7");
  EXPECT_EQ(parse_literal(kRegclass, "routes"), "42P01");
  EXPECT_EQ(parse_literal(kRegproc, "pg_catalog.array_in"), "array_in");
}

TEST(CastVolatilityTest, ContextDependentCastsAreNotImmutable) {
  const auto get_volatility = [](TypeId source, TypeId target) {
    return find_cast({source}, {target}, CastContext::kExplicit).value().get_volatility();
  };
  EXPECT_EQ(get_volatility(kUnknown, kInt4), Volatility::kImmutable);
  EXPECT_EQ(get_volatility(kDate, kTimestamp), Volatility::kImmutable);
  EXPECT_EQ(get_volatility(kUnknown, kDate), Volatility::kStable);
  EXPECT_EQ(get_volatility(kUnknown, kRegclass), Volatility::kStable);
  EXPECT_EQ(get_volatility(kTimestampTz, kTimestamp), Volatility::kStable);
  EXPECT_EQ(get_volatility(kFloat8, kText), Volatility::kStable);
}

TEST_F(EvaluationTest, OversizedResultsAreRefused) {
  const std::string long_text(100'000, 'a');
  EXPECT_EQ(call_routine("repeat", {{kText, "ab"}, {kInt4, "2000000000"}}), "54000");
  EXPECT_EQ(call_routine("lpad", {{kText, "a"}, {kInt4, "2000000000"}}), "54000");
  EXPECT_EQ(call_routine("format", {{kText, "%2000000000s"}, {kText, "a"}}), "54000");
  EXPECT_EQ(call_routine("replace", {{kText, long_text}, {kText, "a"}, {kText, long_text}}),
            "54000");
  EXPECT_EQ(call_routine("regexp_replace",
                         {{kText, long_text}, {kText, "a"}, {kText, long_text}, {kText, "g"}}),
            "54000");
  EXPECT_EQ(
      call_routine("string_to_array", {{kText, std::string(kMaxArrayElements, ',')}, {kText, ","}}),
      "54000");
  EXPECT_EQ(call_routine("~~", {{kText, long_text}, {kText, "%" + long_text.substr(50'000) + "b"}}),
            "54000");
  EXPECT_EQ(call_routine("power", {{kNumeric, "10"}, {kNumeric, "2000000000"}}), "22003");
}

TEST_F(EvaluationTest, JsonNestingIsLimited) {
  const auto nest_arrays = [](std::size_t depth) {
    return std::string(depth, '[') + std::string(depth, ']');
  };
  EXPECT_EQ(parse_literal(kJsonb, nest_arrays(kMaxJsonDepth)), nest_arrays(kMaxJsonDepth));
  EXPECT_EQ(parse_literal(kJson, nest_arrays(1'000'000)), "54001");
  EXPECT_EQ(call_routine("jsonb_build_array", {{kJsonb, nest_arrays(kMaxJsonDepth)}}), "54001");
}

TEST_F(EvaluationTest, UnsupportedFeaturesAreNamedAsSuch) {
  EXPECT_EQ(parse_literal(kInt4Array, "{{1},{2}}"), "0A000");
  EXPECT_EQ(parse_literal(kInt4Array, "[0:1]={1,2}"), "0A000");
  EXPECT_EQ(call_routine("to_tsvector", {{kText, "a"}}), "0A000");
  EXPECT_EQ(call_routine("to_char", {{kInt4, "1"}, {kText, "RN"}}), "0A000");
  EXPECT_EQ(call_routine("to_char", {{kTimestamp, "epoch"}, {kText, "RM"}}), "0A000");
  for (const std::string pattern : {"(a)\\1", "a(?=b)", "\\ba", "[[.a.]]", "***=a"}) {
    EXPECT_EQ(call_routine("~", {{kText, "a"}, {kText, pattern}}), "0A000") << pattern;
  }
  EXPECT_EQ(call_routine("no_such_function"), "42883");
}

TEST(ValueTest, CopyOutlivesOriginal) {
  for (const std::size_t size :
       {std::size_t{0}, Value::kInlineCapacity, Value::kInlineCapacity + 1}) {
    const std::string text(size, 'x');
    Value value = Value::from_array({Value::from_string(text)});
    const Value copy = value;
    value = value.get_array().front();
    EXPECT_EQ(value.get_string(), text);
    EXPECT_EQ(value.get_heap_size() > 0, size > Value::kInlineCapacity);
    value = Value();
    EXPECT_EQ(copy.get_array().front().get_string(), text);
  }
}

}  // namespace
}  // namespace quorate
