#include "sql/replication/replication_objects.h"

#include "sql/context/auxiliary_commit.h"
#include "sql/ddl/publications.h"
#include "sql/replication/change_decoder.h"
#include "sql/replication/full_recording.h"
#include "sql/replication/slot_session.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/set_function_builder.h"
#include "txn/feed/feed_batches.h"
#include "txn/waiting/row_waiter.h"

namespace quorate {
namespace {

using enum TypeId;
using Arguments = std::span<const Value>;

// Stands for the VARIADIC parameter of PostgreSQL.
constexpr std::size_t kMaxOptionCount = 8;

// Call before a function changes a slot, which no re-execution or replay may repeat.
Result<SessionContext*> begin_slot_function(StatementContext& statement_context) {
  auto& context = static_cast<SessionContext&>(statement_context);
  TRY(check_replication_privilege(context));
  TransactionState& state = context.transaction_state;
  state.replay_log.stop_recording();
  if (!context.is_one_shot()) {
    if (context.row_waiter != nullptr) TRY(context.row_waiter->prepare_side_effect());
    return &context;
  }
  state.execution.needs_statement_snapshots = state.may_become_interactive;
  return make_error(ErrorCode::kTransactionRollback,
                    "a replication slot cannot be used in a transaction that may be re-executed");
}

std::string get_name(const Value& argument) {
  return std::string(argument.get_string());
}

Result<Lsn> flush_changes(SessionContext& context) {
  Lsn lsn = 0;
  const auto flush = [&]() -> Result<void> {
    lsn = TRY(flush_feed(*context.independent_runner));
    return {};
  };
  TRY(convert_unknown_outcome(flush()));
  return lsn;
}

Result<void> create_logical_slot(StatementContext& statement_context, Arguments arguments,
                                 const RowAppender& append_row) {
  auto& context = static_cast<SessionContext&>(statement_context);
  TRY(check_replication_privilege(context));
  if (arguments.size() > 3 && arguments[3].get_bool())
    return make_error(ErrorCode::kFeatureNotSupported, "two-phase decoding is not supported");
  const ReplicationSlot slot{.name = get_name(arguments[0]),
                             .plugin_name = get_name(arguments[1]),
                             .is_temporary = arguments.size() > 2 && arguments[2].get_bool()};
  if (context.is_one_shot() && context.transaction_state.may_become_interactive)
    TRY(prepare_slot_creation(context, slot));
  TRY(begin_slot_function(context));
  const CreatedSlot created = TRY(create_slot(context, slot));
  // The start of the recording is a schema change of every table, which no write at the current
  // snapshot can pass. A transaction that has just taken it, and not used it, gets a new one.
  ExecutionState& execution = context.transaction_state.execution;
  execution.has_new_lock |= needs_full_recording(slot) &&
                            find_full_recording(*context.catalog) == nullptr &&
                            !execution.has_earlier_snapshot && !execution.has_read_tables &&
                            !execution.has_writing_statement;
  return append_row({arguments[0], make_value(created.consistent_lsn)});
}

Result<Value> drop_named_slot(StatementContext& context, Arguments arguments) {
  TRY(drop_slot(*TRY(begin_slot_function(context)), get_name(arguments[0]), /*waits=*/false));
  return make_value("");
}

Result<void> advance_slot(StatementContext& statement_context, Arguments arguments,
                          const RowAppender& append_row) {
  SessionContext& context = *TRY(begin_slot_function(statement_context));
  const Lsn lsn = std::min<Lsn>(arguments[1].get_integer(), TRY(flush_changes(context)));
  const std::string name = get_name(arguments[0]);
  TRY(use_slot_cursor(context, name, [&](SlotCursor& cursor) -> Result<void> {
    if (lsn < cursor.lsn) {
      return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                        R"(cannot move replication slot "{}" back by {} bytes)", name,
                        cursor.lsn - lsn);
    }
    cursor.lsn = lsn;
    return {};
  }));
  // Without a write that could fail, success must mean that the position is stored.
  if (const TransactionState& state = context.transaction_state;
      state.status == TransactionStatus::kIdle && !state.has_other_statement &&
      !state.may_have_later_statement && !state.execution.has_writing_statement) {
    TRY(convert_unknown_outcome(close_slot_cursor(context, name, lsn)));
  }
  return append_row({arguments[0], make_value(lsn)});
}

struct ChangeQuery {
  bool consumes = false;
  bool is_binary = false;

  // The arguments are the slot, an LSN and a row count at which to stop, and pairs of options.
  Result<void> operator()(StatementContext& statement_context, Arguments arguments,
                          const RowAppender& append_row) const {
    SessionContext& context = *TRY(begin_slot_function(statement_context));
    if (arguments[0].is_null() || std::ranges::any_of(arguments.subspan(3), &Value::is_null)) {
      return make_error(ErrorCode::kNullValueNotAllowed,
                        "the slot name and the options must not be null");
    }
    return use_slot_cursor(
        context, get_name(arguments[0]), [&](SlotCursor& cursor) -> Result<void> {
          const Lsn lsn = TRY(append_changes(context, cursor, arguments, append_row));
          if (consumes) cursor.lsn = lsn;
          return {};
        });
  }

  // Returns the end of the last record.
  Result<Lsn> append_changes(SessionContext& context, const SlotCursor& cursor, Arguments arguments,
                             const RowAppender& append_row) const {
    std::vector<PluginOption> options;
    for (std::size_t index = 3; index < arguments.size(); index += 2) {
      options.push_back({get_name(arguments[index]), get_name(arguments[index + 1])});
    }
    const ReplicationSlot& slot = cursor.lease.get_slot();
    std::unique_ptr<OutputPlugin> plugin = TRY(create_output_plugin(context, slot, options));
    if (plugin->has_binary_output() && !is_binary) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        R"(output plugin "{}" produces binary output: use a binary function)",
                        slot.plugin_name);
    }
    const OutputPlugin& decoding_plugin = *plugin;
    std::int64_t row_count = 0;
    ChangeDecoder decoder(
        context, std::move(plugin),
        [&](const FeedRecord& record, Lsn lsn, std::string_view data) -> Result<void> {
          ++row_count;
          if (Result<void> result = check_value_size(data.size()); !result) {
            result.error()->hint = fmt::format(
                "Read the transaction that ends at LSN {:X}/{:X} with START_REPLICATION, which has "
                "no such limit.",
                record.end_lsn >> 32U, static_cast<std::uint32_t>(record.end_lsn));
            return result;
          }
          return append_row(
              {make_value(lsn), make_value(get_feed_transaction_id(record)), make_value(data)});
        });
    Lsn end_lsn = TRY(flush_changes(context));
    if (!arguments[1].is_null()) end_lsn = std::min<Lsn>(end_lsn, arguments[1].get_integer());
    const std::int64_t max_row_count = arguments[2].is_null() ? 0 : arguments[2].get_integer();
    Lsn lsn = cursor.lsn;
    const auto has_more = [&] {
      return lsn < end_lsn && (max_row_count == 0 || row_count < max_row_count);
    };
    const std::unique_ptr<Transaction> snapshot = TRY(context.independent_runner->begin({}));
    TRY(cursor.lease.read_owned_slot(*snapshot));
    const auto catalog = TRY(context.shared.catalogs.get_catalog(*snapshot));
    TRY(decoding_plugin.check_publications(*catalog));
    while (has_more()) {
      TRY(read_feed_batch(*snapshot, lsn, [&](const FeedRecord& record) -> Result<bool> {
        if (record.end_lsn > end_lsn) {
          end_lsn = lsn;
          return false;
        }
        TRY(decoder.decode_record(*snapshot, *catalog, record));
        lsn = record.end_lsn;
        return has_more();
      }));
    }
    return lsn;
  }
};

void add_change_queries(SystemObjects& objects, ChangeQuery query) {
  const std::string name =
      fmt::format("pg_logical_slot_{}_{}changes", query.consumes ? "get" : "peek",
                  query.is_binary ? "binary_" : "");
  std::vector<Type> types{{kName}, {kLsn}, {kInt4}};
  for (std::size_t count = 0; count <= kMaxOptionCount; ++count) {
    add_set_function(
        objects, {.name = name, .argument_types = types, .is_strict = false, .is_volatile = true},
        {{"lsn", {kLsn}}, {"xid", {kXid8}}, {"data", {query.is_binary ? kBytea : kText}}}, query);
    types.insert(types.end(), 2, {kText});
  }
}

struct SlotEntry : ReplicationSlot {
  // How much further the feed can grow before the slot is invalidated.
  std::int64_t safe_bytes = 0;
};

Result<std::vector<SlotEntry>> list_slot_entries(const StatementContext& statement_context) {
  const auto& context = static_cast<const SessionContext&>(statement_context);
  const auto snapshot = TRY(context.independent_runner->begin({.is_strong = true}));
  const Lsn end_lsn = TRY(read_feed_header(*snapshot)).end_lsn;
  const std::uint64_t max_lag = get_feed_state(*snapshot).options.max_slot_lag_bytes;
  std::vector<SlotEntry> entries;
  for (const ReplicationSlot& slot : TRY(list_slots(*snapshot))) {
    entries.push_back({slot, static_cast<std::int64_t>(slot.confirmed_lsn + max_lag - end_lsn)});
  }
  return entries;
}

std::optional<std::int32_t> find_process_id(const SlotEntry& slot) {
  return slot.owner ? std::optional(slot.owner->process_id) : std::nullopt;
}

std::optional<int> find_writer_slot(const SlotEntry& slot) {
  return slot.owner ? std::optional<int>(slot.owner->writer_epoch.slot) : std::nullopt;
}

void add_slot_table(SystemObjects& objects) {
  using Item = SlotEntry;
  add_virtual_table<Item>(
      objects, {12260, "pg_replication_slots"}, list_slot_entries,
      {{"slot_name", kName, &Item::name},
       {"plugin", kName, &Item::plugin_name},
       {"slot_type", kText, "logical"},
       {"datoid", kOid, kDatabaseId},
       {"database", kName, &StatementContext::database_name},
       {"temporary", kBool, &Item::is_temporary},
       {"active", kBool, [](const Item& slot) { return slot.owner.has_value(); }},
       {"active_pid", kInt4, find_process_id},
       {"xmin", kXid8, std::nullopt},
       {"catalog_xmin", kXid8, std::nullopt},
       {"restart_lsn", kLsn,
        [](const Item& slot) { return make_optional_if(slot.is_valid(), slot.confirmed_lsn); }},
       {"confirmed_flush_lsn", kLsn, &Item::confirmed_lsn},
       {"wal_status", kText,
        [](const Item& slot) { return slot.is_valid() ? "reserved" : "lost"; }},
       {"safe_wal_size", kInt8,
        [](const Item& slot) { return make_optional_if(slot.is_valid(), slot.safe_bytes); }},
       {"two_phase", kBool, false},
       {"invalidation_reason", kText, get_invalidation_name},
       {"active_writer", kInt4, find_writer_slot}});
}

struct ConsumerEntry : ConsumerStatus {
  std::int32_t process_id = 0;
  std::string slot_name;
  // As in pg_stat_activity, other roles see only who is connected.
  bool is_visible = false;
};

Result<std::vector<ConsumerEntry>> list_consumers(const StatementContext& context) {
  const bool may_see_all =
      check_replication_privilege(static_cast<const SessionContext&>(context)).has_value();
  std::vector<ConsumerEntry> entries;
  for (const SlotEntry& slot : TRY(list_slot_entries(context))) {
    if (slot.consumer && slot.owner)
      entries.push_back({*slot.consumer, slot.owner->process_id, slot.name, may_see_all});
  }
  return entries;
}

void add_consumer_table(SystemObjects& objects) {
  using Item = ConsumerEntry;
  const auto get_nonzero = [](auto field) {
    return [field](const Item& item) { return make_optional_if(item.*field != 0, item.*field); };
  };
  add_virtual_table<Item>(
      objects, {12261, "pg_stat_replication"}, list_consumers,
      {{"pid", kInt4, &Item::process_id},
       {"usesysid", kOid, &Item::role_id},
       {"usename", kName, &Item::user_name},
       {"application_name", kText, &Item::application_name},
       {"client_addr", kText,
        [](const Item& item) { return make_optional_if(item.is_visible, item.client_address); }},
       {"client_hostname", kText, std::nullopt},
       {"client_port", kInt4, std::nullopt},
       {"backend_start", kTimestampTz, &Item::start_time},
       {"backend_xmin", kXid8, std::nullopt},
       {"state", kText,
        [](const Item& item) { return item.has_caught_up ? "streaming" : "catchup"; }},
       {"sent_lsn", kLsn, get_nonzero(&Item::sent_lsn)},
       {"write_lsn", kLsn, get_nonzero(&Item::written_lsn)},
       {"flush_lsn", kLsn, get_nonzero(&Item::flushed_lsn)},
       {"replay_lsn", kLsn, get_nonzero(&Item::applied_lsn)},
       {"write_lag", kInterval, std::nullopt},
       {"flush_lag", kInterval, std::nullopt},
       {"replay_lag", kInterval, std::nullopt},
       {"sync_priority", kInt4, 0},
       {"sync_state", kText, "async"},
       {"reply_time", kTimestampTz, get_nonzero(&Item::reply_time)},
       {"slot_name", kName, &Item::slot_name}});
}

}  // namespace

void add_replication_objects(SystemObjects& objects) {
  for (std::vector<Type> types{{kName}, {kName}}; types.size() <= 4; types.push_back({kBool})) {
    add_set_function(objects,
                     {.name = "pg_create_logical_replication_slot",
                      .argument_types = types,
                      .is_volatile = true},
                     {{"slot_name", {kName}}, {"lsn", {kLsn}}}, create_logical_slot);
  }
  objects.add_function({.name = "pg_drop_replication_slot",
                        .argument_types = {{kName}},
                        .result_type = {kVoid},
                        .is_volatile = true,
                        .evaluate = drop_named_slot});
  add_set_function(objects,
                   {.name = "pg_replication_slot_advance",
                    .argument_types = {{kName}, {kLsn}},
                    .is_volatile = true},
                   {{"slot_name", {kName}}, {"end_lsn", {kLsn}}}, advance_slot);
  for (const bool consumes : {false, true}) {
    add_change_queries(objects, {consumes, /*is_binary=*/false});
    add_change_queries(objects, {consumes, /*is_binary=*/true});
  }
  for (const char* name :
       {"pg_current_wal_lsn", "pg_current_wal_flush_lsn", "pg_current_wal_insert_lsn"}) {
    objects.add_function({.name = name,
                          .result_type = {kLsn},
                          .is_volatile = true,
                          .evaluate = [](StatementContext& context, Arguments) -> Result<Value> {
                            return make_value(
                                TRY(flush_changes(static_cast<SessionContext&>(context))));
                          }});
  }
  // NULL, as on a PostgreSQL server that has never been in recovery.
  for (const char* name : {"pg_last_wal_receive_lsn", "pg_last_wal_replay_lsn"}) {
    objects.add_function(
        {.name = name,
         .result_type = {kLsn},
         .evaluate = [](StatementContext&, Arguments) -> Result<Value> { return Value(); }});
  }
  add_slot_table(objects);
  add_consumer_table(objects);
}

}  // namespace quorate
