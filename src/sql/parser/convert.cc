#include "sql/parser/convert.h"

#include <absl/strings/match.h>

#include "types/type.h"

namespace quorate {
namespace {

Failure locate_error(Failure failure, int location) {
  failure.value()->position = get_position(location);
  return failure;
}

}  // namespace

Failure make_unsupported_error(std::string_view feature, int location) {
  return locate_error(make_error(ErrorCode::kFeatureNotSupported, "{} is not supported", feature),
                      location);
}

Failure make_syntax_error(std::string_view message, int location) {
  return locate_error(make_error(ErrorCode::kSyntaxError, "{}", message), location);
}

Result<void> check_depth(int depth) {
  if (depth <= kMaxNestingDepth) return {};
  return make_error(ErrorCode::kStatementTooComplex,
                    "statement exceeds the nesting depth limit of {}", kMaxNestingDepth);
}

Result<void> reject_parameter(const Node* node) {
  if (node == nullptr || get_tag(node) != T_ParamRef) return {};
  const auto& parameter = cast_node<ParamRef>(node);
  return make_syntax_error(fmt::format(R"(syntax error at or near "${}")", parameter.number),
                           parameter.location);
}

std::vector<std::string> convert_strings(const List* list) {
  std::vector<std::string> strings;
  for (const Node* node : get_elements(list)) {
    strings.emplace_back(get_string(node));
  }
  return strings;
}

Result<ast::QualifiedName> convert_qualified_name(const List* names, int location) {
  const auto parts = get_elements(names);
  if (parts.size() > 2) return make_unsupported_error("a database-qualified name", location);
  return ast::QualifiedName{.schema = std::string(parts.size() == 2 ? get_string(parts[0]) : ""),
                            .name = std::string(get_string(parts.back())),
                            .position = get_position(location)};
}

Result<ast::QualifiedName> convert_table_name(const RangeVar& relation) {
  if (relation.catalogname != nullptr) {
    return make_unsupported_error("a database-qualified name", relation.location);
  }
  return ast::QualifiedName{.schema = copy_string(relation.schemaname),
                            .name = relation.relname,
                            .position = get_position(relation.location),
                            .is_only = !relation.inh};
}

Result<ast::TypeName> convert_type_name(const TypeName& type_name) {
  const int location = type_name.location;
  if (type_name.setof) return make_unsupported_error("SETOF", location);
  if (type_name.pct_type) return make_unsupported_error("%TYPE", location);
  ast::QualifiedName name = TRY(convert_qualified_name(type_name.names, location));
  const bool is_built_in = is_built_in_type_name(name.name);
  if (is_built_in && !name.schema.empty() && name.schema != "pg_catalog") {
    return locate_error(make_error(ErrorCode::kUndefinedObject, "type \"{}.{}\" does not exist",
                                   name.schema, name.name),
                        location);
  }
  ast::TypeName result{.schema = is_built_in ? "" : std::move(name.schema),
                       .name = std::move(name.name),
                       .is_array = type_name.arrayBounds != nullptr,
                       .position = name.position};
  for (const Node* modifier : get_elements(type_name.typmods)) {
    if (get_tag(modifier) != T_A_Const || cast_node<A_Const>(modifier).val.node.type != T_Integer) {
      return make_syntax_error("type modifiers must be integer constants", location);
    }
    result.modifiers.push_back(cast_node<A_Const>(modifier).val.ival.ival);
  }
  return result;
}

Result<bool> check_collation(const List* names, int location) {
  const std::string name = TRY(convert_qualified_name(names, location)).name;
  if (name == "default") return false;
  if (name == "C" || name == "POSIX" || name == "ucs_basic") return true;
  return make_unsupported_error(fmt::format("collation \"{}\"", name), location);
}

Result<bool> convert_boolean_option(const DefElem& option) {
  if (option.arg == nullptr) return true;
  if (get_tag(option.arg) == T_Boolean) return cast_node<Boolean>(option.arg).boolval;
  if (get_tag(option.arg) == T_Integer) {
    const int value = cast_node<Integer>(option.arg).ival;
    if (value == 0 || value == 1) return value == 1;
  } else if (get_tag(option.arg) == T_String || get_tag(option.arg) == T_TypeName) {
    // In WITH (...), the grammar reads an unreserved word such as OFF as a type name.
    const Node* word = get_tag(option.arg) == T_String
                           ? option.arg
                           : get_elements(cast_node<TypeName>(option.arg).names)[0];
    const char* value = cast_node<String>(word).sval;
    if (absl::EqualsIgnoreCase(value, "true") || absl::EqualsIgnoreCase(value, "on")) return true;
    if (absl::EqualsIgnoreCase(value, "false") || absl::EqualsIgnoreCase(value, "off")) {
      return false;
    }
  }
  return make_syntax_error(fmt::format("{} requires a Boolean value", option.defname),
                           option.location);
}

}  // namespace quorate
