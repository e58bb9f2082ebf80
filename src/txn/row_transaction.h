#pragma once

#include <memory>

#include "txn/page_transaction.h"
#include "txn/row_log.h"

namespace quorate {

// An interactive transaction. It executes on private pages, like any other, and also logs its reads
// and writes by key. Its results have been sent, so it cannot be executed again, but the log shows
// whether they still hold on newer pages, and RowPlacer can then repeat the writes there.
class RowTransaction final : public Transaction, private PageTransaction::LeafObserver {
 public:
  // Requires an available writer. options is as for PageTransaction.
  RowTransaction(TransactionServices& services, ClientFiber& fiber,
                 const TransactionOptions& options);

  Result<void> begin_statement(StatementKind kind) override;
  Result<void> confirm_statement() override;
  Result<std::optional<std::string_view>> get(TreeId tree, std::string_view key,
                                              ReadMode mode) override;
  Result<bool> contains(TreeId tree, std::string_view key, ReadMode mode) override;
  std::unique_ptr<Cursor> scan(TreeId tree, KeyRange range, ScanDirection direction,
                               ReadMode mode) override;
  Result<void> prefetch_keys(TreeId tree, std::span<const std::string_view> keys) override {
    return pages_->prefetch_keys(tree, keys);
  }
  Result<bool> insert(TreeId tree, std::string_view key, std::string_view value) override;
  Result<void> put(TreeId tree, std::string_view key, std::string_view value) override;
  Result<bool> erase(TreeId tree, std::string_view key) override;
  Result<TreeId> create_tree() override;
  Result<void> drop_tree(TreeId tree) override;
  SavepointId create_savepoint() override;
  void roll_back_to(SavepointId savepoint) override;
  void release_savepoint(SavepointId savepoint) override;
  void mark_schema_change(TreeId tree) override;
  [[nodiscard]] std::uint64_t get_schema_version() const override {
    return pages_->get_schema_version();
  }
  Result<void> check_for_interrupt() override { return pages_->check_for_interrupt(); }

  // Ends the execution. Fails with kSerializationFailure if it is stale (W10). If that is still
  // unconfirmed afterwards, the vote round can confirm it.
  Result<void> finish_execution();

  // Waits for the sync point, and fails with kSerializationFailure if the execution was stale.
  Result<void> confirm_execution();

  [[nodiscard]] const TransactionOptions& get_options() const { return options_; }
  [[nodiscard]] PageTransaction& get_pages() { return *pages_; }

  // Returns whether get_log describes the whole transaction.
  [[nodiscard]] bool is_placeable() const { return is_placeable_ && !pages_->has_spilled(); }
  [[nodiscard]] const RowLog& get_log() const { return log_; }

 private:
  class LoggingCursor;

  struct Savepoint {
    std::uint64_t read_count = 0;
    std::size_t write_count = 0;
  };

  void handle_leaf(const LeafRead& read) override;

  void take_snapshot(bool is_strong);
  Result<void> renew_snapshot(StatementKind kind);

  // Reads are numbered from the start of the transaction, including those dropped from the log.
  [[nodiscard]] std::uint64_t get_read_count() const {
    return dropped_read_count_ + log_.reads.size();
  }
  std::span<KeyRead> get_reads_from(std::uint64_t number);
  // The leaves of the following operation are added to read.
  Result<void> log_read(KeyRead read);
  Result<void> log_key_read(TreeId tree, std::string_view key, KeyRead::Kind kind, ReadMode mode);
  void drop_reads();
  void log_write(TreeId tree, std::string_view key, std::optional<std::string_view> value);

  // Sets is_stale_ if a read from first_number on gives another result at point.
  Result<void> compare_reads(std::uint64_t first_number, const SyncPointRef& point);
  Result<void> confirm_reads(std::uint64_t first_number);
  Failure make_stale_error();

  TransactionServices& services_;
  ClientFiber& fiber_;
  TransactionOptions options_;
  std::optional<PageTransaction> pages_;

  RowLog log_;
  std::uint64_t dropped_read_count_ = 0;
  // The read to which the running operation's leaves belong.
  std::optional<std::uint64_t> current_read_;
  std::size_t write_bytes_ = 0;
  bool is_placeable_;
  std::vector<Savepoint> savepoints_;

  // Since the snapshot was taken.
  std::size_t statement_count_ = 0;
  std::uint64_t first_read_of_statement_ = 0;
  std::uint64_t first_read_of_second_statement_ = 0;
  MonotonicTime last_confirmation_time_;
  bool has_tried_to_write_ = false;
  bool is_stale_ = false;
};

}  // namespace quorate
