#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "protocol/log_entry.h"

namespace quorate {

// Returns the encoded attempts with only the records for which is_selected(page) holds.
template <typename Predicate>
std::string filter_records(std::string_view encoded_attempts, Predicate is_selected) {
  std::string filtered;
  for_each_attempt(encoded_attempts, [&](AttemptRecords& attempt) {
    const auto removed = std::ranges::remove_if(
        attempt.records, [&](const Record& record) { return !is_selected(record.page); });
    attempt.records.erase(removed.begin(), removed.end());
    encode_to(filtered, attempt);
  });
  return filtered;
}

}  // namespace quorate
