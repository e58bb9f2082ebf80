#include "storage/pages/legacy_page_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/repair/page_copier.h"

namespace quorate {
namespace {

constexpr std::uint64_t kRetryTicks = 15;

// Returns version 0 for an empty history.
PageRevision find_newest_revision(std::string_view history) {
  PageRevision newest;
  for_each_revision(history, [&](const PageRevision& revision) {
    if (revision.version > newest.version) newest = revision;
  });
  return newest;
}

// Returns the highest version up to max_version that history can build.
Result<MaterializedPage> materialize_version(std::string_view history, PageVersion max_version) {
  std::string selected;
  for_each_revision(history, [&](const PageRevision& revision) {
    if (revision.version <= max_version) encode_to(selected, revision);
  });
  return materialize_page(selected, make_unbounded_snapshot());
}

bool is_damaged(const CopyPagesReply& replica, PageId page) {
  return std::ranges::any_of(replica.damaged_ranges,
                             [&](const PageRange& range) { return range.contains(page); });
}

// One replica's copy of a page.
struct PageCopy {
  std::string_view history;
  PageRevision newest;
};

// older_held are the entries of which the replica with the lower version holds every record.
bool have_conflict(const PageCopy& older, const Snapshot& older_held, const PageCopy& newer) {
  if (older.history == newer.history) return false;
  const PageVersion version = older.newest.version;
  const EntryId origin = newer.newest.origin;
  if (version < newer.newest.version && origin.index > 0 && older_held.includes(origin)) {
    return true;
  }
  const Result<MaterializedPage> left = materialize_version(older.history, version);
  const Result<MaterializedPage> right = materialize_version(newer.history, version);
  if (left && right) return left->version == right->version && encode(*left) != encode(*right);
  // The redo applies on one replica only.
  return (left && left->version == version) || (right && right->version == version);
}

}  // namespace

bool have_conflicting_pages(const CopyPagesReply& left, const CopyPagesReply& right) {
  const std::array replicas = {&left, &right};
  std::map<PageId, std::array<PageCopy, 2>> pages;
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    for (const auto& [page, history] : replicas.at(index)->pages) {
      if (page > std::min(left.last_page, right.last_page)) break;
      pages[page].at(index) = {history, find_newest_revision(history)};
    }
  }
  return std::ranges::any_of(pages, [&](const auto& entry) {
    const auto& [page, copies] = entry;
    const std::size_t older_index = copies[1].newest.version < copies[0].newest.version ? 1 : 0;
    const CopyPagesReply& older = *replicas.at(older_index);
    return have_conflict(copies.at(older_index), is_damaged(older, page) ? Snapshot() : older.held,
                         copies.at(1 - older_index));
  });
}

void LegacyPageCheck::tick() {
  if (is_passed_ || !required_ || is_reading_ || context_.get_tick_count() < retry_tick_) return;
  retry_tick_ = context_.get_tick_count() + kRetryTicks;
  context_.send(context_.get_placement().get_storage_nodes(), CheckpointRequest{*required_});
  if (get_indexes(database_.get_checkpoint().logs).includes(*required_)) read_own_pages();
}

void LegacyPageCheck::read_own_pages() {
  const std::vector<SegmentId> segments =
      context_.get_placement().get_stored_segments(context_.get_self());
  const auto segment = std::ranges::lower_bound(segments, get_segment(step_.first_page));
  if (segment == segments.end()) {
    spdlog::info("the pages of the earlier release match those of the other replicas");
    is_passed_ = true;
    return;
  }
  if (*segment != get_segment(step_.first_page)) step_ = {.first_page = get_first_page(*segment)};
  // A retry keeps the nonce, so that a slow reply still counts.
  const CopyPagesRequest request{
      .nonce = step_.own_pages ? step_.own_pages->nonce : context_.get_loop().generate_random(),
      .pages = {step_.first_page, get_last_page(*segment)}};
  is_reading_ = true;
  read_copied_pages(context_, database_, request, step_bytes_,
                    [this](Result<CopyPagesReply> pages) {
                      is_reading_ = false;
                      retry_tick_ = context_.get_tick_count() + kRetryTicks;
                      if (!pages) return;
                      if (step_.own_pages)
                        pages->last_page = std::min(pages->last_page, step_.own_pages->last_page);
                      request_pages(step_.own_pages.emplace(std::move(*pages)));
                    });
}

void LegacyPageCheck::request_pages(const CopyPagesReply& own_pages) {
  if (step_.matching_nodes.count() >= kQuorum - 1) {
    finish_step(own_pages.last_page);
    return;
  }
  for (const NodeId node : context_.get_placement().get_page_replicas(step_.first_page)) {
    if (node == context_.get_self() || step_.matching_nodes.test(get_node_index(node)) ||
        !progress_.get_consumed_entries({&node, 1}).includes(required_.value_or(Snapshot()))) {
      continue;
    }
    context_.send(node, CopyPagesRequest{.nonce = own_pages.nonce,
                                         .pages = {step_.first_page, own_pages.last_page}});
  }
}

void LegacyPageCheck::handle(NodeId sender, const CopyPagesReply& reply) {
  if (!step_.own_pages || reply.nonce != step_.own_pages->nonce) return;
  if (have_conflicting_pages(*step_.own_pages, reply)) {
    if (step_.conflicting_nodes.test(get_node_index(sender))) return;
    step_.conflicting_nodes.set(get_node_index(sender));
    spdlog::error("the pages of segment {} differ from those of node {}",
                  get_segment(step_.first_page), get_node_index(sender));
    return;
  }
  PageId& last_page = step_.own_pages->last_page;
  last_page = std::min(last_page, reply.last_page);
  step_.conflicting_nodes.reset(get_node_index(sender));
  step_.matching_nodes.set(get_node_index(sender));
  if (step_.matching_nodes.count() >= kQuorum - 1 && !is_reading_) finish_step(last_page);
}

void LegacyPageCheck::finish_step(PageId last_page) {
  step_ = {.first_page = get_next_page(last_page)};
  read_own_pages();
}

}  // namespace quorate
