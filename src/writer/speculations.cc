#include "writer/speculations.h"

#include <algorithm>

#include "base/probe.h"
#include "page/redo.h"

namespace quorate {
namespace {

constexpr std::uint64_t kTimeoutTicks = 5;

}  // namespace

std::optional<PageVersion> Speculations::find_version(PageId page) const {
  const auto speculation = pages_.find(page);
  if (speculation == pages_.end()) return std::nullopt;
  return speculation->second.version;
}

std::optional<Slot> Speculations::find_author(PageId page) const {
  const auto speculation = pages_.find(page);
  if (speculation == pages_.end()) return std::nullopt;
  return speculation->second.author;
}

void Speculations::start(const TurnNotice& notice) {
  // Its author may have no quorum, and each further speculation would cost a retry.
  if (notice.author >= kSlotCount || notice.attempt <= overdue_attempts_.at(notice.author)) return;
  const CommittedPage* const base = cache_.find_newest(notice.page);
  if (base == nullptr || !base->image->is_leaf() || notice.redo_base_version != base->version ||
      !undecided_.find_accesses(notice.page).empty()) {
    return;
  }
  PageRef image = base->image;
  if (!apply_redo(make_exclusive(image), notice.redo) || !image->is_leaf() ||
      image->get_right_sibling() != base->image->get_right_sibling()) {
    return;
  }
  PROBE("speculation.started");
  WriteSet write_set;
  write_set.pages.push_back(
      {.page = notice.page, .base_version = notice.version - 1, .image = std::move(image)});
  // find_optimistic_change restarts a placement that has read it, and must ignore it otherwise.
  write_set.has_row_turns = true;
  const auto attempt = std::make_shared<Attempt>(std::move(write_set));
  undecided_.add(attempt);
  pages_[notice.page] = {.attempt = attempt,
                         .author = notice.author,
                         .author_attempt = notice.attempt,
                         .base_version = base->version,
                         .version = notice.version,
                         .timeout_tick = context_.get_tick_count() + kTimeoutTicks};
}

bool Speculations::match_committed_record(const Record& record) {
  const auto speculation = pages_.find(record.page);
  if (speculation == pages_.end()) return false;
  if (record.base_version + 1 < speculation->second.version) return true;
  const CommittedPage* const committed = cache_.find_newest(record.page);
  const Page& expected = *speculation->second.attempt->pages.front().image;
  const bool is_confirmed =
      committed != nullptr && encode_page_image(*committed->image) == encode_page_image(expected);
  end_speculation(speculation, is_confirmed);
  return true;
}

bool Speculations::take_has_ended() {
  if (ended_.empty()) return false;
  dependents_.clear();
  for (const AttemptRef& attempt : std::exchange(ended_, {})) {
    dependents_.insert(attempt.get());
  }
  return true;
}

bool Speculations::has_stale_read(const Attempt& attempt) {
  const auto is_dependent = [&](const Predecessor& predecessor) {
    return dependents_.contains(predecessor.attempt.get());
  };
  if (std::ranges::none_of(attempt.predecessors, is_dependent)) return false;
  dependents_.insert(&attempt);
  return std::ranges::any_of(attempt.speculative_reads, [&](const auto& read) {
    const CommittedPage* const committed = cache_.find_version(read.page);
    if (committed != nullptr) return committed->version > read.version;
    // A page that an undecided attempt has allocated has no committed version.
    const auto accesses = undecided_.find_accesses(read.page);
    return accesses.empty() || !accesses.front().page->is_private;
  });
}

Speculations::Pages::iterator Speculations::end_speculation(Pages::iterator speculation,
                                                            bool is_confirmed) {
  ended_.push_back(speculation->second.attempt);
  undecided_.remove(*speculation->second.attempt);
  if (is_confirmed) {
    speculation->second.attempt->set_committed();
  } else {
    PROBE("speculation.refuted");
    speculation->second.attempt->set_aborted({.page = speculation->first});
  }
  return pages_.erase(speculation);
}

void Speculations::handle(const ForeignAbortNotice& notice) {
  const auto speculation = pages_.find(notice.page);
  if (speculation != pages_.end() && speculation->second.author == notice.author &&
      notice.base_version >= speculation->second.base_version &&
      notice.base_version < speculation->second.version) {
    end_speculation(speculation, /*is_confirmed=*/false);
  }
}

void Speculations::abort_all() {
  while (!pages_.empty()) {
    end_speculation(pages_.begin(), /*is_confirmed=*/false);
  }
}

void Speculations::tick() {
  for (auto speculation = pages_.begin(); speculation != pages_.end();) {
    if (context_.get_tick_count() < speculation->second.timeout_tick) {
      ++speculation;
      continue;
    }
    PROBE("speculation.timed_out");
    std::optional<AttemptId>& overdue = overdue_attempts_.at(speculation->second.author);
    overdue = std::max(overdue, speculation->second.author_attempt);
    speculation = end_speculation(speculation, /*is_confirmed=*/false);
  }
}

}  // namespace quorate
