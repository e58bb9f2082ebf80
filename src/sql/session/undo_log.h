#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/session/portal.h"

namespace quorate {

// The parts of a session that have state to undo.
struct SessionParts {
  SessionContext& context;
  PreparedStatementSet& statements;
  PortalSet& portals;
};

// Returns a session to an earlier point of its transaction: a savepoint, or the start of a one-shot
// execution. Each kind of state has one entry type in undo_log.cc, which defines every way back.
class UndoLog {
 public:
  explicit UndoLog(SessionParts parts);
  UndoLog(const UndoLog&) = delete;
  UndoLog& operator=(const UndoLog&) = delete;
  ~UndoLog();

  // Returns the index of the new savepoint. One with an empty name is invisible to the client.
  std::size_t create_savepoint(std::string name);
  // Returns the index of the last savepoint with name.
  [[nodiscard]] std::optional<std::size_t> find_savepoint(std::string_view name) const;
  // Keeps the savepoint, and forgets the later ones.
  void roll_back_to(std::size_t savepoint_index);
  // Forgets the savepoint and the later ones.
  Result<void> release_savepoint(std::size_t savepoint_index);
  // The same for one that only the server has used, which leaves the access mode as it is.
  void forget_savepoint(std::size_t savepoint_index);
  // Returns those of the last savepoint, or else of the start of the transaction.
  [[nodiscard]] const SettingValues& get_rollback_settings() const;
  // Releases the locks that the transaction has acquired since its last savepoint.
  void release_recent_locks();
  // Call if the transaction, which has written nothing, has a new Transaction or committed catalog.
  void attach_transaction();
  void attach_catalog();
  void clear_savepoints();

  // Requires that there is no savepoint.
  void begin_one_shot();
  // Prepares an execution of the queries, with the state at begin_one_shot. That of a replay also
  // undoes the interactive execution.
  void reset_execution(ExecutionKind kind);
  // Undoes what the requests of a batch have done besides executing queries: they have produced
  // responses, prepared statements and portals. A replay does not repeat those.
  void discard_requests();

  // No rollback changes them, so the caller of a repetition has to.
  [[nodiscard]] PreparedStatementSet& get_prepared_statements() const { return parts_.statements; }

 private:
  struct Mark;

  void truncate_savepoints(std::size_t savepoint_count);

  SessionParts parts_;
  // The first is that of begin_one_shot, and the others are the savepoints.
  std::vector<Mark> marks_;
};

}  // namespace quorate
