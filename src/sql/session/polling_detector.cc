#include "sql/session/polling_detector.h"

#include <algorithm>
#include <string>

#include "sql/plan_cache/statement_cache.h"

namespace quorate {
namespace {

// The statements of a routine that writes or ends within this time are not hashed.
constexpr Duration kHashingDelay = std::chrono::milliseconds(500);
constexpr Duration kMinRepetitionDuration = std::chrono::seconds(1);
constexpr std::size_t kMinRepetitionCount = 8;
constexpr std::size_t kMaxHashCount = 16;

std::size_t hash_statement(const NestedStatement& statement) {
  std::string bytes(statement.parsed->get_text());
  for (const Value& parameter : statement.parameters) {
    parameter.serialize(bytes);
  }
  return std::hash<std::string>()(bytes);
}

}  // namespace

void PollingDetector::record_read(const NestedStatement& statement, MonotonicTime now) {
  is_polling_ = false;
  if (!first_read_time_) {
    first_read_time_ = now;
    hashes_.clear();
  }
  if (now - *first_read_time_ < kHashingDelay) return;
  const std::size_t hash = hash_statement(statement);
  if (std::ranges::count(hashes_, hash) > 0) {
    is_polling_ = ++repetition_count_ >= kMinRepetitionCount &&
                  now - last_addition_time_ >= kMinRepetitionDuration;
    return;
  }
  // The parameters of bulk work can be large, so it is sampled once in each kHashingDelay.
  if (hashes_.size() == kMaxHashCount) return clear_reads();
  hashes_.push_back(hash);
  last_addition_time_ = now;
  repetition_count_ = 0;
}

}  // namespace quorate
