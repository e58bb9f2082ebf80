#pragma once

#include <functional>
#include <span>
#include <vector>

#include "txn/pages/page_transaction.h"
#include "txn/rows/key_read.h"

namespace quorate {

// What a transaction has read, by key. Reads are numbered from its start, including dropped ones.
class ReadLog final : public PageTransaction::LeafObserver {
 public:
  // A cursor calls handle_overflow, which must drop the reads or fail, while is_full holds.
  ReadLog(std::size_t max_read_count, std::function<Result<void>()> handle_overflow)
      : max_read_count_(max_read_count), handle_overflow_(std::move(handle_overflow)) {}

  [[nodiscard]] std::uint64_t get_next_number() const { return dropped_count_ + reads_.size(); }
  [[nodiscard]] bool is_full() const {
    return std::max(reads_.size(), leaf_count_ / kLeavesPerRead) >= max_read_count_;
  }

  std::span<KeyRead> get_reads_from(std::uint64_t number) {
    return std::span(reads_).subspan(number - std::min(number, dropped_count_));
  }

  // The leaves that are searched until the next call belong to read.
  KeyRead& add_read(KeyRead read);

  // Adds read, and returns a cursor that records the leaves of cursor, which scans its range.
  std::unique_ptr<Cursor> log_cursor(std::unique_ptr<Cursor> cursor, KeyRead read,
                                     ScanDirection direction);

  // The leaves that are searched next belong to no read.
  void end_read() { current_number_.reset(); }

  // Makes each open cursor log the rest of its range as a new read, so that a comparison of the
  // reads so far need not be repeated.
  void seal_reads() { sealed_count_ = get_next_number(); }
  [[nodiscard]] std::uint64_t get_sealed_count() const { return sealed_count_; }

  void drop_reads();
  // Forgets the reads from number on, of which none may have been dropped or still be open.
  void truncate_reads(std::uint64_t number);

 private:
  class LoggingCursor;

  // This many leaves of range reads count as one read.
  static constexpr std::size_t kLeavesPerRead = 16;

  void handle_leaf(const LeafRead& read) override;

  std::size_t max_read_count_;
  std::function<Result<void>()> handle_overflow_;
  std::vector<KeyRead> reads_;
  std::size_t leaf_count_ = 0;
  std::uint64_t dropped_count_ = 0;
  std::uint64_t sealed_count_ = 0;
  std::optional<std::uint64_t> current_number_;
};

}  // namespace quorate
