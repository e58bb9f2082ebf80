#include "protocol/omitted_redo.h"

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

// The splits of a batch of random insertions stay below this, so other writers adopt their pages.
constexpr std::ptrdiff_t kMinLoadedPageCount = 40;
constexpr std::size_t kMinLoadedBytes = std::size_t{64} << 10U;

bool is_new_page(const Record& record) {
  return record.kind == RecordKind::kWrite && record.base_version == 0;
}

}  // namespace

void omit_loaded_pages(AttemptRecords& attempt) {
  if (std::ranges::count_if(attempt.records, is_new_page) < kMinLoadedPageCount) return;
  PROBE("log.omitted_loaded_pages");
  for (Record& record : attempt.records) {
    if (is_new_page(record)) record.redo = kOmittedRedo;
  }
}

bool may_have_loaded_pages(std::string_view encoded_attempts) {
  return encoded_attempts.size() >= kMinLoadedBytes;
}

}  // namespace quorate
