#pragma once

#include "cli/repository/repeated_time_search.h"

namespace quorate {

// Adds the large clock steps among entries to the repository's index. Call it before writing their
// log file. lock is the result of try_lock_archive.
Result<void> index_clock_steps(const Repository& repository, RepositoryLock& lock,
                               std::uint64_t file_number, const EntriesBySlot& entries);

// B11: like find_repeated_time, from the steps that the writers have logged.
Result<std::optional<RepeatedTime>> find_indexed_repetition(const Repository& repository,
                                                            std::uint64_t first_number,
                                                            std::uint64_t end_number, UnixTime time,
                                                            SearchDirection direction);

}  // namespace quorate
