#pragma once

// The messages of the extended query protocol. Their views are valid during one batch.

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <variant>

#include "types/value_format.h"

namespace quorate {

enum class RequestTarget : std::uint8_t { kStatement, kPortal };

struct ParseRequest {
  std::string_view statement_name;
  std::string_view sql;
  // 0 leaves a type to inference.
  std::span<const std::uint32_t> parameter_type_oids;
};

struct BindRequest {
  std::string_view portal_name;
  std::string_view statement_name;
  FormatList parameter_formats;
  std::span<const std::optional<std::string_view>> parameters;
  FormatList result_formats;
};

struct DescribeRequest {
  RequestTarget target = RequestTarget::kStatement;
  std::string_view name;
};

struct ExecuteRequest {
  std::string_view portal_name;
  // 0 is unlimited.
  std::uint64_t row_limit = 0;
};

struct CloseRequest {
  RequestTarget target = RequestTarget::kStatement;
  std::string_view name;
};

using Request =
    std::variant<ParseRequest, BindRequest, DescribeRequest, ExecuteRequest, CloseRequest>;

// The message that ended a batch of requests.
enum class BatchEnd : std::uint8_t {
  // Commits an implicit transaction.
  kSync,
  // Leaves it open. Also used to split a batch that is too large to buffer.
  kFlush,
};

}  // namespace quorate
