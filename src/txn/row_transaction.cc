#include "txn/row_transaction.h"

#include "base/probe.h"
#include "txn/conflict_error.h"

namespace quorate {
namespace {

// A transaction beyond these limits commits on the pages that it wrote, or not at all.
constexpr std::size_t kMaxReadCount = 65'536;
constexpr std::size_t kMaxWriteBytes = std::size_t{16} << 20U;

// A transaction that polls for another's commit learns within this time that it cannot see it.
constexpr Duration kConfirmationInterval = std::chrono::milliseconds(500);

}  // namespace

class RowTransaction::LoggingCursor final : public Cursor {
 public:
  LoggingCursor(RowTransaction& transaction, KeyRead read, ScanDirection direction)
      : transaction_(transaction),
        read_(std::move(read)),
        direction_(direction),
        cursor_(transaction.pages_->scan(read_.tree, read_.range, direction, read_.mode)) {}
  LoggingCursor(const LoggingCursor&) = delete;
  LoggingCursor& operator=(const LoggingCursor&) = delete;

  // The transaction does not depend on the entries after the last one that it saw.
  ~LoggingCursor() override {
    if (!is_at_entry_ || !is_logged()) return;
    KeyRange& range = transaction_.get_reads_from(*read_number_).front().range;
    if (direction_ == ScanDirection::kForward) {
      range.end.emplace(cursor_->get_key()).push_back('\0');
    } else {
      range.begin = cursor_->get_key();
    }
  }

  Result<bool> advance() override {
    is_at_entry_ = false;
    if (!is_logged()) [[unlikely]] {
      TRY(transaction_.log_read(read_));
      read_number_ = transaction_.current_read_;
    }
    transaction_.current_read_ = read_number_;
    is_at_entry_ = TRY(cursor_->advance());
    return is_at_entry_;
  }

  [[nodiscard]] std::string_view get_key() const override { return cursor_->get_key(); }
  [[nodiscard]] std::string_view get_value() const override { return cursor_->get_value(); }

 private:
  [[nodiscard]] bool is_logged() const { return read_number_ >= transaction_.dropped_read_count_; }

  RowTransaction& transaction_;
  KeyRead read_;
  ScanDirection direction_;
  std::unique_ptr<Cursor> cursor_;
  std::optional<std::uint64_t> read_number_;
  bool is_at_entry_ = false;
};

RowTransaction::RowTransaction(TransactionServices& services, ClientFiber& fiber,
                               const TransactionOptions& options)
    : services_(services),
      fiber_(fiber),
      options_(options),
      is_placeable_(options.requires_current_data) {
  take_snapshot(options.is_strong);
}

// --- Statements ---

void RowTransaction::take_snapshot(bool is_strong) {
  TransactionOptions options = options_;
  options.is_strong = is_strong;
  pages_.emplace(services_, fiber_, options, Visibility::kCommitted);
  pages_->make_interactive(*this);
  pages_->get_freshness().request_sync_point();
  last_confirmation_time_ = pages_->get_start_time();
}

// The reads of a statement that does not write are not confirmed later, so it synchronizes first.
Result<void> RowTransaction::renew_snapshot(StatementKind kind) {
  const bool is_unconfirmed = pages_->get_freshness().is_unconfirmed();
  if (statement_count_ == 0 && (kind != StatementKind::kRead || !is_unconfirmed)) return {};
  const bool is_strong = kind == StatementKind::kRead || options_.is_strong;
  if (is_strong) TRY(fiber_.synchronize());
  TRY(fiber_.wait_until_available());
  PROBE("txn.renewed_snapshot");
  drop_reads();
  statement_count_ = 0;
  take_snapshot(is_strong);
  for (std::size_t count = 0; count < savepoints_.size(); ++count) {
    pages_->create_savepoint();
  }
  return {};
}

Result<void> RowTransaction::begin_statement(StatementKind kind) {
  if (options_.is_read_committed) {
    const MonotonicTime now = services_.writer.get_context().get_time();
    if (!has_tried_to_write_ && !pages_->has_pages()) {
      TRY(renew_snapshot(kind));
    } else if (statement_count_ > 1 && now - last_confirmation_time_ > kConfirmationInterval) {
      TRY(confirm_statement());
    }
  }
  first_read_of_statement_ = get_read_count();
  if (++statement_count_ == 2 && !options_.is_serializable) {
    first_read_of_second_statement_ = first_read_of_statement_;
  }
  has_tried_to_write_ |= kind != StatementKind::kRead;
  return pages_->begin_statement(kind);
}

Result<void> RowTransaction::confirm_statement() {
  if (statement_count_ > 1 && pages_->validates_all_reads() && !options_.is_serializable) {
    // In PostgreSQL, this statement would have had a snapshot of its own.
    last_confirmation_time_ = services_.writer.get_context().get_time();
    const SyncPointRef point = services_.sync_points.request_point();
    TRY(fiber_.wait_for_round(point->round));
    TRY(compare_reads(first_read_of_statement_, point));
  } else {
    TRY(confirm_reads(first_read_of_statement_));
  }
  if (is_stale_) return make_stale_error();
  return {};
}

Result<void> RowTransaction::finish_execution() {
  if (pages_->validates_all_reads()) {
    for (KeyRead& read : get_reads_from(first_read_of_second_statement_)) {
      read.mode = std::max(read.mode, ReadMode::kValidated);
    }
  }
  if (!has_tried_to_write_ && !pages_->has_pages()) return {};
  const FreshnessCheck& freshness = pages_->get_freshness();
  const bool can_vote = pages_->has_pages() && is_placeable() && freshness.has_all_reads();
  if (can_vote && !is_stale_ && !freshness.has_sync_point()) return {};
  return confirm_execution();
}

Result<void> RowTransaction::confirm_execution() {
  TRY(confirm_reads(0));
  if (is_stale_) return make_stale_error();
  pages_->get_freshness().set_fresh();
  return {};
}

Result<void> RowTransaction::confirm_reads(std::uint64_t first_number) {
  FreshnessCheck& freshness = pages_->get_freshness();
  if (!freshness.is_unconfirmed()) return {};
  return compare_reads(first_number, TRY(freshness.wait_for_sync_point()));
}

Result<void> RowTransaction::compare_reads(std::uint64_t first_number, const SyncPointRef& point) {
  ReadView& view = pages_->get_view();
  ReadView later_view(services_.writer, fiber_, Visibility::kCommitted);
  later_view.include_commits_of(view);
  later_view.move_to(point);
  for (const KeyRead& read : get_reads_from(first_number)) {
    if (is_stale_ || read.has_same_leaves(later_view)) continue;
    // A tree whose definition has changed may have been freed.
    is_stale_ = services_.writer.get_pipeline().get_schema().has_changed_since(
                    read.tree, get_schema_version()) &&
                point->schema_version != get_schema_version();
    if (!is_stale_) is_stale_ = TRY(read.find_changed_key(view, later_view)).has_value();
  }
  return {};
}

Failure RowTransaction::make_stale_error() {
  PROBE("txn.stale_interactive_transaction");
  services_.sync_policy.record_stale_transaction(services_.writer.get_context().get_time() -
                                                 pages_->get_start_time());
  return make_conflict_error("a recent commit that the snapshot of this transaction lacks");
}

// --- Reads ---

std::span<KeyRead> RowTransaction::get_reads_from(std::uint64_t number) {
  return std::span(log_.reads).subspan(number - std::min(number, dropped_read_count_));
}

void RowTransaction::drop_reads() {
  dropped_read_count_ = get_read_count();
  log_.reads.clear();
  current_read_.reset();
}

Result<void> RowTransaction::log_read(KeyRead read) {
  if (log_.reads.size() == kMaxReadCount) {
    TRY(confirm_reads(0));
    drop_reads();
    is_placeable_ = false;
  }
  current_read_ = get_read_count();
  log_.reads.push_back(std::move(read));
  return {};
}

Result<void> RowTransaction::log_key_read(TreeId tree, std::string_view key, KeyRead::Kind kind,
                                          ReadMode mode) {
  if (!options_.requires_current_data || mode == ReadMode::kUntracked) return {};
  return log_read({.tree = tree, .kind = kind, .mode = mode, .range = {.begin = std::string(key)}});
}

void RowTransaction::handle_leaf(const LeafRead& read) {
  if (!current_read_) return;
  auto& leaves = get_reads_from(*current_read_).front().leaves;
  if (leaves.empty() || leaves.back().page != read.page)
    leaves.push_back({read.page, read.version});
}

Result<std::optional<std::string_view>> RowTransaction::get(TreeId tree, std::string_view key,
                                                            ReadMode mode) {
  using enum KeyRead::Kind;
  TRY(log_key_read(tree, key, mode == ReadMode::kValidated ? kSharedLock : kValue, mode));
  return pages_->get(tree, key, mode);
}

Result<bool> RowTransaction::contains(TreeId tree, std::string_view key, ReadMode mode) {
  TRY(log_key_read(tree, key, KeyRead::Kind::kPresence, mode));
  return pages_->contains(tree, key, mode);
}

std::unique_ptr<Cursor> RowTransaction::scan(TreeId tree, KeyRange range, ScanDirection direction,
                                             ReadMode mode) {
  if (!options_.requires_current_data || mode == ReadMode::kUntracked) {
    return pages_->scan(tree, std::move(range), direction, mode);
  }
  return std::make_unique<LoggingCursor>(
      *this,
      KeyRead{.tree = tree, .kind = KeyRead::Kind::kRange, .mode = mode, .range = std::move(range)},
      direction);
}

// --- Writes ---

void RowTransaction::log_write(TreeId tree, std::string_view key,
                               std::optional<std::string_view> value) {
  // The write depends on whether the key existed.
  if (current_read_) get_reads_from(*current_read_).front().mode = ReadMode::kExclusive;
  write_bytes_ += sizeof(KeyWrite) + key.size() + value.value_or("").size();
  is_placeable_ &= write_bytes_ <= kMaxWriteBytes;
  if (is_placeable_) {
    log_.writes.push_back({tree, std::string(key), std::optional<std::string>(value)});
  }
}

Result<bool> RowTransaction::insert(TreeId tree, std::string_view key, std::string_view value) {
  TRY(log_key_read(tree, key, KeyRead::Kind::kPresence, ReadMode::kSnapshot));
  if (!TRY(pages_->insert(tree, key, value))) return false;
  log_write(tree, key, value);
  return true;
}

Result<void> RowTransaction::put(TreeId tree, std::string_view key, std::string_view value) {
  current_read_.reset();
  TRY(pages_->put(tree, key, value));
  log_write(tree, key, value);
  return {};
}

Result<bool> RowTransaction::erase(TreeId tree, std::string_view key) {
  TRY(log_key_read(tree, key, KeyRead::Kind::kPresence, ReadMode::kSnapshot));
  if (!TRY(pages_->erase(tree, key))) return false;
  log_write(tree, key, std::nullopt);
  return true;
}

Result<TreeId> RowTransaction::create_tree() {
  is_placeable_ = false;
  return pages_->create_tree();
}

Result<void> RowTransaction::drop_tree(TreeId tree) {
  is_placeable_ = false;
  return pages_->drop_tree(tree);
}

void RowTransaction::mark_schema_change(TreeId tree) {
  is_placeable_ = false;
  pages_->mark_schema_change(tree);
}

// --- Savepoints ---

SavepointId RowTransaction::create_savepoint() {
  savepoints_.push_back({.read_count = get_read_count(), .write_count = log_.writes.size()});
  return pages_->create_savepoint();
}

// The reads stay, because the client may have seen their results. Only their locks are released.
void RowTransaction::roll_back_to(SavepointId savepoint) {
  pages_->roll_back_to(savepoint);
  savepoints_.resize(static_cast<std::size_t>(savepoint) + 1);
  Savepoint& target = savepoints_.back();
  log_.writes.resize(target.write_count);
  for (KeyRead& read : get_reads_from(std::exchange(target.read_count, get_read_count()))) {
    if (read.mode == ReadMode::kExclusive) read.mode = ReadMode::kSnapshot;
  }
}

void RowTransaction::release_savepoint(SavepointId savepoint) {
  pages_->release_savepoint(savepoint);
  savepoints_.resize(static_cast<std::size_t>(savepoint));
}

}  // namespace quorate
