#include "sql/builtins/cursor_table.h"

#include "sql/context/session_context.h"
#include "sql/system/table_builder.h"

namespace quorate {

void add_cursor_table(SystemObjects& objects) {
  using enum TypeId;
  using Item = CursorDescription;
  const auto list_cursors = [](const StatementContext& context) {
    return static_cast<const SessionContext&>(context).list_cursors();
  };
  add_virtual_table<Item>(objects, {12207, "pg_cursors"}, list_cursors,
                          {{"name", kText, &Item::name},
                           {"statement", kText, &Item::statement},
                           {"is_holdable", kBool, &Item::is_holdable},
                           {"is_binary", kBool, false},
                           {"is_scrollable", kBool, false},
                           {"creation_time", kTimestampTz, &Item::creation_time}});
}

}  // namespace quorate
