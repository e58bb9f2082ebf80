#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/context/prepared_statement.h"
#include "sql/session/row_stream.h"

namespace quorate {

struct CommandTag {
  enum class Count : std::uint8_t { kNone, kSentRows, kFixed };

  // Empty for an empty query. Points into a literal or into the portal's statement.
  std::string_view name;
  Count count = Count::kNone;
  std::uint64_t fixed_count = 0;

  [[nodiscard]] std::uint64_t get_count(std::uint64_t sent_row_count) const {
    return count == Count::kFixed ? fixed_count : sent_row_count;
  }
};

// What a query with side effects reads. Its rows are computed only when they are fetched, so the
// transaction can have changed since its Bind or DECLARE.
struct PortalSnapshot {
  // Null if the query reads no system table.
  std::shared_ptr<const Catalog> catalog;
  // Null if the session's transaction keeps its snapshot.
  std::unique_ptr<Transaction> transaction;
  // Set if the query scans a table in the session's transaction. See
  // Transaction::limit_visible_writes.
  std::optional<std::size_t> write_count;
  // See find_required_role_id.
  std::optional<ObjectId> required_role_id;
};

// A statement with its parameters, and its result once it has started. An SQL cursor is a portal.
struct Portal {
  std::shared_ptr<PreparedStatement> statement;
  ParameterValues parameters;
  // Until the portal starts, the catalog that defines the rows in parameters. Can be null without
  // rows.
  std::shared_ptr<const Catalog> parameter_catalog;
  absl::InlinedVector<ValueFormat, 16> result_formats;
  // Bound by the extended protocol, whose implicit transaction lasts until the next Sync.
  bool commits_at_sync = false;
  // Its start must have no side effect, because the client may not fetch all rows.
  bool starts_before_fetch = false;
  // The request that has started it is also its first fetch.
  bool is_started_by_fetch = false;
  // No further rows are read, so a query must not compute them.
  std::uint64_t row_limit = kNoRowLimit;
  // Outlives its transaction, if that commits.
  bool is_holdable = false;
  // The number of portals that the session created before this one.
  std::uint64_t creation_index = 0;
  // The statement timestamp of its Bind or DECLARE.
  std::int64_t creation_time = 0;
  // Set, with columns, from StatementExecutor::plan_portal until the portal starts.
  std::shared_ptr<CachedPlan> plan;
  // Set, with plan, by StatementExecutor::try_defer_portal. Outlives rows.
  std::optional<PortalSnapshot> snapshot;

  // The remaining fields are set when the portal starts.
  std::optional<CommandTag> tag;
  // Null if the statement returns no rows.
  std::shared_ptr<const std::vector<ResultColumn>> columns;
  RowStream rows;
  // Set if each fetch computes its own rows, and has to wait for table rows.
  std::shared_ptr<CachedPlan> waiting_plan;
  // Those fetches run no nested statement, and their snapshot was current at the portal's start.
  bool has_protected_fetches = false;
  // Set during the first such fetch. Undoing its execution keeps the portal.
  bool is_in_first_fetch = false;
  // See Transaction::confirm_statement.
  bool confirms_empty_result = false;

  // Gives the rows in parameters the columns with which cached_plan was bound.
  Result<void> convert_parameters(const CachedPlan& cached_plan);
};

// The portals of a session. Shared ownership lets a portal close itself, as that of COMMIT does.
class PortalSet {
 public:
  // Replaces the unnamed portal, and fails with kDuplicateCursor for another.
  Result<std::shared_ptr<Portal>> create_portal(std::string_view name,
                                                std::shared_ptr<PreparedStatement> statement);

  // Fails with kInvalidCursorName.
  [[nodiscard]] Result<std::shared_ptr<Portal>> get_portal(std::string_view name);

  [[nodiscard]] std::vector<CursorDescription> list_cursors() const;

  // Returns the cursors WITH HOLD of the current transaction.
  [[nodiscard]] std::vector<Portal*> list_holdable_portals() const;

  void close_portal(std::string_view name);
  void close_named_portals();

  // Detaches every portal without a PortalSnapshot from the transaction, so that none sees its
  // later changes.
  Result<void> buffer_running_portals();
  // Likewise, but omits the portals whose later fetches could then fail.
  Result<void> buffer_portals_without_side_effects();

  // Returns whether a later fetch can read from the transaction.
  [[nodiscard]] bool has_unfinished_query() const;
  // Likewise, but includes a query that has yet to start, or that has a snapshot of its own.
  [[nodiscard]] bool has_open_query() const;

  // Closes the portals that depend on the transaction.
  void close_running_portals();

  [[nodiscard]] std::uint64_t get_creation_count() const { return creation_count_; }

  // Closes the portals that do not survive a rollback to the savepoint at which
  // get_creation_count() returned creation_count.
  void close_portals_since(std::uint64_t creation_count);

  // Closes all portals but the holdable ones of committed transactions.
  void end_transaction(bool is_committed);

 private:
  using Map = std::map<std::string, std::shared_ptr<Portal>, std::less<>>;

  // The result owns nothing, because the unnamed portal lives as long as the session.
  std::shared_ptr<Portal> get_unnamed_portal() { return {std::shared_ptr<Portal>(), &unnamed_}; }

  Portal unnamed_;
  bool has_unnamed_ = false;
  Map named_;
  Map held_;
  std::uint64_t creation_count_ = 0;
};

}  // namespace quorate
