#pragma once

#include <cstdint>

#include "base/result.h"
#include "pgwire/message_writer.h"

namespace quorate::pgwire {

enum class Severity : std::uint8_t { kDebug, kLog, kInfo, kNotice, kWarning, kError, kFatal };

// Adds an ErrorResponse, or a NoticeResponse if severity is below kError.
void add_report(MessageWriter& writer, Severity severity, const ErrorFields& report);

inline void add_report(MessageWriter& writer, Severity severity, const Error& error) {
  add_report(writer, severity, *error.operator->());
}

}  // namespace quorate::pgwire
