#include "sql/replication/output_plugin.h"

#include "sql/replication/full_recording.h"
#include "types/wire_format.h"

namespace quorate {

Result<bool> PluginOption::parse_boolean() const {
  const Result<Value> parsed = parse_text({TypeId::kBool}, value.value_or("on"), {});
  if (parsed) return parsed->get_bool();
  return make_error(ErrorCode::kInvalidParameterValue, R"(option "{}" requires a Boolean value)",
                    name);
}

Failure PluginOption::make_unknown_option_error() const {
  return make_error(ErrorCode::kInvalidParameterValue, R"(option "{}" = "{}" is unknown)", name,
                    value.value_or("(null)"));
}

std::uint32_t get_feed_transaction_id(const FeedRecord& record) {
  // PostgreSQL reserves the lower ones.
  constexpr std::uint64_t kFirstId = 3;
  return kFirstId + (record.number % ((std::uint64_t{1} << 32U) - kFirstId));
}

Result<void> check_plugin_name(std::string_view name) {
  if (name == "pgoutput" || name == "test_decoding") return {};
  return make_error(ErrorCode::kFeatureNotSupported,
                    R"(output plugin "{}" is not supported: use pgoutput or test_decoding)", name);
}

Result<std::unique_ptr<OutputPlugin>> create_output_plugin(SessionContext& context,
                                                           const ReplicationSlot& slot,
                                                           std::span<const PluginOption> options) {
  TRY(check_plugin_name(slot.plugin_name));
  return slot.plugin_name == "pgoutput"
             ? create_pgoutput(context, options)
             : create_test_decoding(context, options, needs_full_recording(slot));
}

}  // namespace quorate
