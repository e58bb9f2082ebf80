// PostgreSQL's logical replication message formats. A transaction is sent only once it has
// committed, so the messages of streamed and prepared transactions never occur.

#include <absl/container/flat_hash_map.h>

#include "sql/catalog/object_names.h"
#include "sql/replication/output_plugin.h"
#include "types/bytes.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

struct PgoutputOptions {
  std::vector<std::string> publication_names;
  bool is_binary = false;
};

// The protocol has none of a generated column.
std::uint16_t count_sent_columns(const TableSchema& table) {
  return table.columns.size() - std::ranges::count_if(table.columns, &ColumnSchema::is_generated);
}

class Pgoutput final : public OutputPlugin {
 public:
  Pgoutput(const EvaluationContext& context, PgoutputOptions options)
      : context_(context), options_(std::move(options)) {}

  [[nodiscard]] bool has_binary_output() const override { return true; }

  [[nodiscard]] bool includes_change(const TableVersion& table, TriggerEvent event) const override {
    return std::ranges::any_of(table.publications, [&](const TablePublication& publication) {
      return publication.events.has_event(event) &&
             std::ranges::count(options_.publication_names, publication.name) > 0;
    });
  }

  Result<void> write_begin(const FeedRecord& record) override {
    begin_message('B', record.get_commit_lsn(), record.header.commit_time,
                  get_feed_transaction_id(record));
    return send_message(message_);
  }

  Result<void> write_row_change(const TableVersion& table, const RowChange& change) override {
    TRY(write_relation(table));
    begin_message(get_event_name(change.event).front(), table.table.id);
    if (!change.old_row.empty()) {
      message_ += table.table.replica_identity == ReplicaIdentity::kFull ? 'O' : 'K';
      TRY(append_tuple(table.table, change.old_row));
    }
    if (change.event != TriggerEvent::kDelete) {
      message_ += 'N';
      TRY(append_tuple(table.table, change.new_row));
    }
    return send_message(message_);
  }

  Result<void> write_truncation(std::span<const TableVersion* const> tables,
                                const Truncation& truncation) override {
    for (const TableVersion* table : tables) {
      TRY(write_relation(*table));
    }
    begin_message('T', static_cast<std::uint32_t>(tables.size()),
                  static_cast<std::uint8_t>((truncation.cascades ? 1 : 0) +
                                            (truncation.restarts_sequences ? 2 : 0)));
    for (const TableVersion* table : tables) {
      append_big_endian(table->table.id, message_);
    }
    return send_message(message_);
  }

  Result<void> write_commit(const FeedRecord& record) override {
    begin_message('C', std::uint8_t{0}, record.get_commit_lsn(), record.end_lsn,
                  record.header.commit_time);
    return send_message(message_);
  }

 private:
  void begin_message(char type, auto... integers) {
    message_.assign(1, type);
    (append_big_endian(integers, message_), ...);
  }

  void append_name(std::string_view name) { message_.append(name).push_back('\0'); }

  // Describes the table, unless the last description of it was of this version.
  Result<void> write_relation(const TableVersion& version) {
    const TableSchema& table = version.table;
    if (std::exchange(sent_version_ids_[table.id], version.id) == version.id) return {};
    for (std::size_t index = 0; index < table.columns.size(); ++index) {
      if (version.types[index].name.empty() || table.columns[index].is_generated()) continue;
      begin_message('Y', get_oid(table.columns[index].type.get_declared_id()));
      append_name(version.types[index].namespace_name);
      append_name(version.types[index].name);
      TRY(send_message(message_));
    }
    begin_message('R', table.id);
    append_name(version.namespace_name);
    append_name(table.name);
    message_ += get_identity_code(table.replica_identity);
    append_big_endian(count_sent_columns(table), message_);
    for (std::size_t index = 0; index < table.columns.size(); ++index) {
      const ColumnSchema& column = table.columns[index];
      if (column.is_generated()) continue;
      message_ += std::ranges::count(version.identity_columns, index) > 0 ? '\1' : '\0';
      append_name(column.name);
      append_big_endian(get_oid(column.type.get_declared_id()), message_);
      append_big_endian(column.type.is_domain() ? kNoTypmod : column.type.typmod, message_);
    }
    return send_message(message_);
  }

  Result<void> append_tuple(const TableSchema& table, std::span<const Value> row) {
    append_big_endian(count_sent_columns(table), message_);
    for (std::size_t index = 0; index < row.size(); ++index) {
      const ColumnSchema& column = table.columns[index];
      if (column.is_generated()) continue;
      if (row[index].is_null()) {
        message_ += 'n';
        continue;
      }
      value_.clear();
      if (options_.is_binary) {
        append_binary(column.type.id, row[index], value_);
      } else {
        TRY(append_text(column.type.id, row[index], context_, value_));
      }
      message_ += options_.is_binary ? 'b' : 't';
      append_big_endian(static_cast<std::uint32_t>(value_.size()), message_);
      message_ += value_;
    }
    return {};
  }

  const EvaluationContext& context_;
  PgoutputOptions options_;
  // By the id of each table.
  absl::flat_hash_map<ObjectId, ObjectId> sent_version_ids_;
  std::string message_;
  std::string value_;
};

Result<void> apply_option(const PluginOption& option, PgoutputOptions& options) {
  const std::string value = option.value.value_or("");
  if (option.name == "proto_version") {
    if (value.size() == 1 && value >= "1" && value <= "4") return {};
    return make_error(ErrorCode::kFeatureNotSupported,
                      R"(proto_version "{}" is not supported: use 1 to 4)", value);
  }
  if (option.name == "publication_names") {
    options.publication_names = TRY(split_identifiers(value, ','));
  } else if (option.name == "binary") {
    options.is_binary = TRY(option.parse_boolean());
  } else if (option.name == "two_phase") {
    if (!TRY(option.parse_boolean())) return {};
    return make_error(ErrorCode::kFeatureNotSupported, "two-phase decoding is not supported");
  } else if (option.name != "streaming" && option.name != "messages" && option.name != "origin") {
    // Those three select among messages that never occur.
    return option.make_unknown_option_error();
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<OutputPlugin>> create_pgoutput(SessionContext& context,
                                                      std::span<const PluginOption> options) {
  PgoutputOptions parsed;
  for (const PluginOption& option : options) {
    TRY(apply_option(option, parsed));
  }
  for (const char* name : {"proto_version", "publication_names"}) {
    if (std::ranges::count(options, name, &PluginOption::name) == 0)
      return make_error(ErrorCode::kInvalidParameterValue, R"(option "{}" missing)", name);
  }
  // Otherwise a misspelled name would make the consumer confirm changes that it never got.
  for (const std::string& name : parsed.publication_names) {
    TRY(resolve_publication(*context.catalog, name));
  }
  return std::make_unique<Pgoutput>(context.evaluation, std::move(parsed));
}

}  // namespace quorate
