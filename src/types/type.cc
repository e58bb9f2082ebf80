#include "types/type.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <deque>
#include <vector>

#include "types/typmod.h"
#include "types/user_type.h"

namespace quorate {
namespace {

using enum TypeId;

struct TypeDeclaration {
  TypeId id;
  std::string_view name;
  std::string_view sql_name;
  TypeCategory category;
  std::int16_t length;
  std::uint16_t array_oid = 0;
};

constexpr auto kDeclarations = std::to_array<TypeDeclaration>({
    {kBool, "bool", "boolean", TypeCategory::kBoolean, 1, 1000},
    {kBytea, "bytea", "bytea", TypeCategory::kUser, -1, 1001},
    {kChar, "char", "\"char\"", TypeCategory::kInternal, 1, 1002},
    {kName, "name", "name", TypeCategory::kString, 64, 1003},
    {kInt8, "int8", "bigint", TypeCategory::kNumeric, 8, 1016},
    {kInt2, "int2", "smallint", TypeCategory::kNumeric, 2, 1005},
    {kInt2Vector, "int2vector", "int2vector", TypeCategory::kArray, -1},
    {kInt4, "int4", "integer", TypeCategory::kNumeric, 4, 1007},
    {kRegproc, "regproc", "regproc", TypeCategory::kUser, -1},
    {kText, "text", "text", TypeCategory::kString, -1, 1009},
    {kOid, "oid", "oid", TypeCategory::kNumeric, 4, 1028},
    {kOidVector, "oidvector", "oidvector", TypeCategory::kArray, -1},
    {kJson, "json", "json", TypeCategory::kUser, -1, 199},
    {kCidr, "cidr", "cidr", TypeCategory::kNetwork, -1, 651},
    {kFloat4, "float4", "real", TypeCategory::kNumeric, 4, 1021},
    {kFloat8, "float8", "double precision", TypeCategory::kNumeric, 8, 1022},
    {kUnknown, "unknown", "unknown", TypeCategory::kUnknown, -2},
    {kInet, "inet", "inet", TypeCategory::kNetwork, -1, 1041},
    {kBpchar, "bpchar", "character", TypeCategory::kString, -1, 1014},
    {kVarchar, "varchar", "character varying", TypeCategory::kString, -1, 1015},
    {kDate, "date", "date", TypeCategory::kDatetime, 4, 1182},
    {kTime, "time", "time without time zone", TypeCategory::kDatetime, 8, 1183},
    {kTimestamp, "timestamp", "timestamp without time zone", TypeCategory::kDatetime, 8, 1115},
    {kTimestampTz, "timestamptz", "timestamp with time zone", TypeCategory::kDatetime, 8, 1185},
    {kInterval, "interval", "interval", TypeCategory::kTimespan, 16, 1187},
    {kBit, "bit", "bit", TypeCategory::kBitString, -1, 1561},
    {kVarbit, "varbit", "bit varying", TypeCategory::kBitString, -1, 1563},
    {kNumeric, "numeric", "numeric", TypeCategory::kNumeric, -1, 1231},
    {kRegprocedure, "regprocedure", "regprocedure", TypeCategory::kUser, -1},
    {kRegclass, "regclass", "regclass", TypeCategory::kNumeric, 4, 2210},
    {kRegtype, "regtype", "regtype", TypeCategory::kNumeric, 4, 2211},
    {kRecord, "record", "record", TypeCategory::kPseudo, -1, 2287},
    {kVoid, "void", "void", TypeCategory::kPseudo, 4},
    {TypeId{2279}, "trigger", "trigger", TypeCategory::kPseudo, 4},
    {kUuid, "uuid", "uuid", TypeCategory::kUser, 16, 2951},
    {kLsn, "pg_lsn", "pg_lsn", TypeCategory::kUser, 8, 3221},
    {kJsonb, "jsonb", "jsonb", TypeCategory::kUser, -1, 3807},
    {kRegnamespace, "regnamespace", "regnamespace", TypeCategory::kNumeric, 4, 4090},
    {kXid8, "xid8", "xid8", TypeCategory::kUser, 8, 271},
    {kAny, "any", "\"any\"", TypeCategory::kPseudo, 4},
    {kAnyArray, "anyarray", "anyarray", TypeCategory::kPseudo, -1},
    {kAnyElement, "anyelement", "anyelement", TypeCategory::kPseudo, 4},
    {kAnyNonArray, "anynonarray", "anynonarray", TypeCategory::kPseudo, 4},
    {kAnyEnum, "anyenum", "anyenum", TypeCategory::kPseudo, 4},
    {kAnyCompatible, "anycompatible", "anycompatible", TypeCategory::kPseudo, 4},
    {kAnyCompatibleArray, "anycompatiblearray", "anycompatiblearray", TypeCategory::kPseudo, -1},
});

constexpr std::array kPreferredTypes = {kBool,        kText,     kOid,  kFloat8,
                                        kTimestampTz, kInterval, kInet, kVarbit};

// Separated by spaces.
constexpr const char* kUnsupportedTypeNames =
    "aclitem anycompatiblemultirange anycompatiblenonarray anycompatiblerange anymultirange "
    "anyrange box cid circle cstring datemultirange daterange event_trigger fdw_handler "
    "gtsvector index_am_handler int4multirange int4range int8multirange int8range internal "
    "jsonpath language_handler line lseg macaddr macaddr8 money nummultirange numrange path "
    "pg_brin_bloom_summary pg_brin_minmax_multi_summary pg_ddl_command pg_dependencies "
    "pg_mcv_list pg_ndistinct pg_node_tree pg_snapshot point polygon refcursor "
    "regcollation regconfig regdictionary regoper regoperator regrole "
    "table_am_handler tid timetz trigger tsm_handler tsmultirange tsquery tsrange tstzmultirange "
    "tstzrange tsvector txid_snapshot xid xml";

// The name of an array type is that of its element after an underscore.
bool is_unsupported_type_name(std::string_view name) {
  static const std::vector<std::string> kNames = absl::StrSplit(kUnsupportedTypeNames, ' ');
  return std::ranges::count(kNames, name.substr(name.starts_with('_') ? 1 : 0)) != 0;
}

TypeInfo describe_user_type(TypeId id) {
  // The scalar and the array type of each kind.
  static constexpr auto kTemplates = std::to_array<TypeDeclaration>({
      {kNone, "enum", "enum", TypeCategory::kEnum, 4},
      {kNone, "_enum", "enum[]", TypeCategory::kArray, -1},
      {kNone, "composite", "composite", TypeCategory::kComposite, -1},
      {kNone, "_composite", "composite[]", TypeCategory::kArray, -1},
      {kNone, "domain", "domain", TypeCategory::kUser, -1},
      {kNone, "_domain", "domain[]", TypeCategory::kArray, -1},
  });
  const std::size_t array_bit = get_oid(id) % 2;
  const TypeDeclaration& declaration =
      kTemplates.at((2 * (static_cast<std::size_t>(get_user_type_kind(id)) - 1)) + array_bit);
  TypeInfo info{.id = id,
                .name = declaration.name,
                .sql_name = declaration.sql_name,
                .category = declaration.category,
                .is_preferred = false,
                .length = declaration.length};
  (array_bit != 0 ? info.element_type : info.array_type) = static_cast<TypeId>(get_oid(id) ^ 1U);
  return info;
}

// The declared types and their array types, indexed by OID.
class TypeTable {
 public:
  TypeTable() {
    for (const TypeDeclaration& declaration : kDeclarations) {
      add_scalar_type(declaration);
      if (declaration.array_oid != 0) add_array_type(declaration);
    }
    for (const TypeInfo& type : types_) {
      types_by_oid_.at(get_oid(type.id)) = &type;
    }
  }

  [[nodiscard]] std::span<const TypeInfo> get_types() const { return types_; }

  [[nodiscard]] const TypeInfo* find_type(std::uint32_t oid) const {
    return oid < types_by_oid_.size() ? types_by_oid_[oid] : nullptr;
  }

 private:
  void add_scalar_type(const TypeDeclaration& declaration) {
    TypeInfo& type = types_.emplace_back(
        TypeInfo{.id = declaration.id,
                 .name = declaration.name,
                 .sql_name = declaration.sql_name,
                 .category = declaration.category,
                 .is_preferred = std::ranges::count(kPreferredTypes, declaration.id) != 0,
                 .length = declaration.length});
    if (declaration.array_oid != 0) type.array_type = static_cast<TypeId>(declaration.array_oid);
    if (type.id == kInt2Vector) type.element_type = kInt2;
    if (type.id == kOidVector) type.element_type = kOid;
  }

  void add_array_type(const TypeDeclaration& element) {
    types_.push_back(
        {.id = static_cast<TypeId>(element.array_oid),
         .name = names_.emplace_back(fmt::format("_{}", element.name)),
         .sql_name = names_.emplace_back(fmt::format("{}[]", element.sql_name)),
         .category = element.id == kRecord ? TypeCategory::kPseudo : TypeCategory::kArray,
         .is_preferred = false,
         .length = -1,
         .element_type = element.id});
  }

  std::deque<std::string> names_;
  std::vector<TypeInfo> types_;
  std::array<const TypeInfo*, get_oid(kAnyCompatibleArray) + 1> types_by_oid_{};
};

const TypeTable& get_type_table() {
  static const TypeTable kTable;
  return kTable;
}

}  // namespace

TypeInfo get_type_info(TypeId id) {
  const TypeInfo* type = get_type_table().find_type(get_oid(id));
  return type != nullptr ? *type : describe_user_type(id);
}

std::span<const TypeInfo> get_all_types() {
  return get_type_table().get_types();
}

std::optional<TypeId> find_type_by_oid(std::uint32_t oid) {
  const auto id = static_cast<TypeId>(oid);
  const bool is_valid = is_user_type(id) ? get_user_type_kind(id) != UserTypeKind::kDomain
                                         : get_type_table().find_type(oid) != nullptr;
  return is_valid ? std::optional(id) : std::nullopt;
}

bool is_polymorphic_type(TypeId id) {
  return get_type_info(id).category == TypeCategory::kPseudo && id != kVoid &&
         get_scalar_type(id) != kRecord;
}

Result<TypeId> find_array_type(TypeId element_type) {
  const TypeInfo& type = get_type_info(element_type);
  if (type.array_type) return *type.array_type;
  if (type.element_type) {
    return make_error(ErrorCode::kFeatureNotSupported, "multidimensional arrays are not supported");
  }
  return make_error(ErrorCode::kUndefinedObject, "could not find array type for data type {}",
                    type.sql_name);
}

Result<Type> resolve_type(std::string_view name, std::span<const std::int32_t> modifiers,
                          bool is_array) {
  const std::span<const TypeInfo> types = get_all_types();
  const auto type = std::ranges::find(types, name, &TypeInfo::name);
  if (type != types.end() ? is_polymorphic_type(type->id) : is_unsupported_type_name(name)) {
    return make_error(ErrorCode::kFeatureNotSupported, "type \"{}\" is not supported", name);
  }
  if (type == types.end()) {
    return make_error(ErrorCode::kUndefinedObject, "type \"{}\" does not exist", name);
  }
  const std::int32_t typmod = TRY(encode_typmod(type->element_type.value_or(type->id), modifiers));
  return Type{.id = is_array ? TRY(find_array_type(type->id)) : type->id, .typmod = typmod};
}

bool is_built_in_type_name(std::string_view name) {
  const Result<Type> type = resolve_type(name);
  return type || type.error()->code != ErrorCode::kUndefinedObject;
}

std::string format_type(Type type) {
  const TypeInfo& info = get_type_info(type.id);
  if (type.typmod < 0) return std::string(info.sql_name);
  if (info.element_type) return format_type({*info.element_type, type.typmod}) + "[]";
  std::string name(info.sql_name);
  return name.insert(std::min(name.find(" with"), name.size()), format_typmod(type));
}

std::string format_declared_type(Type type) {
  const TypeId scalar_type = get_scalar_type(type.id);
  if (type.typmod >= 0 || (scalar_type != kBpchar && scalar_type != kBit)) return format_type(type);
  return fmt::format("{}{}", scalar_type == kBit ? R"("bit")" : "bpchar",
                     type.id == scalar_type ? "" : "[]");
}

}  // namespace quorate
