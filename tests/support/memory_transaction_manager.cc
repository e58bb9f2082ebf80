#include "tests/support/memory_transaction_manager.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/check.h"

namespace quorate {
namespace {

using TreeKey = std::pair<TreeId, std::string>;
// Absent for an erased key.
using OptionalValue = std::optional<std::string>;

// The keys with begin <= key < end.
struct TreeRange {
  TreeKey begin;
  TreeKey end;
};

TreeRange make_range(TreeId tree, KeyRange range) {
  const auto next_tree = static_cast<TreeId>(static_cast<std::uint64_t>(tree) + 1);
  return {.begin = {tree, std::move(range.begin)},
          .end = range.end ? TreeKey(tree, std::move(*range.end)) : TreeKey(next_tree, "")};
}

TreeRange make_point_range(const TreeKey& key) {
  return {.begin = key, .end = {key.first, key.second + '\0'}};
}

// Returns the first key of map within range, in the given direction.
template <typename Map>
const TreeKey* find_first_key(const Map& map, const TreeRange& range, ScanDirection direction) {
  if (range.begin >= range.end) return nullptr;
  const auto first = map.lower_bound(range.begin);
  const auto last = map.lower_bound(range.end);
  if (first == last) return nullptr;
  return direction == ScanDirection::kForward ? &first->first : &std::prev(last)->first;
}

}  // namespace

struct MemoryVolume {
  // Each key's values by commit number.
  std::map<TreeKey, std::map<std::size_t, OptionalValue>> versions;
  // What each commit wrote. A snapshot is a number of commits.
  std::vector<std::vector<TreeRange>> commits;
  std::set<TreeId> dropped_trees;
  std::map<std::uint8_t, std::uint32_t> epochs;
  std::uint64_t schema_version = 0;
  std::uint64_t next_tree = std::uint64_t{1} << 33U;
};

namespace {

class MemoryTransaction final : public Transaction {
 public:
  MemoryTransaction(MemoryVolume& volume, const MemoryTransactionManager& manager,
                    const std::optional<Error>& interrupt, bool is_serializable)
      : volume_(volume),
        manager_(manager),
        interrupt_(interrupt),
        is_serializable_(is_serializable),
        tenure_(manager.get_tenure()),
        snapshot_(volume.commits.size()),
        schema_version_(volume.schema_version) {}

  ~MemoryTransaction() override { CHECK(cursor_count_ == 0, "a cursor outlived its transaction"); }

  Result<std::optional<std::string_view>> get(TreeId tree, std::string_view key,
                                              ReadMode mode) override {
    TRY(check_for_interrupt());
    const TreeKey tree_key(tree, key);
    record_read(make_point_range(tree_key), mode);
    last_value_ = find_value(tree_key);
    if (!last_value_) return std::nullopt;
    return *last_value_;
  }

  std::unique_ptr<Cursor> scan(TreeId tree, KeyRange range, ScanDirection direction,
                               ReadMode mode) override {
    return std::make_unique<MemoryCursor>(*this, make_range(tree, std::move(range)), direction,
                                          mode);
  }

  Result<void> prefetch_keys(TreeId /*tree*/, std::span<const std::string_view> /*keys*/) override {
    return {};
  }

  Result<bool> insert(TreeId tree, std::string_view key, std::string_view value) override {
    if (find_value({tree, std::string(key)})) return false;
    TRY(put(tree, key, value));
    return true;
  }

  Result<void> put(TreeId tree, std::string_view key, std::string_view value) override {
    if (key.size() > kMaxKeyBytes || key.size() + value.size() > kMaxEntryBytes) {
      return make_error(ErrorCode::kProgramLimitExceeded,
                        "entry with a key of {} bytes and a value of {} bytes is too large",
                        key.size(), value.size());
    }
    return write({tree, std::string(key)}, std::string(value));
  }

  Result<bool> erase(TreeId tree, std::string_view key) override {
    TreeKey tree_key(tree, key);
    if (!find_value(tree_key)) return false;
    TRY(write(std::move(tree_key), std::nullopt));
    return true;
  }

  Result<TreeId> create_tree() override { return static_cast<TreeId>(volume_.next_tree++); }
  Result<void> drop_tree(TreeId tree) override {
    changes_.dropped_trees.push_back(tree);
    return {};
  }

  SavepointId create_savepoint() override {
    savepoints_.push_back(changes_);
    return static_cast<SavepointId>(savepoints_.size() - 1);
  }

  void release_savepoint(SavepointId savepoint) override {
    savepoints_.resize(static_cast<std::size_t>(savepoint));
  }

  void roll_back_to(SavepointId savepoint) override {
    changes_ = savepoints_.at(static_cast<std::size_t>(savepoint));
  }

  void mark_schema_change(TreeId tree) override { changes_.redefined_trees.push_back(tree); }
  [[nodiscard]] std::uint64_t get_schema_version() const override { return schema_version_; }

  Result<void> check_for_interrupt() override {
    if (manager_.on_interrupt_check) manager_.on_interrupt_check();
    if (interrupt_) return Failure(*interrupt_);
    return {};
  }

  [[nodiscard]] bool has_writes() const { return !changes_.written_ranges.empty(); }
  [[nodiscard]] std::size_t get_written_key_count() const { return changes_.values.size(); }
  [[nodiscard]] WriterTenure get_tenure() const { return tenure_; }

  // Returns a tree in which a later commit wrote what this transaction wrote or validated.
  [[nodiscard]] std::optional<TreeId> find_conflict() const {
    for (std::size_t commit = snapshot_; commit < volume_.commits.size(); ++commit) {
      for (const TreeRange& written : volume_.commits[commit]) {
        const auto overlaps = [&](const TreeRange& range) {
          return range.begin < written.end && written.begin < range.end;
        };
        if (std::ranges::any_of(changes_.written_ranges, overlaps) ||
            std::ranges::any_of(validated_ranges_, overlaps)) {
          return written.begin.first;
        }
      }
    }
    return std::nullopt;
  }

  void publish() {
    for (auto& [key, value] : changes_.values) {
      volume_.versions[key].emplace(volume_.commits.size(), std::move(value));
    }
    for (const TreeId tree : changes_.redefined_trees) {
      changes_.written_ranges.push_back(make_range(tree, {}));
    }
    if (!changes_.redefined_trees.empty()) ++volume_.schema_version;
    volume_.dropped_trees.insert(changes_.dropped_trees.begin(), changes_.dropped_trees.end());
    volume_.commits.push_back(std::move(changes_.written_ranges));
  }

 private:
  class MemoryCursor final : public Cursor {
   public:
    MemoryCursor(MemoryTransaction& transaction, TreeRange range, ScanDirection direction,
                 ReadMode mode)
        : transaction_(transaction),
          remaining_(std::move(range)),
          direction_(direction),
          mode_(mode) {
      ++transaction_.cursor_count_;
    }
    ~MemoryCursor() override { --transaction_.cursor_count_; }

    Result<bool> advance() override {
      TRY(transaction_.check_for_interrupt());
      while (const TreeKey* key = transaction_.find_next_key(remaining_, direction_)) {
        key_ = *key;
        TreeRange visited = remaining_;
        if (direction_ == ScanDirection::kForward) {
          visited.end = remaining_.begin = make_point_range(key_).end;
        } else {
          visited.begin = remaining_.end = key_;
        }
        transaction_.record_read(visited, mode_);
        value_ = transaction_.find_value(key_);
        if (value_) return true;
      }
      transaction_.record_read(remaining_, mode_);
      return false;
    }

    [[nodiscard]] std::string_view get_key() const override { return key_.second; }
    [[nodiscard]] std::string_view get_value() const override { return *value_; }

   private:
    MemoryTransaction& transaction_;
    TreeRange remaining_;
    ScanDirection direction_;
    ReadMode mode_;
    TreeKey key_;
    OptionalValue value_;
  };

  // What a rollback to a savepoint restores.
  struct Changes {
    std::map<TreeKey, OptionalValue> values;
    std::vector<TreeRange> written_ranges;
    std::vector<TreeId> dropped_trees;
    std::vector<TreeId> redefined_trees;
  };

  [[nodiscard]] OptionalValue find_value(const TreeKey& key) const {
    if (const auto own = changes_.values.find(key); own != changes_.values.end()) {
      return own->second;
    }
    const auto entry = volume_.versions.find(key);
    if (entry == volume_.versions.end()) return std::nullopt;
    const auto invisible = entry->second.lower_bound(snapshot_);
    return invisible == entry->second.begin() ? std::nullopt : std::prev(invisible)->second;
  }

  [[nodiscard]] const TreeKey* find_next_key(const TreeRange& range,
                                             ScanDirection direction) const {
    const TreeKey* own = find_first_key(changes_.values, range, direction);
    const TreeKey* committed = find_first_key(volume_.versions, range, direction);
    if (own == nullptr || committed == nullptr) return own == nullptr ? committed : own;
    return (*own < *committed) == (direction == ScanDirection::kForward) ? own : committed;
  }

  void record_read(const TreeRange& range, ReadMode mode) {
    if (mode == ReadMode::kExclusive) {
      changes_.written_ranges.push_back(range);
    } else if (mode == ReadMode::kValidated || is_serializable_) {
      validated_ranges_.push_back(range);
    }
  }

  Result<void> write(TreeKey key, OptionalValue value) {
    TRY(check_for_interrupt());
    changes_.written_ranges.push_back(make_point_range(key));
    changes_.values.insert_or_assign(std::move(key), std::move(value));
    return {};
  }

  MemoryVolume& volume_;
  const MemoryTransactionManager& manager_;
  const std::optional<Error>& interrupt_;
  bool is_serializable_;
  WriterTenure tenure_;
  std::size_t snapshot_;
  std::uint64_t schema_version_;
  Changes changes_;
  std::vector<Changes> savepoints_;
  std::vector<TreeRange> validated_ranges_;
  OptionalValue last_value_;
  std::size_t cursor_count_ = 0;
};

}  // namespace

class MemoryRunner final : public TransactionRunner {
 public:
  explicit MemoryRunner(MemoryTransactionManager& manager) : manager_(manager) {}

  Result<std::unique_ptr<Transaction>> begin(const TransactionOptions& options) override {
    ++manager_.interactive_count;
    return create_transaction(options);
  }

  Result<void> commit(std::unique_ptr<Transaction> transaction) override {
    auto& memory_transaction = static_cast<MemoryTransaction&>(*transaction);
    const bool has_writes = memory_transaction.has_writes();
    if (has_writes && manager_.before_commit) {
      // A copy, because the hook may replace itself.
      const std::function<void()> hook = manager_.before_commit;
      hook();
    }
    if (const std::optional<TreeId> tree = memory_transaction.find_conflict()) {
      return make_error(ErrorCode::kSerializationFailure, "lost a conflict on {}",
                        manager_.describe_tree_ ? manager_.describe_tree_(*tree) : "a tree");
    }
    if (!has_writes) return {};
    if (memory_transaction.get_tenure() != manager_.tenure_) {
      return make_error(ErrorCode::kSerializationFailure, "the writer's epoch has ended");
    }
    if (manager_.forced_conflict_count > 0) {
      --manager_.forced_conflict_count;
      return make_error(ErrorCode::kSerializationFailure, "lost a forced conflict");
    }
    manager_.written_key_count += memory_transaction.get_written_key_count();
    memory_transaction.publish();
    return {};
  }

  Result<void> run_one_shot(const TransactionOptions& options, Body body) override {
    ++manager_.one_shot_count;
    if (manager_.repeats_one_shot_bodies) {
      static_cast<void>(body(*TRY(create_transaction(options))));
    }
    for (std::uint32_t retry_count = 0;; ++retry_count) {
      std::unique_ptr<Transaction> transaction = TRY(create_transaction(options));
      Result<void> result = body(*transaction);
      if (result) result = commit(std::move(transaction));
      if (result || result.error()->code != ErrorCode::kSerializationFailure ||
          retry_count == options.max_retries) {
        return result;
      }
    }
  }

  Result<void> synchronize() override {
    if (manager_.is_unavailable) return make_error(ErrorCode::kUnavailable, "no quorum");
    if (interrupt_) return Failure(*interrupt_);
    return {};
  }

  void set_interrupt(std::optional<Error> error) override { interrupt_ = std::move(error); }

 private:
  Result<std::unique_ptr<Transaction>> create_transaction(const TransactionOptions& options) {
    TRY(synchronize());
    return std::make_unique<MemoryTransaction>(*manager_.volume_, manager_, interrupt_,
                                               options.is_serializable);
  }

  MemoryTransactionManager& manager_;
  std::optional<Error> interrupt_;
};

MemoryTransactionManager::MemoryTransactionManager() : volume_(std::make_shared<MemoryVolume>()) {
  end_tenure();
}

MemoryTransactionManager::MemoryTransactionManager(const MemoryTransactionManager& peer,
                                                   std::uint8_t slot)
    : volume_(peer.volume_), tenure_{.slot = slot} {
  end_tenure();
}

std::unique_ptr<TransactionRunner> MemoryTransactionManager::create_runner() {
  return std::make_unique<MemoryRunner>(*this);
}

bool MemoryTransactionManager::has_ended(WriterTenure tenure) const {
  return tenure.epoch < volume_->epochs[tenure.slot];
}

void MemoryTransactionManager::set_tree_describer(std::function<std::string(TreeId)> describe) {
  describe_tree_ = std::move(describe);
}

void MemoryTransactionManager::end_tenure() {
  tenure_.epoch = ++volume_->epochs[tenure_.slot];
}

std::size_t MemoryTransactionManager::count_entries() const {
  return std::ranges::count_if(volume_->versions, [&](const auto& entry) {
    return !volume_->dropped_trees.contains(entry.first.first) && entry.second.rbegin()->second;
  });
}

}  // namespace quorate
