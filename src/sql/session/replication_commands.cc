#include "sql/session/replication_commands.h"

#include "runtime/fiber.h"
#include "sql/copy/copy_channel.h"
#include "sql/replication/change_stream.h"
#include "sql/replication/slot_session.h"
#include "sql/session/simple_query.h"
#include "sql/system/table_builder.h"
#include "txn/feed/feed_batches.h"
#include "types/formats/lsn_format.h"

namespace quorate {
namespace {

// Closes the connection of a consumer that has been silent for wal_sender_timeout. It does not run
// on the fiber of the stream, which a consumer that does not read blocks.
class ReplyTimer {
 public:
  explicit ReplyTimer(SessionContext& context) : context_(context) {}

  // unread_bytes is the size of the replies that have arrived, and that the stream has yet to read.
  void restart(std::size_t unread_bytes = 0) {
    unread_bytes_ = unread_bytes;
    timer_.start(context_.settings.get_values().wal_sender_timeout);
  }

 private:
  static constexpr std::size_t kStackBytes = std::size_t{256} << 10U;

  void handle_expiry() {
    const std::size_t old_unread_bytes = unread_bytes_;
    const std::size_t unread_bytes = context_.sink.get_copy_channel().count_unread_bytes();
    if (unread_bytes > old_unread_bytes) {
      restart(unread_bytes);
      return;
    }
    context_.close_connection(
        make_error(ErrorCode::kIdleSessionTimeout,
                   "terminating replication connection due to wal_sender_timeout")
            .value());
  }

  SessionContext& context_;
  std::size_t unread_bytes_ = 0;
  FiberGroup fibers_{context_.shared.loop, kStackBytes};
  StatementTimer timer_{context_.shared.loop,
                        [this] { fibers_.spawn([this] { handle_expiry(); }); }};
};

// Each overload returns the command tag.
class CommandExecutor {
 public:
  CommandExecutor(SessionState& session, ReplicationConnection& connection)
      : session_(session), context_(session.context), connection_(connection) {}

  Result<std::string_view> operator()(const IdentifySystem& /*command*/) {
    TransactionRunner& runner = *context_.independent_runner;
    const Lsn lsn = TRY(flush_feed(runner));
    const std::uint64_t history_id = get_history_id(*TRY(runner.begin({})));
    TRY(send_row(
        {{"systemid", kText}, {"timeline", {TypeId::kInt4}}, {"xlogpos", kText}, {"dbname", kText}},
        {make_value(std::to_string(history_id)), make_value(1), make_value(format_lsn(lsn)),
         make_value(context_.database_name)}));
    return "IDENTIFY_SYSTEM";
  }

  Result<std::string_view> operator()(const CreateSlot& command) {
    using enum CreateSlot::SnapshotUse;
    if (command.snapshot_use == kUse) TRY(session_.transactions.check_snapshot_import());
    if (command.snapshot_use == kExport) TRY(check_no_block("a snapshot export"));
    const CreatedSlot slot = TRY(create_slot(context_, {.name = command.name,
                                                        .plugin_name = command.plugin_name,
                                                        .is_temporary = command.is_temporary}));
    if (command.snapshot_use == kUse) TRY(session_.transactions.import_snapshot(slot.snapshot));
    std::optional<std::string> snapshot_name;
    if (command.snapshot_use == kExport) {
      const std::uint64_t number = context_.shared.loop.generate_random();
      snapshot_name = fmt::format("{:08X}-{:08X}-1", number >> 32U, number & UINT32_MAX);
      connection_.exported_snapshot = slot.snapshot;
      context_.shared.writer.exported_snapshots.add_snapshot(*snapshot_name, slot.snapshot);
    }
    TRY(send_row({{"slot_name", kText},
                  {"consistent_point", kText},
                  {"snapshot_name", kText},
                  {"output_plugin", kText}},
                 {make_value(command.name), make_value(format_lsn(slot.consistent_lsn)),
                  make_value(snapshot_name), make_value(command.plugin_name)}));
    return "CREATE_REPLICATION_SLOT";
  }

  Result<std::string_view> operator()(const DropSlot& command) {
    TRY(drop_slot(context_, command.name, command.waits));
    return "DROP_REPLICATION_SLOT";
  }

  Result<std::string_view> operator()(const StartReplication& command) {
    TRY(check_no_block("START_REPLICATION"));
    ReplyTimer timer(context_);
    TRY(stream_changes(
        context_, command,
        {.role_id = context_.role_id,
         .user_name = context_.user_name,
         .application_name = TRY(context_.settings.get_setting("application_name")).value,
         .client_address = connection_.client_address,
         .start_time = connection_.start_time},
        [&] { timer.restart(); }));
    // PostgreSQL completes the copy and the command separately, and its clients expect both.
    context_.sink.add_command_complete("COPY", 0);
    return "START_REPLICATION";
  }

 private:
  static constexpr Type kText{TypeId::kText};

  [[nodiscard]] Result<void> check_no_block(std::string_view action) const {
    if (session_.transactions.get_status() == TransactionStatus::kIdle) return {};
    return make_error(ErrorCode::kActiveSqlTransaction, "{} cannot run inside a transaction block",
                      action);
  }

  Result<void> send_row(const std::vector<ResultColumn>& columns, const std::vector<Value>& row) {
    context_.sink.add_row_description(columns, {});
    return context_.sink.add_row(row, columns, {});
  }

  SessionState& session_;
  SessionContext& context_;
  ReplicationConnection& connection_;
};

}  // namespace

Result<void> execute_replication_query(SessionState& session, ReplicationConnection& connection,
                                       std::string_view text) {
  connection.exported_snapshot.reset();
  const std::optional<ReplicationCommand> command = TRY(parse_replication_command(text));
  if (!command) return execute_simple_query(session, text);
  if (session.transactions.get_status() == TransactionStatus::kFailed) {
    return make_error(ErrorCode::kInFailedSqlTransaction,
                      "current transaction is aborted, commands ignored until end of transaction "
                      "block");
  }
  TRY(session.transactions.refresh_catalog());
  TRY(check_replication_privilege(session.context));
  const std::string_view tag = TRY(std::visit(CommandExecutor(session, connection), *command));
  session.context.sink.add_command_complete(tag, std::nullopt);
  return {};
}

}  // namespace quorate
