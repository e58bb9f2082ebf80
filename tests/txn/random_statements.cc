#include "tests/txn/random_statements.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "txn/transaction_manager.h"

namespace quorate::reference {
namespace {

constexpr std::size_t kFirstTreeIndex = 100;
constexpr std::size_t kKeyCount = 24;
constexpr std::size_t kMaxPaddingBytes = 2000;

// Returns the unique part of value.
std::string describe_value(std::optional<std::string_view> value) {
  return value ? fmt::format("{}/{}", value->substr(0, value->find(' ')), value->size()) : "absent";
}

}  // namespace

TreeId get_table_tree(std::size_t table_index) {
  return get_system_tree(kFirstTreeIndex + table_index);
}

TreeId get_index_tree(TreeId table_tree) {
  return TreeId{static_cast<std::uint64_t>(table_tree) + kTableCount};
}

std::string make_index_key(std::string_view row_key, std::string_view value) {
  return fmt::format("{} {}", describe_value(value), row_key);
}

Result<void> RandomStatements::run_step() {
  if (random_.draw_bool(0.2)) {
    run_savepoint_command();
    return {};
  }
  using enum StatementKind;
  const StatementKind kind =
      random_.draw_bool(0.1) ? kLocking : random_.draw_one_of({kRead, kWrite});
  model_.begin_statement(kind);
  TRY(transaction_.begin_statement(kind));
  TRY(transaction_.begin_query({.may_move = random_.draw_bool(0.9)}));
  for (std::size_t count = random_.draw_size(1, 6); count > 0; --count) {
    if (kind == kRead || random_.draw_bool(0.25)) {
      TRY(run_read(ReadMode::kSnapshot));
    } else if (kind == kLocking) {
      TRY(run_read(random_.draw_one_of({ReadMode::kValidated, ReadMode::kExclusive})));
    } else {
      TRY(random_.draw_bool(0.2) ? run_key_check() : run_write());
    }
  }
  TRY(transaction_.confirm_result(/*is_row_count=*/false));
  model_.check_result();
  return {};
}

void RandomStatements::run_savepoint_command() {
  if (savepoints_.empty() || random_.draw_bool(0.3)) {
    model_.create_savepoint();
    savepoints_.push_back(transaction_.create_savepoint());
    return;
  }
  const std::size_t index = random_.draw_index(savepoints_.size());
  if (random_.draw_bool(0.7)) {
    model_.roll_back_to(index);
    transaction_.roll_back_to(savepoints_[index]);
    savepoints_.resize(index + 1);
  } else {
    model_.release_savepoint(index);
    transaction_.release_savepoint(savepoints_[index]);
    savepoints_.resize(index);
  }
}

TreeKey RandomStatements::draw_key(bool is_checked) {
  const bool uses_main_tree = is_checked && random_.draw_bool(0.95);
  return {uses_main_tree ? main_tree_ : get_table_tree(random_.draw_index(kTableCount)),
          fmt::format("{:02}", random_.draw_index(kKeyCount))};
}

Result<void> RandomStatements::run_read(ReadMode mode) {
  const TreeKey key = draw_key(/*is_checked=*/mode != ReadMode::kSnapshot);
  if (mode != ReadMode::kExclusive && random_.draw_bool()) return run_scan(key, mode);
  const bool has_row = TRY(read_row(key, mode)).has_value();
  if (mode != ReadMode::kExclusive) return {};
  model_.record_lock(key);
  return has_row && random_.draw_bool() ? lock_key(key) : Result<void>();
}

Result<void> RandomStatements::lock_key(const TreeKey& key) {
  model_.record_key_lock(key);
  return transaction_.lock_key(key.tree, key.key);
}

Result<void> RandomStatements::run_key_check() {
  const TreeKey key = draw_key(/*is_checked=*/false);
  const bool has_row = TRY(transaction_.contains(key.tree, key.key, ReadMode::kValidated));
  check_presence(key, ReadMode::kValidated, has_row);
  if (has_row) model_.record_key_check(key);
  return {};
}

void RandomStatements::check_presence(const TreeKey& key, ReadMode mode, bool has_row) {
  const auto query = [key](const Entries& entries) {
    return fmt::format("{}", entries.contains(key));
  };
  model_.check_read(key.tree, mode, query, fmt::format("{}", has_row));
}

Result<std::optional<std::string>> RandomStatements::read_row(const TreeKey& key, ReadMode mode) {
  std::optional<std::string> value(TRY(transaction_.get(key.tree, key.key, mode)));
  const auto query = [key](const Entries& entries) {
    return entries.contains(key) ? describe_value(entries.at(key)) : describe_value(std::nullopt);
  };
  model_.check_read(key.tree, mode, query, describe_value(value));
  return value;
}

Result<void> RandomStatements::run_scan(const TreeKey& first_key, ReadMode mode) {
  const TreeId tree = first_key.tree;
  KeyRange range{.begin = first_key.key};
  if (std::string end = draw_key(false).key; end > range.begin) range.end = std::move(end);
  const ScanDirection direction =
      random_.draw_one_of({ScanDirection::kForward, ScanDirection::kBackward});
  const std::size_t row_limit = random_.draw_between(1, kKeyCount);
  std::vector<std::string> rows;
  const std::unique_ptr<Cursor> cursor = transaction_.scan(tree, range, direction, mode);
  while (rows.size() < row_limit && TRY(cursor->advance())) {
    rows.push_back(make_index_key(cursor->get_key(), cursor->get_value()));
  }
  const auto query = [=](const Entries& entries) {
    std::vector<std::string> expected_rows;
    for (const auto& [key, value] : entries) {
      if (key.tree == tree && range.contains(key.key))
        expected_rows.push_back(make_index_key(key.key, value));
    }
    if (direction == ScanDirection::kBackward) std::ranges::reverse(expected_rows);
    expected_rows.resize(std::min(expected_rows.size(), row_limit));
    return fmt::format("{}", expected_rows);
  };
  model_.check_read(tree, mode, query, fmt::format("{}", rows));
  return {};
}

Result<void> RandomStatements::run_write() {
  const TreeKey key = draw_key(/*is_checked=*/true);
  std::optional<std::string> value = fmt::format("{:x} ", random_.draw_bits());
  value->append(random_.draw_index(kMaxPaddingBytes), 'x');
  if (random_.draw_bool(0.3)) return insert_row(key, *value);

  const TreeId index_tree = get_index_tree(key.tree);
  const std::optional<std::string> old_value = TRY(read_row(key, ReadMode::kSnapshot));
  transaction_.record_row_lock(key.tree, key.key, RowLockKind::kUpdate);
  if (old_value)
    TRY(transaction_.write_derived(index_tree, make_index_key(key.key, *old_value), std::nullopt));
  if (old_value && random_.draw_bool(0.2)) {
    value.reset();
    const bool is_erased = TRY(transaction_.erase(key.tree, key.key));
    EXPECT_TRUE(is_erased);
  } else {
    TRY(transaction_.put(key.tree, key.key, *value));
    TRY(transaction_.write_derived(index_tree, make_index_key(key.key, *value), ""));
  }
  model_.record_write(key, std::move(value));
  return {};
}

Result<void> RandomStatements::insert_row(const TreeKey& key, const std::string& value) {
  const bool is_inserted = TRY(transaction_.insert(key.tree, key.key, value));
  check_presence(key, ReadMode::kSnapshot, !is_inserted);
  if (!is_inserted) return {};
  model_.record_write(key, value);
  return transaction_.write_derived(get_index_tree(key.tree), make_index_key(key.key, value), "");
}

}  // namespace quorate::reference
