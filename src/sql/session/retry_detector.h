#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace quorate {

// Distinguishes the retry of an interactive loser from another transaction of its connection, which
// must not keep the loser's pages reserved. Up to its first write, a retry runs only statements
// that the loser ran.
class RetryDetector {
 public:
  // Returns true if this statement shows that the transaction follows a loser and is not its retry.
  bool record_statement(std::uint64_t fingerprint, bool is_writing);

  void end_transaction(bool has_lost);

 private:
  // Of the current transaction, and of the consecutive losers before it. Distinct.
  std::vector<std::uint64_t> fingerprints_;
  bool is_comparing_ = false;
};

}  // namespace quorate
