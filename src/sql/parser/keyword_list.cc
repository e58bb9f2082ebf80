#include "sql/parser/keyword_list.h"

// PostgreSQL's list consists of calls of these macros.
#define UNRESERVED_KEYWORD 'U', "unreserved"
#define COL_NAME_KEYWORD 'C', "unreserved (cannot be function or type name)"
#define TYPE_FUNC_NAME_KEYWORD 'T', "reserved (can be function or type name)"
#define RESERVED_KEYWORD 'R', "reserved"
#define BARE_LABEL true
#define AS_LABEL false
#define PG_KEYWORD(word, token, category, is_bare_label) {word, {category}, is_bare_label},

namespace quorate {

std::vector<Keyword> list_keywords() {
  return {
#include <parser/kwlist.h>
  };
}

}  // namespace quorate
