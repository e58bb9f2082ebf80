#include "sql/parser/convert.h"

namespace quorate {

Result<ast::UtilityStatement> convert_utility_statement(const Node* /*node*/,
                                                        std::string_view /*text*/,
                                                        std::string_view /*statement_text*/) {
  return make_unsupported_error("this statement");
}

}  // namespace quorate
