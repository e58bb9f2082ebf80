#include "sql/catalog/temporary_transaction.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "btree/tree_size.h"
#include "txn/sharded_trees.h"

namespace quorate {
namespace {

constexpr double kPageBytes = 8192;

// Each step searches the remaining range again, because any write invalidates an iterator.
class TemporaryCursor final : public Cursor {
 public:
  TemporaryCursor(Transaction& target, const TemporaryTrees& trees, TreeId tree, KeyRange range,
                  ScanDirection direction)
      : target_(target),
        trees_(trees),
        tree_(tree),
        remaining_range_(std::move(range)),
        is_forward_(direction == ScanDirection::kForward) {}

  Result<bool> advance() override {
    TRY(target_.check_for_interrupt());
    const TemporaryTrees::Entries& entries = trees_.get_entries(tree_);
    auto entry = entries.lower_bound(is_forward_ ? std::string_view(remaining_range_.begin)
                                                 : get_end_key(remaining_range_.end));
    if (!is_forward_) entry = entry == entries.begin() ? entries.end() : std::prev(entry);
    if (entry == entries.end() || !remaining_range_.contains(entry->first)) {
      remaining_range_.end = "";
      return false;
    }
    key_ = entry->first;
    value_ = entry->second;
    if (is_forward_) {
      remaining_range_.begin.assign(key_).push_back('\0');
    } else {
      remaining_range_.end = key_;
    }
    return true;
  }

  [[nodiscard]] std::string_view get_key() const override { return key_; }
  [[nodiscard]] std::string_view get_value() const override { return value_; }

 private:
  Transaction& target_;
  const TemporaryTrees& trees_;
  TreeId tree_;
  KeyRange remaining_range_;
  bool is_forward_;
  std::string key_;
  std::string value_;
};

class TemporaryTransaction final : public Transaction, public TransactionWrapper {
 public:
  TemporaryTransaction(Transaction& target, TemporaryTrees& trees)
      : target_(target), trees_(trees) {}

  Result<bool> call_with_target(absl::FunctionRef<Result<bool>(Transaction&)> function) override {
    return function(target_);
  }
  [[nodiscard]] Transaction& get_target() override { return target_; }

  Result<std::optional<std::string_view>> get(TreeId tree, std::string_view key,
                                              ReadMode mode) override {
    if (!is_temporary_tree(tree)) return target_.get(tree, key, mode);
    TRY(target_.check_for_interrupt());
    const TemporaryTrees::Entries& entries = trees_.get_entries(tree);
    const auto entry = entries.find(key);
    if (entry == entries.end()) return std::nullopt;
    return entry->second;
  }
  Result<bool> contains(TreeId tree, std::string_view key, ReadMode mode) override {
    if (!is_temporary_tree(tree)) return target_.contains(tree, key, mode);
    return TRY(get(tree, key, mode)).has_value();
  }
  std::unique_ptr<Cursor> scan(TreeId tree, KeyRange range, ScanDirection direction,
                               ReadMode mode) override {
    if (!is_temporary_tree(tree)) return target_.scan(tree, std::move(range), direction, mode);
    return std::make_unique<TemporaryCursor>(target_, trees_, tree, std::move(range), direction);
  }

  Result<double> estimate_leaf_count(TreeId tree, const KeyRange& range) override {
    if (!is_temporary_tree(tree)) return target_.estimate_leaf_count(tree, range);
    // A range with more entries counts as the whole tree, which bounds the time of the estimate.
    constexpr std::size_t kMaxCountedEntries = 1024;
    const TemporaryTrees::Entries& entries = trees_.get_entries(tree);
    std::size_t entry_count = 0;
    for (auto entry = entries.lower_bound(range.begin);
         entry != entries.end() && range.contains(entry->first); ++entry) {
      if (++entry_count == kMaxCountedEntries) return count_pages(tree);
    }
    if (entry_count == 0) return 0;
    return count_pages(tree) * static_cast<double>(entry_count) /
           static_cast<double>(entries.size());
  }
  Result<TreeSize> estimate_size(TreeId tree) override {
    if (!is_temporary_tree(tree)) return target_.estimate_size(tree);
    return TreeSize{.page_count = std::max(1.0, count_pages(tree)),
                    .entry_count = static_cast<double>(trees_.get_entries(tree).size())};
  }

  Result<bool> insert(TreeId tree, std::string_view key, std::string_view value) override {
    return is_temporary_tree(tree) ? insert_entry(tree, key, value)
                                   : target_.insert(tree, key, value);
  }
  Result<bool> insert_generated(TreeId tree, std::string_view key,
                                std::string_view value) override {
    return is_temporary_tree(tree) ? insert_entry(tree, key, value)
                                   : target_.insert_generated(tree, key, value);
  }
  Result<bool> insert_derived(TreeId tree, std::string_view key, std::string_view value) override {
    return is_temporary_tree(tree) ? insert_entry(tree, key, value)
                                   : target_.insert_derived(tree, key, value);
  }
  Result<void> put(TreeId tree, std::string_view key, std::string_view value) override {
    return is_temporary_tree(tree) ? write_entry(tree, key, value) : target_.put(tree, key, value);
  }
  Result<void> write_derived(TreeId tree, std::string_view key,
                             std::optional<std::string_view> value) override {
    return is_temporary_tree(tree) ? write_entry(tree, key, value)
                                   : target_.write_derived(tree, key, value);
  }
  Result<bool> erase(TreeId tree, std::string_view key) override {
    if (!is_temporary_tree(tree)) return target_.erase(tree, key);
    if (!trees_.get_entries(tree).contains(key)) return false;
    TRY(write_entry(tree, key, std::nullopt));
    return true;
  }
  Result<void> append_entries(TreeId tree, std::span<const std::string_view> keys,
                              std::span<const std::string_view> values) override {
    if (!is_temporary_tree(tree)) return target_.append_entries(tree, keys, values);
    for (std::size_t index = 0; index < keys.size(); ++index) {
      TRY(write_entry(tree, keys[index], values[index]));
    }
    return {};
  }

  // A temporary tree has no pages and no concurrent users, so these do nothing on one. Its memory
  // is freed once no committed table names it.
  Result<void> prefetch_keys(TreeId tree, std::span<const std::string_view> keys) override {
    return is_temporary_tree(tree) ? Result<void>() : target_.prefetch_keys(tree, keys);
  }
  Result<std::vector<std::string>> list_partition_keys(TreeId tree,
                                                       std::size_t range_count) override {
    if (is_temporary_tree(tree)) return {};
    return target_.list_partition_keys(tree, range_count);
  }
  void record_row_lock(TreeId tree, std::string_view key, RowLockKind kind) override {
    if (!is_temporary_tree(tree)) target_.record_row_lock(tree, key, kind);
  }
  Result<void> record_shared_lock(TreeId tree, std::uint32_t relation_id,
                                  std::optional<std::string_view> key) override {
    return is_temporary_tree(tree) ? Result<void>()
                                   : target_.record_shared_lock(tree, relation_id, key);
  }
  Result<void> lock_key(TreeId tree, std::string_view key) override {
    return is_temporary_tree(tree) ? Result<void>() : target_.lock_key(tree, key);
  }
  Result<std::optional<EntryStamp>> get_stamp(TreeId tree, std::string_view key,
                                              ReadMode mode) override {
    if (is_temporary_tree(tree)) return std::nullopt;
    return target_.get_stamp(tree, key, mode);
  }
  Result<bool> isolate_key(TreeId tree, std::string_view key, const EntryStamp& stamp) override {
    return is_temporary_tree(tree) ? true : target_.isolate_key(tree, key, stamp);
  }
  Result<bool> may_have_written(TreeId tree, std::string_view key) override {
    return is_temporary_tree(tree) ? true : target_.may_have_written(tree, key);
  }
  Result<void> verify_tree(TreeId tree, TreePart part) override {
    return is_temporary_tree(tree) ? Result<void>() : target_.verify_tree(tree, part);
  }
  Result<void> drop_tree(TreeId tree) override {
    return is_temporary_tree(tree) ? Result<void>() : target_.drop_tree(tree);
  }
  void mark_schema_change(TreeId tree) override {
    if (!is_temporary_tree(tree)) target_.mark_schema_change(tree);
  }

  Result<void> begin_statement(StatementKind kind) override {
    return target_.begin_statement(kind);
  }
  Result<void> begin_query(const QueryOptions& query) override {
    return target_.begin_query(query);
  }
  Result<bool> advance_snapshot(bool may_move) override {
    return target_.advance_snapshot(may_move);
  }
  std::unique_ptr<Transaction> copy_snapshot() override { return target_.copy_snapshot(); }
  std::shared_ptr<const OpenSnapshot> export_snapshot() override {
    return target_.export_snapshot();
  }
  Result<void> confirm_statement() override { return target_.confirm_statement(); }
  Result<void> confirm_result(bool is_row_count) override {
    return target_.confirm_result(is_row_count);
  }
  Result<void> validate_tail_reads() override { return target_.validate_tail_reads(); }
  [[nodiscard]] bool has_outdated_writes() const override { return target_.has_outdated_writes(); }
  Result<void> confirm_independent_result() override {
    return target_.confirm_independent_result();
  }
  Result<void> confirm_skipping_reads() override { return target_.confirm_skipping_reads(); }
  void set_search_filter(const std::shared_ptr<const SearchFilter>& filter) override {
    target_.set_search_filter(filter);
  }
  bool enforce_leaf_conflicts() override { return target_.enforce_leaf_conflicts(); }
  [[nodiscard]] std::optional<std::size_t> get_write_count() const override {
    return target_.get_write_count();
  }
  void limit_visible_writes(std::optional<std::size_t> write_count) override {
    target_.limit_visible_writes(write_count);
  }
  Result<TreeId> create_tree() override { return target_.create_tree(); }
  Result<TreeId> salvage_tree(TreeId tree) override { return target_.salvage_tree(tree); }
  void set_change_record(std::shared_ptr<const ChangeRecord> record) override {
    target_.set_change_record(std::move(record));
  }
  SavepointId create_savepoint() override { return target_.create_savepoint(); }
  void roll_back_to(SavepointId savepoint) override { target_.roll_back_to(savepoint); }
  void release_savepoint(SavepointId savepoint) override { target_.release_savepoint(savepoint); }
  [[nodiscard]] std::uint64_t get_schema_version() const override {
    return target_.get_schema_version();
  }
  [[nodiscard]] std::uint64_t get_newest_schema_version() const override {
    return target_.get_newest_schema_version();
  }
  Result<void> check_for_interrupt() override { return target_.check_for_interrupt(); }

 private:
  [[nodiscard]] double count_pages(TreeId tree) const {
    return static_cast<double>(trees_.get_byte_count(tree)) / kPageBytes;
  }

  Result<void> write_entry(TreeId tree, std::string_view key,
                           std::optional<std::string_view> value) {
    TRY(trees_.write_entry(tree, key, value));
    return target_.check_for_interrupt();
  }

  Result<bool> insert_entry(TreeId tree, std::string_view key, std::string_view value) {
    if (trees_.get_entries(tree).contains(key)) return false;
    TRY(write_entry(tree, key, value));
    return true;
  }

  Transaction& target_;
  TemporaryTrees& trees_;
};

}  // namespace

std::unique_ptr<Transaction> add_temporary_trees(Transaction& target, TemporaryTrees& trees) {
  return std::make_unique<TemporaryTransaction>(target, trees);
}

}  // namespace quorate
