#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/session/session_context.h"

namespace quorate {

// The limit on the rows that one portal or cursor holds in memory.
inline constexpr std::size_t kMaxBufferedRowBytes = std::size_t{512} << 20U;

// Summarizes what a client has learned from one query.
struct ResultDigest {
  std::uint64_t changed_row_count = 0;
  std::uint64_t read_row_count = 0;
  std::uint64_t row_hash = 0;
  bool has_reached_end = false;

  bool operator==(const ResultDigest&) const = default;
};

// The result rows of a statement: from a running query, or from memory.
class RowStream {
 public:
  // Starts plan. If it modifies tables, makes all its changes and enforces foreign keys. digest may
  // be null, and is otherwise kept up to date.
  Result<void> open(SessionContext& context, std::shared_ptr<CachedPlan> plan,
                    std::span<const Value> parameters, std::shared_ptr<ResultDigest> digest);

  // Appends a row to a stream that is not running a query.
  Result<void> add_row(std::span<const Value> row);

  // Returns nullopt at the end. The row is valid until the next call.
  Result<std::optional<std::span<const Value>>> read_row();

  // Reads the rest of the query into memory, so that the transaction can change or end.
  Result<void> buffer_remaining_rows();

  // Returns whether the stream depends on the transaction.
  [[nodiscard]] bool is_running() const { return execution_.has_value(); }

  // Returns the number of rows that an INSERT, UPDATE or DELETE has changed.
  [[nodiscard]] std::uint64_t get_changed_row_count() const { return changed_row_count_; }

  // Discards the remaining rows.
  void close();

 private:
  void add_to_digest(std::optional<std::span<const Value>> row);

  std::optional<ExecutionLease> execution_;
  std::uint64_t changed_row_count_ = 0;

  std::vector<std::vector<Value>> buffered_rows_;
  std::size_t next_row_index_ = 0;
  std::size_t buffered_bytes_ = 0;

  std::shared_ptr<ResultDigest> digest_;
  // Set with digest_.
  std::vector<TypeId> column_types_;
};

}  // namespace quorate
