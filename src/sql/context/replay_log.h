#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/plan/plan.h"
#include "sql/settings/settings.h"
#include "types/value.h"

namespace quorate {

class PreparedStatement;
class SessionContext;

// A transaction whose log would be larger is not replayed.
inline constexpr std::size_t kMaxReplayLogBytes = std::size_t{1} << 20U;

// Summarizes what one query has passed on to the client and to later statements.
struct ResultDigest {
  std::uint64_t changed_row_count = 0;
  std::uint64_t read_row_count = 0;
  std::uint64_t row_hash = 0;
  // Of the settings after each change by set_config.
  std::uint64_t settings_hash = 0;
  bool has_reached_end = false;

  bool operator==(const ResultDigest&) const = default;
};

// The queries of an interactive transaction under quorate.on_conflict = replay, with digests of
// the results that the client has seen.
class ReplayLog {
 public:
  struct Entry {
    std::shared_ptr<PreparedStatement> statement;
    std::vector<Value> parameters;
    Settings::Snapshot settings;
    std::int64_t statement_timestamp = 0;
    std::shared_ptr<ResultDigest> digest;
  };

  void start_recording() { is_recording_ = true; }

  // Keeps the entries from now on, whatever a statement that is nested in one of them does.
  void begin_replay() { is_recording_ = false; }

  // Discards the log. Also called when the transaction does something that cannot be replayed.
  void stop_recording();

  // Returns whether the log describes the whole transaction so far.
  [[nodiscard]] bool is_recording() const { return is_recording_; }
  // Applies a change of the current statement timestamp to the entries that share it.
  void replace_timestamp(std::int64_t old_timestamp, std::int64_t new_timestamp);

  // Returns the digest for the query's RowStream, which is null unless the log is recording.
  std::shared_ptr<ResultDigest> record_query(const SessionContext& context,
                                             const std::shared_ptr<PreparedStatement>& statement,
                                             const Plan& plan, std::span<const Value> parameters);

  // Returns whether the queries, which ran with old_catalog, mean the same and are still permitted
  // under context.catalog.
  [[nodiscard]] bool is_applicable(const SessionContext& context, const Catalog& old_catalog) const;

  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }

 private:
  bool is_recording_ = false;
  std::vector<Entry> entries_;
  // The tables and views that the queries name.
  std::vector<ObjectId> relation_ids_;
  std::size_t total_bytes_ = 0;
};

}  // namespace quorate
