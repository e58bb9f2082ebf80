#include "tests/simulation/workload/history.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <array>

#include "tests/simulation/runtime/scheduler.h"

namespace quorate::simulation {
namespace {

constexpr std::size_t kIdBytes = kMinValueBytes / 2;
constexpr std::array kOutcomeNames = {"unknown", "committed", "rolled back", "failed"};
constexpr std::array kReadModeNames = {"untracked", "skipping", "read", "validated", "exclusive"};

}  // namespace

std::optional<std::string> StoredValue::format_bytes() const {
  if (byte_count == 0) return std::nullopt;
  const std::string digits = fmt::format("{:0{}}", id, kIdBytes);
  return digits + std::string(byte_count - kMinValueBytes, '.') + digits;
}

std::optional<StoredValue> StoredValue::parse_bytes(std::optional<std::string_view> bytes) {
  if (!bytes) return StoredValue{};
  StoredValue value{.byte_count = static_cast<std::uint32_t>(bytes->size())};
  if (bytes->size() < kMinValueBytes ||
      !absl::SimpleAtoi(std::string(bytes->substr(0, kIdBytes)), &value.id) ||
      value.format_bytes() != bytes) {
    return std::nullopt;
  }
  return value;
}

std::string History::describe_execution(ExecutionId id) const {
  const Execution& execution = executions[id];
  const TransactionRecord& transaction = transactions[execution.transaction];
  std::string text = fmt::format(
      "execution {} of transaction {} ({} {}{}{}, client {}, slot {} epoch {}, started {:.6f}, {} "
      "{}):",
      id, execution.transaction, transaction.is_one_shot ? "one-shot" : "interactive",
      transaction.options.is_serializable ? "serializable " : "",
      transaction.options.is_strong ? "strong " : "", transaction.name, transaction.client,
      execution.writer_epoch.slot, execution.writer_epoch.epoch,
      convert_to_seconds(transaction.start_time),
      kOutcomeNames.at(static_cast<std::size_t>(transaction.outcome)),
      transaction.error_code ? get_sqlstate(*transaction.error_code) : "without error");
  for (const Read& read : execution.reads) {
    text += fmt::format(" {}(r{}=v{})", kReadModeNames.at(static_cast<std::size_t>(read.mode)),
                        read.register_id, read.version);
  }
  for (const VersionId version : execution.writes) {
    text += fmt::format(" write(r{}=v{})", versions[version].register_id, version);
  }
  return text;
}

}  // namespace quorate::simulation
