#include "types/cast.h"

#include <fmt/format.h>

#include "tests/types/differential_fixture.h"
#include "types/typmod.h"

namespace quorate {
namespace {

using enum TypeId;

std::vector<Type> get_modified_types() {
  struct Declaration {
    std::string_view name;
    std::vector<std::int32_t> modifiers;
    bool is_array = false;
  };
  const std::vector<Declaration> declarations = {
      {"numeric", {16, 2}},
      {"numeric", {3}},
      {"numeric", {30, 20}},
      {"numeric", {2, -2}},
      {"numeric", {2, 4}},
      {"varchar", {2}},
      {"bpchar", {3}},
      {"timestamp", {0}},
      {"timestamptz", {3}},
      {"time", {1}},
      {"interval", {kAllIntervalFields, 2}},
      {"interval", {kIntervalYearBit}},
      {"interval", {kIntervalDayBit}},
      {"interval", {kIntervalDayBit | kIntervalHourBit}},
      {"interval", {kIntervalMinuteBit | kIntervalSecondBit, 0}},
      {"varchar", {1}, true},
      {"numeric", {4, 1}, true},
      {"int8", {}, true}};
  std::vector<Type> types;
  types.reserve(declarations.size());
  for (const auto& [name, modifiers, is_array] : declarations) {
    types.push_back(resolve_type(name, modifiers, is_array).value());
  }
  return types;
}

std::vector<Type> get_target_types() {
  std::vector<Type> types = get_modified_types();
  for (const TypeId type : get_sampled_types()) {
    types.push_back({type});
  }
  return types;
}

std::string format_target(Type type) {
  return Literal{type}.format_sql().substr(std::string_view("NULL::").size());
}

class CastTest : public DifferentialTest {
 protected:
  Result<std::string> evaluate_cast(const Literal& literal, Type target, CastContext context) {
    const std::optional<Cast> cast = find_cast(literal.type, target, context);
    if (!cast) {
      return make_error(context == CastContext::kExplicit ? ErrorCode::kCannotCoerce
                                                          : ErrorCode::kDatatypeMismatch,
                        "no cast");
    }
    const Value value = TRY(cast->apply(TRY(parse_literal(literal)), context_));
    return describe_values(target.id, {&value, 1});
  }

  // Text converts to another type through that type's input function, so it must be of that type.
  std::vector<Literal> generate_sources(TypeId source, Type target) {
    const bool is_text = source == kUnknown || source == kText || source == kVarchar ||
                         source == kBpchar || source == kName;
    const TypeId text_type = is_text && !get_boundary_texts(target.id).empty() ? target.id : source;
    std::vector<Literal> literals = {{{source}}};
    if (text_type == kUnknown || !can_cast(source, target.id, CastContext::kExplicit)) {
      return literals;
    }
    while (literals.size() < 30) {
      literals.push_back({{source}, samples_.generate_text(text_type)});
    }
    return literals;
  }

  static std::vector<TypeId> get_source_types() {
    std::vector<TypeId> types(get_sampled_types().begin(), get_sampled_types().end());
    types.push_back(kUnknown);
    return types;
  }
};

TEST_F(CastTest, ExplicitCastsMatchPostgres) {
  for (const Type target : get_target_types()) {
    for (const TypeId source : get_source_types()) {
      for (const Literal& literal : generate_sources(source, target)) {
        expect_outcome(fmt::format("{}::{}", literal.format_sql(), format_target(target)),
                       describe_outcome(evaluate_cast(literal, target, CastContext::kExplicit)));
      }
    }
  }
}

TEST_F(CastTest, AssignmentCastsMatchPostgres) {
  for (const Type target : get_target_types()) {
    connection_.execute(fmt::format(
        "DROP TABLE IF EXISTS target; CREATE TEMP TABLE target (value {})", format_target(target)));
    for (const TypeId source : get_source_types()) {
      for (const Literal& literal : generate_sources(source, target)) {
        expect_statement_outcome(
            fmt::format("INSERT INTO target VALUES ({}) RETURNING value AS target_{}",
                        literal.format_sql(), get_oid(target.id)),
            describe_outcome(evaluate_cast(literal, target, CastContext::kAssignment)));
      }
    }
  }
}

TEST_F(CastTest, CommonTypeMatchesPostgres) {
  const std::vector<TypeId> sources = get_source_types();
  for (const TypeId first : sources) {
    for (const TypeId second : sources) {
      const std::vector<Type> types = {
          {first}, {second}, {samples_.choose_element(std::array{first, kUnknown, kFloat4})}};
      const Result<Type> common = select_common_type(types, "COALESCE");
      expect_outcome(fmt::format("COALESCE({}, {}, {})", Literal{types[0]}.format_sql(),
                                 Literal{types[1]}.format_sql(), Literal{types[2]}.format_sql()),
                     common ? describe_values(common->id, std::array{Value()})
                            : describe_error(common.error()));
    }
  }
}

TEST_F(CastTest, TypeDescriptionsMatchPostgres) {
  for (const TypeInfo& type : get_all_types()) {
    // These are held as text, and so differ in category and length.
    if (type.id == kRegproc || type.id == kRegprocedure) continue;
    const PostgresResult::Row expected = {std::string(type.name), std::string(type.sql_name),
                                          std::string(1, static_cast<char>(type.category)),
                                          type.is_preferred ? "t" : "f",
                                          std::to_string(type.length)};
    EXPECT_EQ(connection_
                  .execute(fmt::format("SELECT typname, oid::regtype, typcategory, typispreferred, "
                                       "typlen FROM pg_type WHERE oid = {}",
                                       get_oid(type.id)))
                  .rows.at(0),
              expected);
  }
  for (const Type type : get_modified_types()) {
    const PostgresResult result =
        connection_.execute(fmt::format("SELECT {}, format_type({}, {})",
                                        Literal{type}.format_sql(), get_oid(type.id), type.typmod));
    EXPECT_EQ(result.columns.at(0).typmod, type.typmod);
    EXPECT_EQ(result.rows.at(0).at(1), format_type(type));
  }
}

TEST(ResolveTypeTest, RejectsInvalidDeclarations) {
  const auto get_code = [](std::string_view name, const std::vector<std::int32_t>& modifiers) {
    return resolve_type(name, modifiers).error()->code;
  };
  EXPECT_EQ(get_code("money", {}), ErrorCode::kFeatureNotSupported);
  EXPECT_EQ(get_code("anyarray", {}), ErrorCode::kFeatureNotSupported);
  EXPECT_EQ(get_code("missing", {}), ErrorCode::kUndefinedObject);
  EXPECT_EQ(get_code("int4", {3}), ErrorCode::kSyntaxError);
  EXPECT_EQ(get_code("varchar", {0}), ErrorCode::kInvalidParameterValue);
  EXPECT_EQ(get_code("numeric", {1001}), ErrorCode::kInvalidParameterValue);
  EXPECT_EQ(get_code("numeric", {3, 2, 1}), ErrorCode::kInvalidParameterValue);
}

}  // namespace
}  // namespace quorate
