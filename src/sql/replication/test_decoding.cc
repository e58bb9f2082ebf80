// The text format of PostgreSQL's test_decoding module.

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "sql/catalog/object_names.h"
#include "sql/replication/output_plugin.h"
#include "types/representation.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

struct TextOptions {
  bool includes_ids = true;
  bool includes_timestamps = false;
  bool shows_unpublished_changes = true;
};

std::string format_table_name(const TableVersion& table) {
  return format_qualified_name(table.namespace_name, table.table.name);
}

class TestDecoding final : public OutputPlugin {
 public:
  TestDecoding(const EvaluationContext& context, TextOptions options)
      : context_(context), options_(options) {}

  [[nodiscard]] bool has_binary_output() const override { return false; }

  Result<bool> includes_event(const TableVersion& table, TriggerEvent event) override {
    return options_.shows_unpublished_changes ||
           std::ranges::any_of(table.publications, [&](const TablePublication& publication) {
             return publication.events.has_event(event);
           });
  }

  Result<void> write_begin(const FeedRecord& record) override {
    return send_message("BEGIN" + format_id(record));
  }

  Result<void> write_row_change(const TableVersion& table, const RowChange& change) override {
    message_ = fmt::format("table {}: {}:", format_table_name(table), get_event_name(change.event));
    if (change.event == TriggerEvent::kDelete && table.identity_columns.empty())
      return send_message(message_ + " (no-tuple-data)");
    const bool has_both_rows = !change.old_row.empty() && !change.new_row.empty();
    if (has_both_rows) message_ += " old-key:";
    TRY(append_row(table, change.old_row, /*skips_nulls=*/true));
    if (has_both_rows) message_ += " new-tuple:";
    TRY(append_row(table, change.new_row, /*skips_nulls=*/false));
    return send_message(message_);
  }

  Result<void> write_truncation(std::span<const TableVersion* const> tables,
                                const Truncation& truncation) override {
    std::vector<std::string> names;
    names.reserve(tables.size());
    for (const TableVersion* table : tables) {
      names.push_back(format_table_name(*table));
    }
    std::string flags = truncation.restarts_sequences ? " restart_seqs" : "";
    if (truncation.cascades) flags += " cascade";
    return send_message(fmt::format("table {}: TRUNCATE:{}", fmt::join(names, ", "),
                                    flags.empty() ? " (no-flags)" : flags));
  }

  Result<void> write_commit(const FeedRecord& record) override {
    message_ = "COMMIT" + format_id(record);
    if (options_.includes_timestamps) {
      const Value time = Value::from_integer(record.header.commit_time);
      message_ += fmt::format(" (at {})", format_value(TypeId::kTimestampTz, time, context_));
    }
    return send_message(message_);
  }

 private:
  [[nodiscard]] std::string format_id(const FeedRecord& record) const {
    return options_.includes_ids ? fmt::format(" {}", get_feed_transaction_id(record)) : "";
  }

  Result<void> append_row(const TableVersion& table, std::span<const Value> row, bool skips_nulls) {
    for (std::size_t index = 0; index < row.size(); ++index) {
      if (skips_nulls && row[index].is_null()) continue;
      const ColumnSchema& column = table.table.columns[index];
      message_ += fmt::format(" {}[{}]:", format_qualified_name("", column.name),
                              table.types[index].sql_name);
      TRY(append_literal(column.type, row[index]));
    }
    return {};
  }

  Result<void> append_literal(Type type, const Value& value) {
    using enum TypeId;
    const TypeId id = type.get_declared_id();
    if (value.is_null()) {
      message_ += "null";
    } else if (id == kBool) {
      message_ += value.get_bool() ? "true" : "false";
    } else if (is_integer_type(id) || is_float_type(id) || id == kNumeric || id == kOid) {
      return append_text(id, value, context_, message_);
    } else {
      std::string text;
      TRY(append_text(type.id, value, context_, text));
      message_ += fmt::format("{}'{}'", is_bit_type(id) ? "B" : "",
                              absl::StrReplaceAll(text, {{"'", "''"}}));
    }
    return {};
  }

  const EvaluationContext& context_;
  TextOptions options_;
  std::string message_;
};

}  // namespace

Result<std::unique_ptr<OutputPlugin>> create_test_decoding(SessionContext& context,
                                                           std::span<const PluginOption> options,
                                                           bool shows_unpublished_changes) {
  // These select among output that never occurs.
  constexpr auto kIgnoredNames = std::to_array<std::string_view>(
      {"skip-empty-xacts", "only-local", "include-rewrites", "stream-changes"});
  TextOptions parsed{.shows_unpublished_changes = shows_unpublished_changes};
  for (const PluginOption& option : options) {
    if (option.name == "include-xids") {
      parsed.includes_ids = TRY(option.parse_boolean());
    } else if (option.name == "include-timestamp") {
      parsed.includes_timestamps = TRY(option.parse_boolean());
    } else if (std::ranges::count(kIgnoredNames, option.name) == 0) {
      return option.make_unknown_option_error();
    }
  }
  return std::make_unique<TestDecoding>(context.evaluation, parsed);
}

}  // namespace quorate
