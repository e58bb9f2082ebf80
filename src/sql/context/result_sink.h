#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "sql/plan/plan.h"
#include "types/type.h"
#include "types/value.h"
#include "types/value_format.h"

namespace quorate {

class CopyChannel;

// The responses that carry no data.
enum class Acknowledgement : std::uint8_t {
  kParseComplete,
  kBindComplete,
  kCloseComplete,
  kNoData,
  kEmptyQuery,
  kPortalSuspended,
};

enum class NoticeSeverity : std::uint8_t { kDebug, kLog, kInfo, kNotice, kWarning };

// Receives the responses of one session, in order.
class ResultSink {
 public:
  virtual ~ResultSink() = default;

  virtual void add_acknowledgement(Acknowledgement acknowledgement) = 0;
  virtual void add_parameter_description(std::span<const Type> types) = 0;
  virtual void add_row_description(std::span<const ResultColumn> columns, FormatList formats) = 0;

  // Unless output is withheld, this may send it and suspend until the client reads. Fails if the
  // connection is lost or the withheld output exceeds its limit.
  virtual Result<void> add_row(std::span<const Value> row, std::span<const ResultColumn> columns,
                               FormatList formats) = 0;

  // The tag on the wire is tag, followed by a space and row_count if present.
  virtual void add_command_complete(std::string_view tag,
                                    std::optional<std::uint64_t> row_count) = 0;
  virtual void add_notice(NoticeSeverity severity, const ErrorFields& notice) = 0;

  // Like add_row, for the output of the other methods.
  virtual Result<void> flush_if_full() { return {}; }

  // Output added between begin_withholding and end_withholding must not reach the client before
  // end_withholding. discard_withheld_output drops all of it, and withholding continues.
  virtual void begin_withholding() = 0;
  virtual void discard_withheld_output() = 0;
  virtual void end_withholding() = 0;

  // Never called while output is withheld.
  virtual CopyChannel& get_copy_channel() = 0;
};

}  // namespace quorate
