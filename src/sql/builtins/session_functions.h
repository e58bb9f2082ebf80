#pragma once

#include "sql/catalog/system_objects.h"

namespace quorate {

// Adds the functions and tables that expose settings, sequences, transaction ids and the identity
// of the session. They require that their StatementContext is a SessionContext.
void add_session_objects(SystemObjects& objects);

}  // namespace quorate
