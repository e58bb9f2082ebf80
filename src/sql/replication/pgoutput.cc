// PostgreSQL's logical replication message formats. A transaction is sent only once it has
// committed, so the messages of streamed and prepared transactions never occur.

#include <absl/container/flat_hash_map.h>

#include "sql/catalog/object_names.h"
#include "sql/ddl/stored_expression.h"
#include "sql/replication/output_plugin.h"
#include "sql/replication/published_names.h"
#include "types/bytes.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

struct PgoutputOptions {
  std::vector<std::string> publication_names;
  bool is_binary = false;
};

// How the publications of a consumer send one version of a table.
struct TableSelection {
  ObjectId relation_id = 0;
  PublishedEvents events;
  // The events that some publication sends without a filter.
  PublishedEvents unfiltered_events;
  std::vector<std::pair<PublishedEvents, RowExpression>> filters;
  std::vector<std::uint16_t> column_indexes;
  // The Type messages of its columns, and then its Relation message.
  std::vector<std::string> description;
};

std::string make_message(char type, auto... integers) {
  std::string message(1, type);
  (append_big_endian(integers, message), ...);
  return message;
}

void append_name(std::string_view name, std::string& message) {
  message.append(name).push_back('\0');
}

std::vector<std::string> describe_relation(const TableVersion& version, const PublishedName& target,
                                           std::span<const std::uint16_t> column_indexes) {
  const TableSchema& table = version.table;
  std::vector<std::string> messages;
  std::string relation = make_message('R', target.table_id);
  append_name(target.namespace_name, relation);
  append_name(target.name, relation);
  relation += get_identity_code(table.replica_identity);
  append_big_endian(static_cast<std::uint16_t>(column_indexes.size()), relation);
  for (const std::uint16_t index : column_indexes) {
    const Type type = table.columns[index].type;
    relation += std::ranges::count(version.identity_columns, index) > 0 ? '\1' : '\0';
    append_name(table.columns[index].name, relation);
    append_big_endian(get_oid(type.get_declared_id()), relation);
    append_big_endian(type.is_domain() ? kNoTypmod : type.typmod, relation);
    if (version.types[index].name.empty()) continue;
    messages.push_back(make_message('Y', get_oid(type.get_declared_id())));
    append_name(version.types[index].namespace_name, messages.back());
    append_name(version.types[index].name, messages.back());
  }
  messages.push_back(std::move(relation));
  return messages;
}

Result<TableSelection> select_table(StatementContext& context, const TableVersion& version,
                                    std::span<const std::string> publication_names) {
  const TableSchema& table = version.table;
  TableSelection selection;
  std::optional<std::vector<std::uint16_t>> columns;
  std::vector<TablePublication> publications;
  // Each of these has lost its name to a renamed publication, whose entry follows it. They add
  // their rows and the key of those, but decide neither the target nor the other columns.
  std::vector<TablePublication> former_publications;
  for (const TablePublication& publication : version.publications) {
    if (std::ranges::count(publication_names, publication.name) == 0) continue;
    const auto former = std::ranges::find(publications, publication.name, &TablePublication::name);
    if (former == publications.end()) {
      publications.push_back(publication);
    } else {
      former_publications.push_back(std::exchange(*former, publication));
    }
  }
  if (publications.empty()) return selection;
  const auto add_rows = [&](const TablePublication& publication) -> Result<void> {
    selection.events.bits |= publication.events.bits;
    if (publication.filter_sql.empty()) {
      selection.unfiltered_events.bits |= publication.events.bits;
    } else {
      selection.filters.emplace_back(publication.events,
                                     TRY(bind_check(context, table, publication.filter_sql)));
    }
    return {};
  };
  // The publications with the highest target decide the name, the columns and the filters.
  std::ranges::sort(publications, std::greater(),
                    [](const TablePublication& publication) { return publication.target.level; });
  const PublishedName& target = publications.front().target;
  for (const TablePublication& publication : publications) {
    if (publication.target.level < target.level) {
      selection.unfiltered_events.bits |= publication.events.bits & ~selection.events.bits;
      selection.events.bits |= publication.events.bits;
      continue;
    }
    std::vector<std::uint16_t> listed = list_sent_columns(table, publication);
    if (columns && columns != listed) {
      return make_error(
          ErrorCode::kFeatureNotSupported,
          R"(cannot use different column lists for table "{}" in different publications)",
          table.name);
    }
    columns = std::move(listed);
    TRY(add_rows(publication));
  }
  for (const TablePublication& publication : former_publications) {
    TRY(add_rows(publication));
    if (!publication.events.has_event(TriggerEvent::kUpdate) &&
        !publication.events.has_event(TriggerEvent::kDelete)) {
      continue;
    }
    for (const std::uint16_t index : list_sent_columns(table, publication)) {
      if (std::ranges::count(version.identity_columns, index) > 0 &&
          std::ranges::count(*columns, index) == 0) {
        columns->insert(std::ranges::find_if(*columns, [&](auto other) { return other > index; }),
                        index);
      }
    }
  }
  selection.relation_id = target.table_id;
  selection.column_indexes = std::move(*columns);
  selection.description = describe_relation(version, target, selection.column_indexes);
  return selection;
}

class Pgoutput final : public OutputPlugin {
 public:
  Pgoutput(StatementContext& context, PgoutputOptions options)
      : context_(context), options_(std::move(options)) {}

  [[nodiscard]] bool has_binary_output() const override { return true; }

  [[nodiscard]] Result<void> check_publications(const Catalog& catalog) const override {
    // Otherwise the consumer would confirm changes that it never got.
    for (const std::string& name : options_.publication_names) {
      TRY(resolve_publication(catalog, name));
    }
    return check_published_names(catalog, options_.publication_names);
  }

  Result<bool> includes_event(const TableVersion& table, TriggerEvent event) override {
    const TableSelection& selection = *TRY(load_selection(table));
    // Under the name of its partitioned table, a truncation would empty the other partitions.
    return selection.events.has_event(event) &&
           (event != TriggerEvent::kTruncate || selection.relation_id == table.table.id);
  }

  Result<bool> filter_change(const TableVersion& table, RowChange& change) override {
    const TableSelection& selection = *TRY(load_selection(table));
    if (selection.unfiltered_events.has_event(change.event)) return true;
    const auto matches_row = [&](std::span<const Value> row) -> Result<bool> {
      for (const auto& [events, filter] : selection.filters) {
        if (!events.has_event(change.event)) continue;
        const Value value = TRY(filter.evaluate(context_, row));
        if (!value.is_null() && value.get_bool()) return true;
      }
      return false;
    };
    // A filter of updates reads only the identity, which is unchanged if the old row is absent.
    if (change.old_row.empty()) return matches_row(change.new_row);
    const bool has_old_row = TRY(matches_row(change.old_row));
    if (change.new_row.empty()) return has_old_row;
    const bool has_new_row = TRY(matches_row(change.new_row));
    if (!has_old_row) change = {.event = TriggerEvent::kInsert, .new_row = change.new_row};
    if (!has_new_row) change = {.event = TriggerEvent::kDelete, .old_row = change.old_row};
    return has_old_row || has_new_row;
  }

  Result<void> write_begin(const FeedRecord& record) override {
    return send_message(make_message('B', record.get_commit_lsn(), record.header.commit_time,
                                     get_feed_transaction_id(record)));
  }

  Result<void> write_row_change(const TableVersion& table, const RowChange& change) override {
    const TableSelection& selection = *TRY(load_selection(table));
    message_.assign(1, get_event_name(change.event).front());
    append_big_endian(TRY(write_relation(selection)), message_);
    // The row of a table without columns is empty too.
    if (!change.old_row.empty() || change.event == TriggerEvent::kDelete) {
      message_ += table.table.replica_identity == ReplicaIdentity::kFull ? 'O' : 'K';
      TRY(append_tuple(table.table, selection, change.old_row));
    }
    if (change.event != TriggerEvent::kDelete) {
      message_ += 'N';
      TRY(append_tuple(table.table, selection, change.new_row));
    }
    return send_message(message_);
  }

  Result<void> write_truncation(std::span<const TableVersion* const> tables,
                                const Truncation& truncation) override {
    std::string message =
        make_message('T', static_cast<std::uint32_t>(tables.size()),
                     static_cast<std::uint8_t>((truncation.cascades ? 1 : 0) +
                                               (truncation.restarts_sequences ? 2 : 0)));
    for (const TableVersion* table : tables) {
      append_big_endian(TRY(write_relation(*TRY(load_selection(*table)))), message);
    }
    return send_message(message);
  }

  Result<void> write_commit(const FeedRecord& record) override {
    return send_message(make_message('C', std::uint8_t{0}, record.get_commit_lsn(), record.end_lsn,
                                     record.header.commit_time));
  }

 private:
  // The result is valid until the next call.
  Result<const TableSelection*> load_selection(const TableVersion& table) {
    auto& [version_id, selection] = selections_[table.table.id];
    if (version_id != table.id) {
      selection = TRY(select_table(context_, table, options_.publication_names));
      version_id = table.id;
    }
    return &selection;
  }

  // Describes the table, unless the consumer has that description. Returns its id in messages.
  Result<ObjectId> write_relation(const TableSelection& selection) {
    const ObjectId id = selection.relation_id;
    std::vector<std::string>& sent_description = sent_descriptions_[id];
    if (sent_description == selection.description) return id;
    sent_description = selection.description;
    for (const std::string& message : selection.description) {
      TRY(send_message(message));
    }
    return id;
  }

  Result<void> append_tuple(const TableSchema& table, const TableSelection& selection,
                            std::span<const Value> row) {
    append_big_endian(static_cast<std::uint16_t>(selection.column_indexes.size()), message_);
    for (const std::uint16_t index : selection.column_indexes) {
      if (row[index].is_null()) {
        message_ += 'n';
        continue;
      }
      const TypeId type = table.columns[index].type.id;
      value_.clear();
      if (options_.is_binary) {
        append_binary(type, row[index], value_);
      } else {
        TRY(append_text(type, row[index], context_.evaluation, value_));
      }
      message_ += options_.is_binary ? 'b' : 't';
      append_big_endian(static_cast<std::uint32_t>(value_.size()), message_);
      message_ += value_;
    }
    return {};
  }

  StatementContext& context_;
  PgoutputOptions options_;
  // By table id: the id of its last version, and the selection for that.
  absl::flat_hash_map<ObjectId, std::pair<ObjectId, TableSelection>> selections_;
  absl::flat_hash_map<ObjectId, std::vector<std::string>> sent_descriptions_;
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
  return std::make_unique<Pgoutput>(context, std::move(parsed));
}

}  // namespace quorate
