#include "sql/parser/convert.h"

namespace quorate {
namespace {

ast::CopyOption convert_copy_option(const DefElem& element) {
  ast::CopyOption option{.name = element.defname, .position = get_position(element.location)};
  if (element.arg == nullptr) return option;
  switch (get_tag(element.arg)) {
    case T_List:
      option.column_names = convert_strings(&cast_node<List>(element.arg));
      break;
    case T_A_Star:
      option.value = "*";
      break;
    case T_Boolean:
      option.value = cast_node<Boolean>(element.arg).boolval ? "true" : "false";
      break;
    case T_Integer:
      option.value = std::to_string(cast_node<Integer>(element.arg).ival);
      break;
    case T_Float:
      option.value = cast_node<Float>(element.arg).fval;
      break;
    default:
      option.value = get_string(element.arg);
  }
  return option;
}

}  // namespace

Result<ast::CopyStatement> convert_copy(const CopyStmt& statement) {
  if (statement.filename != nullptr) {
    Failure failure = make_unsupported_error("COPY with a file or program on the server");
    failure.value()->hint = "Use STDIN or STDOUT, for example with psql's \\copy.";
    return failure;
  }
  ast::CopyStatement copy{.is_from = statement.is_from};
  if (statement.query != nullptr) {
    copy.query = TRY(convert_query(statement.query));
  } else {
    copy.table = TRY(convert_table_name(*statement.relation));
  }
  for (std::string& name : convert_strings(statement.attlist)) {
    copy.columns.push_back({.name = std::move(name)});
  }
  for (const DefElem* element : get_elements<DefElem>(statement.options)) {
    copy.options.push_back(convert_copy_option(*element));
  }
  copy.where = TRY(convert_optional_expression(statement.whereClause));
  return copy;
}

}  // namespace quorate
