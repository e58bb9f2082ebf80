#include "txn/rows/read_log.h"

namespace quorate {
namespace {

constexpr std::size_t kInitialCapacity = 8;

}  // namespace

class ReadLog::LoggingCursor final : public Cursor {
 public:
  LoggingCursor(ReadLog& log, std::unique_ptr<Cursor> cursor, KeyRead read, ScanDirection direction)
      : log_(log), cursor_(std::move(cursor)), read_(std::move(read)), direction_(direction) {
    add_to_log();
  }
  LoggingCursor(const LoggingCursor&) = delete;
  LoggingCursor& operator=(const LoggingCursor&) = delete;

  ~LoggingCursor() override { trim_logged_range(); }

  Result<bool> advance() override {
    if (log_.is_full()) [[unlikely]] {
      TRY(log_.handle_overflow_());
    }
    if (!is_logged()) [[unlikely]] {
      add_to_log();
    } else if (number_ < log_.sealed_count_) [[unlikely]] {
      log_remaining_range();
    }
    log_.current_number_ = number_;
    is_at_entry_ = false;
    is_at_entry_ = TRY(cursor_->advance());
    return is_at_entry_;
  }

  [[nodiscard]] std::string_view get_key() const override { return cursor_->get_key(); }
  [[nodiscard]] std::string_view get_value() const override { return cursor_->get_value(); }

 private:
  void add_to_log() {
    number_ = log_.get_next_number();
    log_.add_read(read_);
  }

  // The transaction does not depend on the entries after the last one that it saw.
  void trim_logged_range() {
    if (!is_at_entry_ || !is_logged()) return;
    KeyRange& range = log_.get_reads_from(number_).front().range;
    if (direction_ == ScanDirection::kForward) {
      range.end = get_next_key(cursor_->get_key());
    } else {
      range.begin = cursor_->get_key();
    }
  }

  void log_remaining_range() {
    trim_logged_range();
    const KeyRead& sealed = log_.get_reads_from(number_).front();
    KeyRead remainder = read_;
    // A rollback to a savepoint can have changed these.
    remainder.mode = sealed.mode;
    remainder.on_leaf_conflict = sealed.on_leaf_conflict;
    // The cursor does not report its current leaf again.
    if (!sealed.leaves.empty()) remainder.leaves = {sealed.leaves.back()};
    if (is_at_entry_ && direction_ == ScanDirection::kForward) {
      remainder.range.begin = cursor_->get_key();
    } else if (is_at_entry_) {
      remainder.range.end = get_next_key(cursor_->get_key());
    }
    number_ = log_.get_next_number();
    log_.add_read(std::move(remainder));
  }

  [[nodiscard]] bool is_logged() const { return number_ >= log_.dropped_count_; }

  ReadLog& log_;
  std::unique_ptr<Cursor> cursor_;
  KeyRead read_;
  ScanDirection direction_;
  std::uint64_t number_ = 0;
  bool is_at_entry_ = false;
};

KeyRead& ReadLog::add_read(KeyRead read) {
  current_number_ = get_next_number();
  reads_.reserve(kInitialCapacity);
  return reads_.emplace_back(std::move(read));
}

std::unique_ptr<Cursor> ReadLog::log_cursor(std::unique_ptr<Cursor> cursor, KeyRead read,
                                            ScanDirection direction) {
  return std::make_unique<LoggingCursor>(*this, std::move(cursor), std::move(read), direction);
}

void ReadLog::drop_reads() {
  dropped_count_ = get_next_number();
  reads_.clear();
  leaf_count_ = 0;
  end_read();
}

void ReadLog::truncate_reads(std::uint64_t number) {
  for (; get_next_number() > number; reads_.pop_back()) {
    leaf_count_ -= std::min(leaf_count_, reads_.back().leaves.size());
  }
  sealed_count_ = std::min(sealed_count_, number);
  end_read();
}

void ReadLog::handle_leaf(const LeafRead& read) {
  if (!current_number_) return;
  auto& leaves = get_reads_from(*current_number_).front().leaves;
  if (leaves.empty() || leaves.back().page != read.page) {
    leaves.push_back({read.page, read.version, read.right_sibling});
    ++leaf_count_;
  }
}

}  // namespace quorate
