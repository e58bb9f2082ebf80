#pragma once

#include <string_view>

namespace quorate {

// Drivers prepare a statement again after this error. Some recognize it by the message, and others
// by the name of the routine that reports it in PostgreSQL.
inline constexpr std::string_view kChangedResultTypeMessage =
    "cached plan must not change result type";
inline constexpr std::string_view kChangedResultTypeRoutine = "RevalidateCachedQuery";

}  // namespace quorate
