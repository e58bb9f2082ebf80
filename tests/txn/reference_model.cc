#include "tests/txn/reference_model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <span>

namespace quorate::reference {
namespace {

Entries apply_writes(Entries entries, const std::map<TreeKey, std::optional<std::string>>& writes) {
  for (const auto& [key, value] : writes) {
    entries.erase(key);
    if (value) entries.emplace(key, *value);
  }
  return entries;
}

}  // namespace

void ModelTransaction::begin_statement(StatementKind kind) {
  if (isolation_ == Isolation::kReadCommitted) {
    statement_version_ = get_newest_version();
    if (!has_writing_statement_) {
      first_version_ = statement_version_;
      statement_count_ = 0;
    }
  }
  ++statement_count_;
  first_read_of_statement_ = reads_.size();
  follows_row_lock_ = has_row_lock_ || has_locking_statement_;
  has_writing_statement_ |= kind != StatementKind::kRead;
  has_locking_statement_ |= kind == StatementKind::kLocking;
}

void ModelTransaction::check_read(TreeId tree, ReadMode mode, Query query,
                                  const std::string& result) {
  const bool is_later = statement_count_ > 1;
  const bool follows_write = isolation_ == Isolation::kReadCommitted && is_later;
  has_row_lock_ |= mode > ReadMode::kSnapshot;
  const Read& read = reads_.emplace_back(
      Read{.matches_version =
               [&history = history_, query = std::move(query), writes = changes_.writes,
                result](std::size_t version) {
                 return query(apply_writes(history[version].entries, writes)) == result;
               },
           .statement_version = statement_version_,
           .is_validated = mode > ReadMode::kSnapshot || isolation_ == Isolation::kSerializable ||
                           (follows_write ? follows_row_lock_ : is_later && has_locking_statement_),
           .follows_write = follows_write});
  // A later locking statement makes REPEATABLE READ validate this read too.
  if (read.is_validated || is_later) checked_trees_.insert(tree);

  // After a write, READ COMMITTED may return an older result, but must then fail.
  bool has_match = false;
  for (std::size_t version = first_version_; version <= statement_version_; ++version) {
    has_match = has_match || read.matches_version(version);
  }
  EXPECT_TRUE(has_match) << "no snapshot gives the result " << result;
}

void ModelTransaction::check_result() const {
  for (const Read& read : std::span(reads_).subspan(first_read_of_statement_)) {
    EXPECT_TRUE(!read.follows_write || read.matches_version(read.statement_version))
        << "the client has got a stale result";
  }
}

void ModelTransaction::record_lock(const TreeKey& key) {
  has_row_lock_ = true;
  changes_.locked_keys.insert(key);
  checked_trees_.insert(key.tree);
  locked_trees_.insert(key.tree);
}

void ModelTransaction::record_key_check(const TreeKey& key) {
  if (!changes_.writes.contains(key)) key_check_versions_.emplace(key, statement_version_);
}

void ModelTransaction::record_write(const TreeKey& key, std::optional<std::string> value) {
  record_lock(key);
  changes_.writes[key] = std::move(value);
}

void ModelTransaction::roll_back_to(std::size_t index) {
  savepoints_.resize(index + 1);
  changes_ = savepoints_.back();
}

void ModelTransaction::check_commit() {
  for (const Version& version : std::span(history_).subspan(first_version_ + 1)) {
    for (const TreeKey& key : changes_.locked_keys) {
      EXPECT_FALSE(version.written_keys.contains(key)) << "two winners of key " << key.key;
    }
  }
  for (const auto& [key, check_version] : key_check_versions_) {
    for (const Version& version : std::span(history_).subspan(check_version + 1)) {
      EXPECT_FALSE(version.key_locks.contains(key)) << "a check has missed a lock of " << key.key;
    }
  }
  for (const Read& read : reads_) {
    if (read.matches_version(get_newest_version())) continue;
    EXPECT_FALSE(read.is_validated) << "a validated read has changed";
    EXPECT_TRUE(read.matches_version(read.statement_version)) << "a stale read has committed";
  }
  Version version{apply_writes(history_.back().entries, changes_.writes), changes_.locked_keys,
                  locked_trees_, changes_.key_locks};
  history_.push_back(std::move(version));
}

void ModelTransaction::record_failure() {
  history_.push_back({.entries = history_.back().entries, .used_trees = checked_trees_});
}

bool ModelTransaction::may_conflict() const {
  const auto uses_checked_tree = [&](const Version& version) {
    return std::ranges::find_first_of(version.used_trees, checked_trees_) !=
           version.used_trees.end();
  };
  const auto is_stale = [](const Read& read) {
    return !read.matches_version(read.statement_version);
  };
  return std::ranges::any_of(std::span(history_).subspan(first_version_ + 1), uses_checked_tree) ||
         std::ranges::any_of(reads_, is_stale);
}

}  // namespace quorate::reference
