#pragma once

#include <string_view>

#include "protocol/log_entry.h"

namespace quorate {

// Replaces redo that a writer is unlikely to need. It applies to no page, so a writer that has such
// a page cached after all drops it. The record stays, because a writer must know which pages have
// been written (S9).
inline constexpr std::string_view kOmittedRedo = "\xFF";

// Omits the redo of the new pages of attempt, if it has as many as a bulk load. Each writer would
// otherwise receive the data of all loads.
void omit_loaded_pages(AttemptRecords& attempt);

// Returns false if encoded_attempts is too small for omit_loaded_pages to be worth a copy.
bool may_have_loaded_pages(std::string_view encoded_attempts);

}  // namespace quorate
