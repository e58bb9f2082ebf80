#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/context/locked_row_version.h"
#include "sql/context/session_context.h"
#include "sql/session/setting_dependencies.h"
#include "sql/spill/row_store.h"

namespace quorate {

// The limit on the rows that one portal or cursor holds, in memory or in a temporary file.
inline constexpr std::size_t kMaxBufferedRowBytes = std::size_t{512} << 20U;

inline constexpr std::uint64_t kNoRowLimit = std::numeric_limits<std::uint64_t>::max();

// PostgreSQL computes all rows of any other statement at its start.
[[nodiscard]] bool is_computed_by_fetch(const Plan& plan);

// Returns the role that alone may fetch from a cursor for plan, if the current role opens it. The
// query of a superuser runs as whichever role fetches, as in PostgreSQL.
[[nodiscard]] std::optional<ObjectId> find_required_role_id(const SessionContext& context,
                                                            const Plan& plan);
// Fails with kFeatureNotSupported if required_role_id is set and is not the current role.
[[nodiscard]] Result<void> check_fetching_role(const SessionContext& context,
                                               std::optional<ObjectId> required_role_id);

// The result rows of a statement: from a running query, or from a buffer.
class RowStream {
 public:
  // Starts plan. If it modifies tables, makes all its changes and enforces foreign keys. digest may
  // be null, and is otherwise kept up to date.
  Result<void> open(SessionContext& context, std::shared_ptr<CachedPlan> plan,
                    std::span<const Value> parameters, std::shared_ptr<ResultDigest> digest);

  // Like open, but the plan starts only when its first row is needed, because starting can already
  // call a function, as in LIMIT or FROM. Requires is_computed_by_fetch.
  void open_lazily(SessionContext& context, std::shared_ptr<CachedPlan> plan,
                   std::span<const Value> parameters, std::shared_ptr<ResultDigest> digest);
  // Returns whether the plan of open_lazily has yet to start.
  [[nodiscard]] bool is_pending() const { return pending_plan_.has_value(); }

  // Fails with kFeatureNotSupported if the remaining rows are invalid with the current role or
  // settings. read_row and compute_rows call this.
  Result<void> check_settings();

  // Appends a row to a stream that is not running a query.
  Result<void> add_row(SessionContext& context, std::span<const Value> row);

  // Returns nullopt at the end. The row is valid until the next call.
  Result<std::optional<std::span<const Value>>> read_row();

  // Call if other statements can run before the next read_row.
  void suspend_execution();

  // Reads the rest of the query into the buffer, so that the transaction can change. A failure to
  // compute a row is returned only by the read_row for that row. A row that has a side effect is
  // not computed, and fails with kFeatureNotSupported.
  Result<void> buffer_remaining_rows();

  // Like buffer_remaining_rows, but also calls the volatile routines that turn out to have no side
  // effect. The side effects of a select list are left to read_row. Returns false if a row needs
  // another one, and then closes the stream. Requires is_pending.
  Result<bool> try_buffer_without_side_effects();

  // Like buffer_remaining_rows for the next row_limit rows, but includes the rows with side
  // effects, and fails at once.
  Result<void> compute_rows(std::uint64_t row_limit);

  // Ends the query after the rows that are buffered.
  void discard_uncomputed_rows() { execution_.reset(); }

  // Computes all remaining rows at the commit, so that they stay readable after it.
  Result<void> hold_remaining_rows();

  // Returns whether the stream depends on the transaction. For a statement that is nested in the
  // query it does not, because StatementFrame then prevents interference.
  [[nodiscard]] bool is_running() const { return execution_ && !is_computing_; }

  // Returns the number of rows that an INSERT, UPDATE or DELETE has changed.
  [[nodiscard]] std::uint64_t get_changed_row_count() const { return changed_row_count_; }

  // Discards the remaining rows.
  void close();
  // Like close, but each later read_row returns error.
  void close_with_error(Error error);

 private:
  // A table row that the query locked to produce a buffered row.
  struct BufferedLock {
    std::size_t row_index = 0;
    LockedRowVersion version;
    // Whether the result without the table row is the result without the buffered row.
    bool is_skippable = false;
  };

  struct Buffer {
    Buffer(const MemoryLimits& memory_limits, std::size_t width)
        : limits(memory_limits), rows(account, width) {}

    MemoryLimits limits;
    MemoryAccount account{limits};
    RowStore rows;
    // Includes the spilled rows.
    std::size_t total_bytes = 0;
  };

  struct BoundPlan {
    std::shared_ptr<CachedPlan> plan;
    std::vector<Value> parameters;
  };

  // Marks the plan as running until the result is destroyed.
  auto enter_plan();
  void assign_plan(SessionContext& context, std::shared_ptr<CachedPlan> plan,
                   std::shared_ptr<ResultDigest> digest);
  Result<void> start_execution(std::span<const Value> parameters);
  void check_replay_order();
  [[nodiscard]] bool has_buffered_row() const;
  Result<void> read_ahead();
  // Returns false, and closes the stream, if a row has a side effect.
  Result<bool> probe_remaining_rows();
  Result<void> compute_output_row(std::span<const Value> input_row);
  Result<void> fill_buffer(std::uint64_t row_limit = kNoRowLimit);
  Result<void> check_for_interrupt();
  // Requires buffer_.
  Result<void> count_buffered_bytes(std::size_t byte_count);
  Result<bool> advance_execution(const ExecutionLease& execution);
  Result<std::optional<std::span<const Value>>> read_buffered_row();
  void add_to_digest(std::optional<std::span<const Value>> row);
  void add_settings_to_digest(const Settings::Snapshot& previous_settings);

  SessionContext* context_ = nullptr;
  std::optional<ExecutionLease> execution_;
  // See is_pending.
  std::optional<BoundPlan> pending_plan_;
  // If set, the buffer has the input of this OutputSplit::output_plan.
  std::unique_ptr<const BoundPlan> output_plan_;
  // Its last result.
  std::vector<Value> output_row_;
  bool is_computing_ = false;
  std::uint64_t changed_row_count_ = 0;

  std::size_t next_row_index_ = 0;
  // The failure that follows the last buffered row.
  std::optional<Error> buffered_error_;
  // Null until a row is buffered.
  std::unique_ptr<Buffer> buffer_;
  // In the order of row_index.
  std::vector<BufferedLock> buffered_locks_;
  // Null until the query is suspended or buffered.
  std::unique_ptr<SettingDependencies> setting_dependencies_;
  // Those of open, which count only until the first read_row. Null unless it was suspended before.
  std::unique_ptr<SettingDependencies> opening_dependencies_;
  bool has_started_ = false;
  bool was_suspended_ = false;
  // See WaitingStatement::has_protected_snapshot.
  bool has_protected_snapshot_ = false;
  // The only role that may fetch: one that has opened the query and is no superuser, or the one
  // that has computed the buffered rows. Absent if the rows do not depend on the role.
  std::optional<ObjectId> required_role_id_;

  std::shared_ptr<ResultDigest> digest_;
  // Set with digest_.
  std::vector<TypeId> column_types_;
  // Those at the last suspension of a query with a digest and side effects, until it continues.
  std::shared_ptr<const SettingValues> suspended_settings_;
};

}  // namespace quorate
