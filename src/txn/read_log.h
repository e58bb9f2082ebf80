#pragma once

#include <span>
#include <vector>

#include "txn/key_read.h"
#include "txn/page_transaction.h"

namespace quorate {

// What a transaction has read, by key. Reads are numbered from its start, including dropped ones.
class ReadLog final : public PageTransaction::LeafObserver {
 public:
  [[nodiscard]] std::uint64_t get_next_number() const { return dropped_count_ + reads_.size(); }
  [[nodiscard]] std::size_t get_size() const { return reads_.size(); }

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

  void drop_reads();

 private:
  class LoggingCursor;

  void handle_leaf(const LeafRead& read) override;

  std::vector<KeyRead> reads_;
  std::uint64_t dropped_count_ = 0;
  std::optional<std::uint64_t> current_number_;
};

}  // namespace quorate
