#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sql/catalog/foreign_key_events.h"
#include "sql/catalog/named_parameters.h"
#include "txn/transaction.h"

namespace quorate {

// A row that FOR UPDATE or FOR SHARE has read.
struct LockedRow {
  TreeId tree = TreeId::kNone;
  std::string key;
};

// What a nested statement may do with tables. A scan cannot hide later writes, and a statement can
// defer its own, so each would otherwise see an arbitrary part of the other's changes.
enum class TableAccess : std::uint8_t {
  kNone,
  // At the snapshot of the enclosing statement.
  kRead,
  // As a statement of the client, with its own snapshot under READ COMMITTED.
  kFull,
};

// The state of one running statement. A nested statement has its own.
struct StatementFrame {
  // Table reads use at least this mode.
  ReadMode minimum_read_mode = ReadMode::kSnapshot;
  // The caller's StatementContext::foreign_key_events, until this statement ends.
  ForeignKeyEvents suspended_events;
  // Set while the session drains the events of this statement.
  bool is_enforcing_foreign_keys = false;
  // Unless null, receives each row that a query locks.
  std::vector<LockedRow>* locked_rows = nullptr;
  // Null unless the statement can name the variables of its caller.
  const NamedParameters* named_parameters = nullptr;
  // What this statement permits at the moment, and what the enclosing ones do.
  TableAccess nested_access = TableAccess::kNone;
  TableAccess access_limit = TableAccess::kFull;

  // A nested frame inherits the following.

  // Set while a cursor computes rows that have not been fetched, and so may have no side effect.
  bool is_reading_ahead = false;
  // Set while a plan runs. Its replay then also repeats the nested statements.
  bool is_running_plan = false;
};

}  // namespace quorate
