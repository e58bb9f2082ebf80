#include "writer/streamed_entry.h"

#include <algorithm>

namespace quorate {

LogEntry make_streamed_entry(const LogEntry& entry, std::span<const MutableAttemptRef> attempts) {
  std::vector<AttemptSequence> spills;
  for (const MutableAttemptRef& attempt : attempts) {
    if (attempt->is_spill) spills.push_back(attempt->get_sequence());
  }
  if (spills.empty() && !may_have_loaded_pages(entry.attempts)) return entry;
  LogEntry streamed{.header = entry.header};
  for_each_attempt(entry.attempts, [&](AttemptRecords& attempt) {
    omit_loaded_pages(attempt);
    if (std::ranges::count(spills, attempt.sequence) > 0) {
      for (Record& record : attempt.records) {
        record.redo = kOmittedRedo;
      }
    }
    encode_to(streamed.attempts, attempt);
  });
  return streamed;
}

}  // namespace quorate
