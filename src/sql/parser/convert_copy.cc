#include "sql/parser/convert.h"

namespace quorate {

Result<ast::CopyStatement> convert_copy(const CopyStmt& /*statement*/) {
  return make_unsupported_error("COPY");
}

}  // namespace quorate
