#include "txn/pages/page_spiller.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/probe.h"
#include "btree/update.h"

namespace quorate {
namespace {

constexpr std::size_t kPagesPerSpillAttempt = 256;
// With one, a transaction would store 1 MiB in two round trips.
constexpr std::size_t kMaxPendingSpillCount = 4;
// Filled leaves are spilled this many times as often as other pages, which may change again.
constexpr std::size_t kFilledLeafSpillRate = 16;

Failure make_spill_error() {
  return make_error(ErrorCode::kUnavailable, "could not store the pages of a large transaction");
}

}  // namespace

PageSpiller::PageSpiller(Writer& writer, ClientFiber& fiber, ReadView& view, WriteBuffer& buffer,
                         SpillRegistry& registry)
    : writer_(writer),
      fiber_(fiber),
      view_(view),
      buffer_(buffer),
      registry_(registry),
      recovery_count_(view.get_start_state().start.recovery_count),
      next_spill_page_count_(registry.get_spill_page_count()) {}

PageSpiller::~PageSpiller() {
  for (const auto& [generation, commit_marker] : commit_markers_) {
    const MonitorScope lock = writer_.acquire_lock();
    registry_.release_commit_marker(commit_marker);
  }
}

PageId PageSpiller::allocate_page() {
  const MonitorScope lock = writer_.acquire_lock();
  const std::uint64_t generation = buffer_.get_savepoint_generation();
  const bool is_reserved = !reserved_pages_.empty() && reservation_generation_ == generation;
  const PageId id = is_reserved ? reserved_pages_.back() : writer_.get_pipeline().allocate_page();
  if (is_reserved) reserved_pages_.pop_back();
  allocations_.emplace(id, Allocation{buffer_.get_generation(), is_reserved});
  return id;
}

Result<void> PageSpiller::spill_if_due(PageSource& source) {
  if (!may_spill_) return {};
  // The end of a savepoint lowers the count.
  next_spill_page_count_ =
      std::min(next_spill_page_count_, buffer_.get_page_count() + registry_.get_spill_page_count());
  if (buffer_.get_page_count() >= next_spill_page_count_) return spill_all_pages(source);
  if (filled_leaves_.size() * kFilledLeafSpillRate >= registry_.get_spill_page_count()) {
    TRY(spill_pages(source, [this](PageId page) { return filled_leaves_.contains(page); }));
  }
  return {};
}

Result<void> PageSpiller::spill_before_savepoints(PageSource& source) {
  if (!may_spill_ ||
      allocations_.size() < last_allocation_count_ + registry_.get_spill_page_count())
    return {};
  return buffer_.run_before_empty_savepoints([&] {
    last_allocation_count_ = allocations_.size();
    return spill_all_pages(source);
  });
}

Result<void> PageSpiller::spill_retained_pages(PageSource& source) {
  std::vector<PageId> pages;
  for (const auto& [page, allocation] : allocations_) {
    if (buffer_.find_access(page) != nullptr) pages.push_back(page);
  }
  std::ranges::sort(pages);
  // One step does not yield until it has encoded all its pages.
  const std::size_t step_size = registry_.get_spill_page_count();
  for (std::size_t count = step_size; may_spill_ && count <= pages.size(); count += step_size) {
    TRY(fiber_.get_interrupt());
    TRY(spill_pages(source, [&](PageId page) { return page <= pages[count - 1]; }));
  }
  return {};
}

Result<void> PageSpiller::spill_all_pages(PageSource& source) {
  TRY(spill_pages(source, [](PageId) { return true; }));
  next_spill_page_count_ = buffer_.get_page_count() + registry_.get_spill_page_count();
  return {};
}

Result<void> PageSpiller::spill_pages(PageSource& source,
                                      absl::FunctionRef<bool(PageId)> is_selected) {
  // A rollback makes the pages allocated since the last savepoint unreachable, but restores others.
  const std::uint64_t generation = buffer_.get_savepoint_generation();
  const auto is_taken = [&](PageId page) {
    const auto allocation = allocations_.find(page);
    return allocation != allocations_.end() && allocation->second.generation >= generation &&
           !allocation->second.is_commit_marker && is_selected(page);
  };
  // This precedes take_pages, so that an interrupted load loses no page.
  std::vector<PageId> spilled_pages = buffer_.list_spilled_pages();
  std::erase_if(spilled_pages, std::not_fn(is_taken));
  PagePins pins = writer_.get_reader().create_pins(view_.get_start_state());
  TRY(view_.load_and_pin_pages(spilled_pages, pins));
  std::vector<PageAccess> pages = buffer_.take_pages(is_taken);
  filled_leaves_.clear();
  has_spilled_ = true;
  Result<void> result = register_pages(source, pages);
  for (std::span rest = pages; result && !rest.empty();) {
    const std::span batch = rest.first(std::min(rest.size(), kPagesPerSpillAttempt));
    rest = rest.subspan(batch.size());
    result = submit_pages(batch);
  }
  has_lost_pages_ |= !result;
  return result;
}

Result<void> PageSpiller::register_pages(PageSource& source, const std::vector<PageAccess>& pages) {
  const MonitorScope lock = writer_.acquire_lock();
  std::vector<PageId> new_pages;
  for (const PageAccess& access : pages) {
    if (!std::exchange(allocations_[access.page].is_registered, true)) {
      new_pages.push_back(access.page);
    }
  }
  if (new_pages.empty()) return {};
  TreeId& commit_marker = commit_markers_[buffer_.get_savepoint_generation()];
  if (commit_marker == PageId::kNone) {
    PageHandle root = source.allocate_page();
    commit_marker = root.id;
    allocations_[commit_marker].is_commit_marker = true;
    source.edit_page(std::move(root)).apply(FormatPage());
    TRY(store_entry(source, commit_marker, "", "", OnExistingKey::kReplace));
  }
  // Doubles the pages of the transaction, so that a small one leaves few ids unused.
  reserved_pages_.resize(std::min(allocations_.size(), registry_.get_spill_page_count()));
  for (PageId& page : std::views::reverse(reserved_pages_)) {
    page = new_pages.emplace_back(writer_.get_pipeline().allocate_page());
  }
  reservation_generation_ = buffer_.get_savepoint_generation();
  if (registry_.register_pages(commit_marker, new_pages, recovery_count_)) return {};
  return writer_.get_pipeline().get_recovery_count() == recovery_count_ ? make_spill_error()
                                                                        : view_.request_restart();
}

Result<void> PageSpiller::submit_pages(std::span<PageAccess> pages) {
  PROBE("txn.spilled_pages");
  WriteSet write_set;
  write_set.is_spill = true;
  // Q4: these pages change no row until the commit, which accounts for them.
  write_set.has_row_turns = true;
  for (PageAccess& access : pages) {
    // Each byte is sent to every replica twice.
    compress_redo(access.redo);
    write_set.pages.push_back(std::move(access));
  }
  const MonitorScope lock = writer_.acquire_lock();
  if (pending_spills_.size() == kMaxPendingSpillCount) TRY(wait_for_oldest_spill());
  if (writer_.get_pipeline().get_recovery_count() != recovery_count_)
    return view_.request_restart();
  write_set.start = writer_.get_pipeline().get_execution_start();
  pending_spills_.push_back(
      writer_.get_pipeline().try_submit(std::make_shared<Attempt>(std::move(write_set))));
  return {};
}

Result<void> PageSpiller::wait_for_spill() {
  Result<void> result;
  while (!pending_spills_.empty()) {
    if (Result<void> outcome = wait_for_oldest_spill(); result) result = std::move(outcome);
  }
  return result;
}

Result<void> PageSpiller::wait_for_oldest_spill() {
  AttemptRef attempt = std::move(pending_spills_.front());
  pending_spills_.erase(pending_spills_.begin());
  while (true) {
    fiber_.wait_until(attempt->get_waiters(), [&] { return attempt->has_result(); });
    if (!attempt->is_aborted() ||
        attempt->get_abort_reason().cause != AbortCause::kMembershipChanged) {
      break;
    }
    // No later spill builds on these pages, because read_spilled_page waits for all.
    const MonitorScope lock = writer_.acquire_lock();
    attempt = writer_.get_pipeline().try_submit(
        std::make_shared<Attempt>(static_cast<const WriteSet&>(*attempt)));
  }
  if (attempt->is_committed()) return {};
  has_lost_pages_ = true;
  if (attempt->is_aborted() && attempt->get_abort_reason().cause != AbortCause::kNoQuorum) {
    return view_.request_restart();
  }
  return make_spill_error();
}

Result<PageHandle> PageSpiller::read_spilled_page(PageId id) {
  const MonitorScope lock = writer_.acquire_lock();
  TRY(wait_for_spill());
  // A rollback to a savepoint ends the error of a spill, but not the loss of its earlier pages.
  if (has_lost_pages_) return view_.request_restart();
  PageHandle page = TRY(view_.read_newest_page(id));
  // Once the epoch has ended, any writer may free the page.
  if (writer_.get_pipeline().get_recovery_count() != recovery_count_)
    return view_.request_restart();
  page.is_committed = false;
  return page;
}

}  // namespace quorate
