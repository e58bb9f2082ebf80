#include "sql/session/retry_detector.h"

#include <algorithm>
#include <utility>

namespace quorate {
namespace {

// Beyond this, every statement counts as one of the loser.
constexpr std::size_t kMaxFingerprintCount = 256;

}  // namespace

bool RetryDetector::record_statement(std::uint64_t fingerprint, bool is_writing) {
  if (fingerprints_.size() < kMaxFingerprintCount &&
      std::ranges::count(fingerprints_, fingerprint) == 0) {
    fingerprints_.push_back(fingerprint);
    return std::exchange(is_comparing_, false);
  }
  is_comparing_ &= !is_writing;
  return false;
}

void RetryDetector::end_transaction(bool has_lost) {
  is_comparing_ = has_lost;
  if (!has_lost) fingerprints_.clear();
}

}  // namespace quorate
