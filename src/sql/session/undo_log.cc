#include "sql/session/undo_log.h"

#include <tuple>

#include "sql/context/notification_listener.h"
#include "sql/context/temporary_objects.h"
#include "sql/replication/slot_session.h"
#include "txn/waiting/row_waiter.h"

namespace quorate {
namespace {

// An entry covers one kind of state. It has a method for each way back that affects that state.

struct PortalEntry {
  void save_state(SessionParts parts) { creation_count = parts.portals.get_creation_count(); }
  void roll_back(SessionParts parts) const { parts.portals.close_portals_since(creation_count); }
  static void discard_requests(SessionParts parts) {
    parts.portals.end_transaction(/*is_committed=*/false);
  }

  std::uint64_t creation_count = 0;
};

// Each execution has a Transaction of its own, so only a savepoint has to undo writes.
struct WriteEntry {
  void save_state(SessionParts parts) {
    row_count = parts.context.written_rows.get_write_count();
    changes = parts.context.changes.state;
  }
  void roll_back(SessionParts parts) const {
    SessionContext& context = parts.context;
    if (context.transaction != nullptr) context.transaction->roll_back_to(savepoint_id);
    context.written_rows.roll_back_to(row_count);
    context.changes.state = changes;
    context.foreign_key_events.clear();
  }

  // Assigned once the transaction has a snapshot.
  SavepointId savepoint_id{};
  std::size_t row_count = 0;
  ChangeBuffer::State changes;
};

// The definitions of temporary objects are part of the catalog.
struct TemporaryEntry {
  void save_state(SessionParts parts) {
    const auto& objects = parts.context.temporary_objects;
    write_count = objects ? objects->get_trees().get_write_count() : 0;
  }
  void roll_back(SessionParts parts) const {
    if (const auto& objects = parts.context.temporary_objects)
      objects->get_trees().roll_back_to(write_count);
  }
  static void reset_execution(SessionParts parts) {
    if (const auto& objects = parts.context.temporary_objects) objects->reset_execution();
  }

  std::size_t write_count = 0;
};

struct SettingEntry {
  void save_state(SessionParts parts) { settings = parts.context.settings.get_snapshot(); }
  void roll_back(SessionParts parts) const { parts.context.settings.roll_back_to(settings); }
  void reset_execution(SessionParts parts) const {
    parts.context.settings.restore_snapshot(settings);
  }

  Settings::Snapshot settings;
};

struct SchemaEntry {
  void save_state(SessionParts parts) {
    task_count = parts.context.transaction_state.execution.post_commit_tasks.size();
  }
  void roll_back(SessionParts parts) const {
    SessionContext& context = parts.context;
    context.restore_catalog(catalog);
    if (context.settings.is_serializable()) context.used_trees.lock_schema_scans();
    context.transaction_state.execution.post_commit_tasks.resize(task_count);
  }

  // Null at the start of an execution, which loads the catalog of its own snapshot.
  std::shared_ptr<const Catalog> catalog;
  std::size_t task_count = 0;
};

struct ConstraintEntry {
  void save_state(SessionParts parts) {
    modes = parts.context.transaction_state.constraint_modes;
    check_count = parts.context.transaction_state.execution.deferred_checks.get_added_count();
    const auto& triggers = parts.context.transaction_state.execution.deferred_triggers;
    if (triggers) trigger_position = triggers->get_position();
  }
  void roll_back(SessionParts parts) const {
    reset_execution(parts);
    parts.context.transaction_state.execution.deferred_checks.roll_back_to(check_count);
    const auto& triggers = parts.context.transaction_state.execution.deferred_triggers;
    if (triggers) triggers->roll_back_to(trigger_position);
  }
  void reset_execution(SessionParts parts) const {
    parts.context.transaction_state.constraint_modes = modes;
  }

  ConstraintModes modes;
  std::size_t check_count = 0;
  TriggerQueue::Position trigger_position;
};

struct LockEntry {
  void save_state(SessionParts parts) {
    const SessionLocks* const locks = parts.context.find_locks();
    lock_count = locks == nullptr ? 0 : locks->get_transaction_lock_count();
    const RowWaiter* const waiter = parts.context.row_waiter;
    turn_count = waiter == nullptr ? 0 : waiter->get_turn_count();
  }
  void roll_back(SessionParts parts) const {
    RowWaiter* const waiter = parts.context.row_waiter;
    if (SessionLocks* locks = parts.context.find_locks()) {
      if (waiter != nullptr && !waiter->is_in_statement()) waiter->announce_release(turn_count);
      locks->roll_back_to(lock_count);
    }
    if (waiter != nullptr) waiter->roll_back_to(turn_count);
  }
  static void reset_execution(SessionParts parts) {
    if (SessionLocks* locks = parts.context.find_locks()) locks->discard_execution();
  }
  // A client that gets no response would never release a session-level lock.
  static void discard_requests(SessionParts parts) { reset_execution(parts); }

  std::size_t lock_count = 0;
  std::size_t turn_count = 0;
};

// The notifications themselves start empty in each execution.
struct NotificationEntry {
  void save_state(SessionParts parts) {
    const auto& notifications = parts.context.transaction_state.execution.notifications;
    notification_count = notifications ? notifications->get_all().size() : 0;
    change_count = parts.context.listener ? parts.context.listener->get_change_count() : 0;
  }
  void roll_back(SessionParts parts) const {
    const auto& notifications = parts.context.transaction_state.execution.notifications;
    if (notifications) notifications->roll_back_to(notification_count);
    reset_execution(parts);
  }
  void reset_execution(SessionParts parts) const {
    if (parts.context.listener) parts.context.listener->roll_back_to(change_count);
  }

  std::size_t notification_count = 0;
  std::size_t change_count = 0;
};

// Returns null unless the portal with creation_index can still return rows.
Portal* find_running_portal(PortalSet& portals, std::uint64_t creation_index) {
  std::vector<CursorDescription> cursors = portals.list_cursors();
  cursors.emplace_back();  // The unnamed portal.
  for (const CursorDescription& cursor : cursors) {
    const Result<std::shared_ptr<Portal>> portal = portals.get_portal(cursor.name);
    if (portal && (*portal)->creation_index == creation_index && (*portal)->rows.is_running())
      return portal->get();
  }
  return nullptr;
}

// The changes that a slot has returned since are discarded with the writes that copied them. Those
// of a portal that survives the rollback stay consumed, because it still returns them.
struct SlotEntry {
  void save_state(SessionParts parts) { positions = SlotPositions(parts.context); }
  void roll_back(SessionParts parts) const {
    if (!parts.context.slot_session) return;
    while (Portal* const portal = restore_positions(parts)) {
      portal->rows.close_with_error(
          make_error(ErrorCode::kObjectNotInPrerequisiteState,
                     "portal cannot be run, because its replication slot was rolled back")
              .value());
    }
  }

  // Stops at, and returns, a portal whose changes follow discarded ones. No position fits both.
  [[nodiscard]] Portal* restore_positions(SessionParts parts) const {
    for (auto& [name, cursor] : parts.context.slot_session->cursors) {
      cursor.lsn = positions.get_lsn(cursor);
      for (const auto& [creation_index, begin_lsn, end_lsn] : cursor.portal_consumptions) {
        if (begin_lsn < cursor.lsn) continue;
        Portal* const portal = find_running_portal(parts.portals, creation_index);
        if (portal == nullptr) continue;
        if (begin_lsn > cursor.lsn) return portal;
        cursor.lsn = end_lsn;
      }
    }
    return nullptr;
  }

  SlotPositions positions;
};

// As in PostgreSQL, a rollback restores neither sequences nor the random generator. It only
// discards the rewind of a deferred setval.
struct GeneratorEntry {
  void save_state(SessionParts parts) {
    private_counter_count =
        parts.context.sequences.get_replaced_counters().get_private_counter_count();
  }
  void roll_back(SessionParts parts) const {
    parts.context.sequences.get_replaced_counters().roll_back_to(private_counter_count);
  }
  static void reset_execution(SessionParts parts) {
    parts.context.sequences.rewind_transaction();
    parts.context.evaluation.random.counter = 0;
  }

  std::size_t private_counter_count = 0;
};

struct StatusEntry {
  void save_state(SessionParts parts) { status = parts.context.transaction_state.status; }
  void roll_back(SessionParts parts) const { reset_execution(parts); }
  void reset_execution(SessionParts parts) const {
    parts.context.transaction_state.status = status;
  }

  TransactionStatus status = TransactionStatus::kIdle;
};

struct RequestEntry {
  void save_state(SessionParts parts) { timestamp = parts.context.evaluation.statement_timestamp; }
  void discard_requests(SessionParts parts) const {
    parts.context.evaluation.statement_timestamp = timestamp;
    parts.context.sink.discard_withheld_output();
    parts.statements.undo_changes();
  }

  std::int64_t timestamp = 0;
};

}  // namespace

struct UndoLog::Mark {
  template <typename Visitor>
  void visit_entries(Visitor visit) {
    std::apply([&](auto&... entry) { (visit(entry), ...); }, entries);
  }

  std::string name;
  // In the order of undoing. Portals come first, because their cursors read the writes.
  std::tuple<PortalEntry, WriteEntry, TemporaryEntry, SettingEntry, SchemaEntry, ConstraintEntry,
             LockEntry, NotificationEntry, SlotEntry, GeneratorEntry, StatusEntry, RequestEntry>
      entries;
};

UndoLog::UndoLog(SessionParts parts) : parts_(parts), marks_(1) {}

UndoLog::~UndoLog() = default;

std::size_t UndoLog::create_savepoint(std::string name) {
  Mark& mark = marks_.emplace_back(Mark{.name = std::move(name)});
  mark.visit_entries([&](auto& entry) {
    if constexpr (requires { entry.save_state(parts_); }) entry.save_state(parts_);
  });
  SessionContext& context = parts_.context;
  std::get<SchemaEntry>(mark.entries).catalog = context.get_catalog();
  if (context.transaction != nullptr) {
    std::get<WriteEntry>(mark.entries).savepoint_id = context.transaction->create_savepoint();
  }
  context.transaction_state.execution.has_savepoint = true;
  return marks_.size() - 1;
}

std::optional<std::size_t> UndoLog::find_savepoint(std::string_view name) const {
  for (std::size_t index = marks_.size() - 1; index > 0; --index) {
    if (marks_[index].name == name) return index;
  }
  return std::nullopt;
}

void UndoLog::roll_back_to(std::size_t savepoint_index) {
  marks_[savepoint_index].visit_entries([&](auto& entry) {
    if constexpr (requires { entry.roll_back(parts_); }) entry.roll_back(parts_);
  });
  truncate_savepoints(savepoint_index);
}

Result<void> UndoLog::release_savepoint(std::size_t savepoint_index) {
  TRY(parts_.context.settings.restore_access_mode(
      std::get<SettingEntry>(marks_[savepoint_index].entries).settings));
  forget_savepoint(savepoint_index);
  return {};
}

void UndoLog::forget_savepoint(std::size_t savepoint_index) {
  if (Transaction* const transaction = parts_.context.transaction) {
    transaction->release_savepoint(
        std::get<WriteEntry>(marks_[savepoint_index].entries).savepoint_id);
  }
  truncate_savepoints(savepoint_index - 1);
}

const SettingValues& UndoLog::get_rollback_settings() const {
  if (marks_.size() == 1) return parts_.context.settings.get_committed_values();
  return *std::get<SettingEntry>(marks_.back().entries).settings.current;
}

void UndoLog::release_recent_locks() {
  std::get<LockEntry>(marks_.back().entries).roll_back(parts_);
}

void UndoLog::attach_transaction() {
  for (Mark& mark : std::span(marks_).subspan(1)) {
    std::get<WriteEntry>(mark.entries).savepoint_id =
        parts_.context.transaction->create_savepoint();
  }
  attach_catalog();
}

void UndoLog::attach_catalog() {
  for (Mark& mark : std::span(marks_).subspan(1)) {
    std::get<SchemaEntry>(mark.entries).catalog = parts_.context.get_catalog();
  }
}

void UndoLog::clear_savepoints() {
  truncate_savepoints(0);
}

void UndoLog::begin_one_shot() {
  marks_.front().visit_entries([&](auto& entry) {
    if constexpr (requires { entry.save_state(parts_); }) entry.save_state(parts_);
  });
}

void UndoLog::reset_execution(ExecutionKind kind) {
  clear_savepoints();
  parts_.context.transaction_state.execution = {.kind = kind};
  marks_.front().visit_entries([&](auto& entry) {
    if constexpr (requires { entry.reset_execution(parts_); }) entry.reset_execution(parts_);
  });
}

void UndoLog::discard_requests() {
  marks_.front().visit_entries([&](auto& entry) {
    if constexpr (requires { entry.discard_requests(parts_); }) entry.discard_requests(parts_);
  });
}

void UndoLog::truncate_savepoints(std::size_t savepoint_count) {
  marks_.resize(savepoint_count + 1);
  parts_.context.transaction_state.execution.has_savepoint = savepoint_count > 0;
}

}  // namespace quorate
