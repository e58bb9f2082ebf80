#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "sql/catalog/foreign_key_events.h"
#include "sql/catalog/named_parameters.h"
#include "sql/catalog/trigger_queue.h"
#include "txn/transaction.h"

namespace quorate {

// A row that FOR UPDATE or FOR SHARE has read.
struct LockedRow {
  TreeId tree = TreeId::kNone;
  std::string key;
};

class StatementSnapshot;

// What a nested statement may do with tables.
enum class TableAccess : std::uint8_t {
  // At the snapshot of the enclosing statement.
  kRead,
  // As a statement of the client, with its own snapshot under READ COMMITTED.
  kFull,
};

// The state of one running statement. A nested statement has its own.
struct StatementFrame {
  // Null for the outermost statement.
  StatementFrame* caller = nullptr;
  // Table reads use at least this mode.
  ReadMode minimum_read_mode = ReadMode::kSnapshot;
  // The caller's StatementContext::foreign_key_events, until this statement ends.
  ForeignKeyEvents suspended_events;
  // Null until the statement changes a table that has triggers.
  std::unique_ptr<TriggerQueue> triggers;
  // Set while the session drains the events of this statement.
  bool is_enforcing_foreign_keys = false;
  // Unless null, receives each row that a query locks.
  std::vector<LockedRow>* locked_rows = nullptr;
  // Null unless the statement can name the variables of its caller.
  const NamedParameters* named_parameters = nullptr;
  // Set in the frame of the body of a trigger function, whose statements see its transition tables.
  const TriggerCall* trigger_call = nullptr;
  // What this statement permits at the moment, and what the enclosing ones do.
  TableAccess nested_access = TableAccess::kRead;
  TableAccess access_limit = TableAccess::kFull;

  // A nested frame inherits the following.

  // Unless null, the changes that table scans must not see. A volatile routine resets it.
  StatementSnapshot* snapshot = nullptr;
  // A running plan can read again, so the transaction must keep its snapshot.
  bool has_open_scans = false;
  // A running plan can come to use any table, through a foreign key or a stable routine.
  bool forbids_schema_changes = false;
  // Set while a cursor computes rows that have not been fetched, and so may have no side effect.
  bool is_reading_ahead = false;
  // With is_reading_ahead: volatile routines run, until one attempts a side effect. No handler
  // catches the resulting kFeatureNotSupported.
  bool probes_routines = false;
  // Set while a plan runs. Its replay then also repeats the nested statements.
  bool is_running_plan = false;
};

}  // namespace quorate
