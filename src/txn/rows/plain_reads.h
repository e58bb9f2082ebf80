#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "txn/rows/read_log.h"

namespace quorate {

// The plain reads of a READ COMMITTED transaction after its first write (W15). Later commits may
// change what they have read, but they must not miss a commit that was acknowledged before their
// statement. No statement waits for that: its first such read requests a sync point, and the reads
// are compared with that point before the transaction commits.
class PlainReads {
 public:
  enum class Wait : std::uint8_t { kNo, kYes };

  PlainReads(TransactionServices& services, ClientFiber& fiber, ReadLog& reads)
      : services_(services), fiber_(fiber), reads_(reads) {}

  // Call before the first KeyRead with is_plain of each statement, which reads pages.
  // has_own_commits says that their snapshot was taken for this statement.
  void add_statement(std::shared_ptr<PageTransaction> pages, std::uint64_t fingerprint,
                     bool has_own_commits);

  [[nodiscard]] std::size_t get_statement_count() const { return statements_.size(); }

  // Returns whether a read from first_number on has missed a commit. Waits for their sync points.
  Result<bool> has_stale_read(std::uint64_t first_number);

  // The same for all reads, of which none may still be open. Removes the statements that it has
  // compared, which with Wait::kNo are those whose sync point is complete.
  Result<bool> remove_statements(Wait wait);

  // Makes target validate the remaining reads, which confirms them without their sync points.
  // Returns false if one of their leaves has changed, or there are many.
  Result<bool> try_validate_in(PageTransaction& target);

  // The same for all plain reads, also the confirmed ones.
  Result<bool> try_validate_all_in(PageTransaction& target) { return try_validate_from(0, target); }

 private:
  struct Statement {
    std::uint64_t first_read_number = 0;
    std::uint64_t fingerprint = 0;
    bool has_own_commits = false;
    std::shared_ptr<PageTransaction> pages;
    SyncPointRef point;
  };

  // Returns the logged reads from first_number on that precede the statement after index.
  std::span<const KeyRead> get_reads(std::size_t index, std::uint64_t first_number);
  Result<bool> try_validate_from(std::uint64_t first_number, PageTransaction& target);
  Result<bool> is_stale(std::size_t index, std::uint64_t first_number);

  TransactionServices& services_;
  ClientFiber& fiber_;
  ReadLog& reads_;
  std::vector<Statement> statements_;
  bool has_removed_stale_statement_ = false;
};

}  // namespace quorate
