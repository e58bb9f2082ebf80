#pragma once

#include "tests/simulation/runtime/random.h"
#include "tests/simulation/runtime/scheduler.h"
#include "tests/simulation/sql/sql_history.h"
#include "tests/support/test_session.h"

namespace quorate::simulation {

// What a client keeps when it reconnects.
struct SqlClientState {
  std::size_t index = 0;
  Random random;
  std::optional<std::size_t> last_committed_id;
  // Drops the index or constraint that this client last tried to add.
  std::string cleanup_statement;
  std::size_t schema_change_count = 0;
};

// Restricts the isolation level and quorate.on_conflict that a block draws.
enum class BlockKind : std::uint8_t {
  kAny,
  // Any but kWaitingReadCommitted. After a locking clause, its queries have repeatable results.
  kRepeatableAfterLock,
  kWaitingReadCommitted,
};

// One connection, which records its transactions in the history. A failure is the server's error.
class SqlClient {
 public:
  SqlClient(Scheduler& scheduler, SqlHistory& shared_history, SqlClientState& client_state,
            TestSession& session)
      : history(shared_history), state(client_state), scheduler_(scheduler), session_(session) {}

  // Runs body in a transaction block at a random isolation level, with a receipt. The block is
  // one-shot, interactive or replayable, and usually ends in COMMIT. A nested call only runs body.
  Result<void> run_transaction(absl::FunctionRef<Result<void>()> body,
                               BlockKind kind = BlockKind::kAny);
  [[nodiscard]] bool has_committed() const {
    return transaction_->outcome == SqlTransactionRecord::Outcome::kCommitted;
  }

  // Sends sql now or with the next statement. Its rows are changes of Quantities. Requires a block.
  Result<void> write(std::string sql);

  // Returns the rows of sql.
  Result<Transcript> query(std::string sql);

  // Sets quorate.on_conflict for the session, and updates waits.
  Result<void> set_conflict_policy(std::string_view policy);

  [[nodiscard]] Session& get_session() const { return session_.get_session(); }

  SqlHistory& history;
  SqlClientState& state;
  Random& random = state.random;
  // The probability that a block starts with a query.
  double leading_read_probability = 0;
  // The probability that a block has quorate.on_conflict = wait.
  double wait_probability = 0;
  double read_committed_probability = 0.2;
  // Of the current block.
  bool is_read_committed = false;
  // Whether the session has quorate.on_conflict = wait.
  bool waits = false;
  std::int64_t last_sequence_value = 0;

 private:
  Result<void> run_block(absl::FunctionRef<Result<void>()> body, BlockKind kind);
  Result<void> flush_writes();
  // Sends statements together, by the simple or the extended protocol.
  Result<Transcript> send_statements(const std::vector<std::string>& statements);

  Scheduler& scheduler_;
  TestSession& session_;
  SqlTransactionRecord* transaction_ = nullptr;
  bool is_in_block_ = false;
  bool is_interactive_ = false;
  // Since the start of the last block.
  bool has_sent_lock_or_schema_change_ = false;
  std::vector<std::string> unsent_writes_;
};

}  // namespace quorate::simulation
