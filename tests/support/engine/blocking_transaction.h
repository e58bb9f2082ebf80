#pragma once

#include <map>

#include "tests/support/engine/test_volume.h"
#include "tests/support/engine/test_writer.h"

namespace quorate {

// Forwards to a transaction of the Engine through a BlockingCaller, and lists what it changes.
class BlockingTransaction final : public Transaction, public TransactionWrapper {
 public:
  struct Change {
    enum class Kind : std::uint8_t { kWrite, kLock, kDrop };
    Kind kind = Kind::kWrite;
    TreeId tree{};
    std::string key;
  };

  BlockingTransaction(const TestWriter& writer, BlockingCaller& caller, Transaction& target)
      : writer_(writer), caller_(caller), target_(target) {}
  BlockingTransaction(const TestWriter& writer, BlockingCaller& caller,
                      std::unique_ptr<Transaction> target)
      : writer_(writer), caller_(caller), target_(*target), owned_target_(std::move(target)) {}
  ~BlockingTransaction() override {
    CHECK(cursor_count_ == 0, "a cursor outlived its transaction");
  }

  Result<void> begin_statement(StatementKind kind) override {
    return caller_.run_call([&] { return target_.begin_statement(kind); });
  }

  Result<void> begin_query(const QueryOptions& query) override {
    return caller_.run_call([&] { return target_.begin_query(query); });
  }

  Result<bool> advance_snapshot(bool may_move) override {
    return caller_.run_call([&] { return target_.advance_snapshot(may_move); });
  }

  std::unique_ptr<Transaction> copy_snapshot() override {
    return std::make_unique<BlockingTransaction>(writer_, caller_, target_.copy_snapshot());
  }

  Result<void> confirm_statement() override {
    return caller_.run_call([&] { return target_.confirm_statement(); });
  }

  Result<void> confirm_result(bool is_row_count) override {
    return caller_.run_call([&] { return target_.confirm_result(is_row_count); });
  }
  Result<void> validate_tail_reads() override {
    return caller_.run_call([&] { return target_.validate_tail_reads(); });
  }
  [[nodiscard]] bool has_outdated_writes() const override { return target_.has_outdated_writes(); }
  Result<void> confirm_independent_result() override {
    return caller_.run_call([&] { return target_.confirm_independent_result(); });
  }

  Result<std::optional<std::string_view>> get(TreeId tree, std::string_view key,
                                              ReadMode mode) override {
    record_read(tree, mode);
    return run_operation([&] { return target_.get(tree, key, mode); });
  }

  Result<bool> contains(TreeId tree, std::string_view key, ReadMode mode) override {
    record_read(tree, mode);
    return run_operation([&] { return target_.contains(tree, key, mode); });
  }

  std::unique_ptr<Cursor> scan(TreeId tree, KeyRange range, ScanDirection direction,
                               ReadMode mode) override {
    record_read(tree, mode);
    return std::make_unique<BlockingCursor>(*this,
                                            target_.scan(tree, std::move(range), direction, mode));
  }

  Result<void> prefetch_keys(TreeId tree, std::span<const std::string_view> keys) override {
    return caller_.run_call([&] { return target_.prefetch_keys(tree, keys); });
  }

  Result<double> estimate_leaf_count(TreeId tree, const KeyRange& range) override {
    return caller_.run_call([&] { return target_.estimate_leaf_count(tree, range); });
  }

  Result<void> verify_tree(TreeId tree, TreePart part) override {
    return run_operation([&] { return target_.verify_tree(tree, part); });
  }

  Result<std::vector<std::string>> list_partition_keys(TreeId tree,
                                                       std::size_t range_count) override {
    return run_operation([&] { return target_.list_partition_keys(tree, range_count); });
  }

  Result<void> append_entries(TreeId tree, std::span<const std::string_view> keys,
                              std::span<const std::string_view> values) override {
    for (const std::string_view key : keys) {
      record_write(tree, key);
    }
    return run_operation([&] { return target_.append_entries(tree, keys, values); });
  }

  std::shared_ptr<const OpenSnapshot> export_snapshot() override {
    return target_.export_snapshot();
  }

  Result<TreeId> salvage_tree(TreeId tree) override {
    return run_operation([&] { return target_.salvage_tree(tree); });
  }

  Result<TreeSize> estimate_size(TreeId tree) override {
    return run_operation([&] { return target_.estimate_size(tree); });
  }

  Result<bool> insert(TreeId tree, std::string_view key, std::string_view value) override {
    return run_write(tree, key, [&] { return target_.insert(tree, key, value); });
  }

  Result<bool> insert_generated(TreeId tree, std::string_view key,
                                std::string_view value) override {
    return run_write(tree, key, [&] { return target_.insert_generated(tree, key, value); });
  }

  Result<bool> insert_derived(TreeId tree, std::string_view key, std::string_view value) override {
    return run_write(tree, key, [&] { return target_.insert_derived(tree, key, value); });
  }

  Result<void> write_derived(TreeId tree, std::string_view key,
                             std::optional<std::string_view> value) override {
    record_write(tree, key);
    return run_operation([&] { return target_.write_derived(tree, key, value); });
  }

  Result<void> put(TreeId tree, std::string_view key, std::string_view value) override {
    record_write(tree, key);
    return run_operation([&] { return target_.put(tree, key, value); });
  }

  Result<bool> erase(TreeId tree, std::string_view key) override {
    return run_write(tree, key, [&] { return target_.erase(tree, key); });
  }

  Result<void> record_shared_lock(TreeId tree, std::uint32_t relation_id,
                                  std::optional<std::string_view> key) override {
    return caller_.run_call([&] { return target_.record_shared_lock(tree, relation_id, key); });
  }
  void set_search_filter(const std::shared_ptr<const SearchFilter>& filter) override {
    target_.set_search_filter(filter);
  }
  void record_row_lock(TreeId tree, std::string_view key, RowLockKind kind) override {
    target_.record_row_lock(tree, key, kind);
  }
  bool enforce_leaf_conflicts() override {
    return caller_.run_call([&] { return target_.enforce_leaf_conflicts(); });
  }
  Result<void> lock_key(TreeId tree, std::string_view key) override {
    return run_operation([&] { return target_.lock_key(tree, key); });
  }
  Result<std::optional<EntryStamp>> get_stamp(TreeId tree, std::string_view key,
                                              ReadMode mode) override {
    return run_operation([&] { return target_.get_stamp(tree, key, mode); });
  }
  Result<bool> isolate_key(TreeId tree, std::string_view key, const EntryStamp& stamp) override {
    return caller_.run_call([&] { return target_.isolate_key(tree, key, stamp); });
  }
  Result<bool> may_have_written(TreeId tree, std::string_view key) override {
    return caller_.run_call([&] { return target_.may_have_written(tree, key); });
  }

  [[nodiscard]] std::optional<std::size_t> get_write_count() const override {
    return target_.get_write_count();
  }
  void limit_visible_writes(std::optional<std::size_t> write_count) override {
    target_.limit_visible_writes(write_count);
  }

  Result<TreeId> create_tree() override {
    return caller_.run_call([&] { return target_.create_tree(); });
  }

  Result<void> drop_tree(TreeId tree) override {
    changes_.push_back({.kind = Change::Kind::kDrop, .tree = tree});
    return caller_.run_call([&] { return target_.drop_tree(tree); });
  }

  void set_change_record(std::shared_ptr<const ChangeRecord> record) override {
    target_.set_change_record(std::move(record));
  }

  SavepointId create_savepoint() override {
    const SavepointId savepoint = target_.create_savepoint();
    change_counts_[savepoint] = changes_.size();
    return savepoint;
  }

  void roll_back_to(SavepointId savepoint) override {
    changes_.resize(change_counts_.at(savepoint));
    target_.roll_back_to(savepoint);
  }

  void release_savepoint(SavepointId savepoint) override { target_.release_savepoint(savepoint); }
  void mark_schema_change(TreeId tree) override { target_.mark_schema_change(tree); }
  [[nodiscard]] std::uint64_t get_schema_version() const override {
    return target_.get_schema_version();
  }
  [[nodiscard]] std::uint64_t get_newest_schema_version() const override {
    return caller_.run_call([&] { return target_.get_newest_schema_version(); });
  }

  Result<void> check_for_interrupt() override {
    return run_operation([&] { return target_.check_for_interrupt(); });
  }

  [[nodiscard]] std::vector<Change> take_changes() { return std::move(changes_); }
  [[nodiscard]] std::unique_ptr<Transaction> release_target() { return std::move(owned_target_); }
  [[nodiscard]] Transaction& get_target() override { return target_; }
  Result<bool> call_with_target(absl::FunctionRef<Result<bool>(Transaction&)> function) override {
    return caller_.run_call([&] { return function(target_); });
  }

 private:
  class BlockingCursor final : public Cursor {
   public:
    BlockingCursor(BlockingTransaction& transaction, std::unique_ptr<Cursor> target)
        : transaction_(transaction), target_(std::move(target)) {
      ++transaction_.cursor_count_;
    }
    ~BlockingCursor() override { --transaction_.cursor_count_; }

    Result<bool> advance() override {
      return transaction_.run_operation([&] { return target_->advance(); });
    }
    [[nodiscard]] std::string_view get_key() const override { return target_->get_key(); }
    [[nodiscard]] std::string_view get_value() const override { return target_->get_value(); }

   private:
    BlockingTransaction& transaction_;
    std::unique_ptr<Cursor> target_;
  };

  template <typename Function>
  std::invoke_result_t<Function&> run_operation(Function function) {
    if (writer_.on_interrupt_check) writer_.on_interrupt_check();
    return caller_.run_call(function);
  }

  Result<bool> run_write(TreeId tree, std::string_view key,
                         absl::FunctionRef<Result<bool>()> write) {
    const bool is_written = TRY(run_operation(write));
    if (is_written) record_write(tree, key);
    return is_written;
  }

  void record_read(TreeId tree, ReadMode mode) {
    if (mode == ReadMode::kExclusive)
      changes_.push_back({.kind = Change::Kind::kLock, .tree = tree});
  }

  void record_write(TreeId tree, std::string_view key) {
    changes_.push_back({.tree = tree, .key = std::string(key)});
  }

  const TestWriter& writer_;
  BlockingCaller& caller_;
  Transaction& target_;
  std::unique_ptr<Transaction> owned_target_;
  std::vector<Change> changes_;
  std::map<SavepointId, std::size_t> change_counts_;
  std::size_t cursor_count_ = 0;
};

}  // namespace quorate
