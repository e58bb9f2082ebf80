#include "tests/simulation/cluster/page_oracle.h"

#include "base/checksum.h"
#include "btree/search.h"
#include "page/redo.h"
#include "protocol/placement.h"
#include "tests/simulation/cluster/simulated_cluster.h"
#include "txn/feed/feed_format.h"

namespace quorate::simulation {
namespace {

// Initial trees have low numbers within their segment, and allocated pages have a high bit set.
bool is_initial_tree(PageId page) {
  return static_cast<std::uint64_t>(page) -
             static_cast<std::uint64_t>(get_first_page(get_segment(page))) <
         (1ULL << 40U);
}

// The commit marker of a committed spill stays, and is no larger than a tombstone.
bool is_spill_commit_marker(const Page& page) {
  return page.is_leaf() && page.get_entry_count() == 1 && page.get_key(0).empty();
}

}  // namespace

PageOracle::PageOracle(const Scheduler& scheduler, Duration silent_writer_timeout)
    : scheduler_(scheduler),
      silence_timeout_(silent_writer_timeout - silent_writer_timeout % kTickInterval) {}

void PageOracle::record_commit(Slot slot, const EntryHeader& header, const Record& record) {
  const Commit commit = {{slot, header.position.index}, &header.dependencies, record.redo};
  const auto [existing, is_new] =
      pages_[record.page].commits.emplace(record.base_version + 1, commit);
  CHECK(is_new, "two commits on version {} of page {:x}: index {} of log {} and index {} of log {}",
        record.base_version, static_cast<std::uint64_t>(record.page), existing->second.origin.index,
        existing->second.origin.slot, header.position.index, slot);
}

void PageOracle::record_request(NodeId requester, const PageRequest& request) {
  requests_[{requester, request.nonce}] = request;
  first_hold_indexes_.try_emplace({requester, request.nonce}, listing_holds_.size());
}

void PageOracle::record_hold(NodeId sender, const SnapshotHold& hold) {
  record_release(hold.snapshot);
  if (hold.age_ticks > 0 || hold.later_snapshots.empty()) return;
  listing_holds_.emplace_back(sender, hold);
  listed_horizon_.unite(hold.later_snapshots.back());
}

void PageOracle::record_start(NodeId replica) {
  silences_[replica].fill({.start_time = scheduler_.get_time()});
}

void PageOracle::record_delivery(NodeId replica, const Message& message) {
  const Time now = scheduler_.get_time();
  if (const auto* const heartbeat = std::get_if<Heartbeat>(&message)) {
    WriterSilence& silence = silences_.at(replica).at(heartbeat->slot);
    silence = {.start_time = now, .has_heartbeat = true, .collectable = get_collectable(silence)};
  } else if (const auto* const hold = std::get_if<SnapshotHold>(&message)) {
    // A replica that has restarted learns the length of the silence from its peers.
    WriterSilence& silence = silences_.at(replica).at(hold->slot);
    if (silence.has_heartbeat) return;
    silence.start_time =
        std::min(silence.start_time, now - kTickInterval * static_cast<int>(hold->age_ticks));
  }
}

const Snapshot& PageOracle::get_collectable(const WriterSilence& silence) const {
  return scheduler_.get_time() - silence.start_time >= silence_timeout_ ? listed_horizon_
                                                                        : silence.collectable;
}

Snapshot PageOracle::get_collectable(NodeId replica, PageId page, Slot slot) const {
  Snapshot collectable = get_collectable(silences_.at(replica).at(slot));
  const auto copied = copied_collectables_.find({replica, page, slot});
  if (copied != copied_collectables_.end()) collectable.unite(copied->second);
  return collectable;
}

void PageOracle::record_copy(NodeId source, NodeId destination, const CopyPagesReply& reply) {
  for (const CopiedPage& copied : reply.pages) {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      const Snapshot collectable = get_collectable(source, copied.page, slot);
      if (collectable == Snapshot()) continue;
      copied_collectables_[{destination, copied.page, slot}].unite(collectable);
    }
  }
}

void PageOracle::record_reply(NodeId replica, NodeId requester, const PageReply& reply) {
  const PageRequest& request = requests_.at({requester, reply.nonce});
  if (reply.status == PageReplyStatus::kSnapshotTooOld) {
    // A delayed request can be for a snapshot that its writer has since omitted from a hold.
    Snapshot released = horizon_;
    if (!is_storage_node(requester)) {
      released.unite(get_collectable(replica, request.page, get_slot(requester)));
    }
    for (const auto& [sender, hold] :
         std::span(listing_holds_).subspan(first_hold_indexes_.at({requester, reply.nonce}))) {
      const auto next = std::ranges::find_if(hold.later_snapshots, [&](const Snapshot& listed) {
        return listed.includes(request.snapshot);
      });
      if (sender == requester && hold.snapshot != request.snapshot &&
          next != hold.later_snapshots.end())
        released.unite(*next);
    }
    const auto supersedes = [&](const auto& commit) {
      return released.includes(commit.second.origin) &&
             !request.snapshot.includes(commit.second.origin);
    };
    CHECK(std::ranges::any_of(pages_[request.page].commits, supersedes),
          "node {} lacks a version of page {:x} that no writer has released",
          get_node_index(replica), static_cast<std::uint64_t>(request.page));
  }
  if (reply.status != PageReplyStatus::kFound) return;
  // Different redo can build the same page.
  Page page;
  CHECK(apply_redo(page, reply.image), "node {} served an invalid image", get_node_index(replica));
  pages_[request.page].replies.emplace(
      reply.version,
      Reply{replica, request.snapshot, reply.origin, compute_checksum(encode_page_image(page))});
}

void PageOracle::check_replies() const {
  for (const auto& [id, history] : pages_) {
    check_page(id, history);
  }
}

std::vector<PageId> PageOracle::find_leaked_pages(std::vector<TreeId> created_trees) const {
  std::vector<PageId> reachable = std::move(created_trees);
  std::map<PageId, Page> unvisited;
  for (const auto& [id, history] : pages_) {
    Page page;
    for (const auto& [version, commit] : history.commits) {
      CHECK(apply_redo(page, commit.redo));
    }
    // The first leaves of a lane of the change feed are freed, but its root names the last.
    if (!history.commits.empty() && id >= get_lane_root(0, 0) && id < get_lane_root(kSlotCount, 0))
      reachable.insert(reachable.end(),
                       {page.get_right_sibling(), decode<PageId>(page.get_value(0)).value()});
    if (history.commits.empty() || is_freed(page) || is_spill_commit_marker(page)) continue;
    unvisited.emplace(id, page);
    if (is_initial_tree(id)) reachable.push_back(id);
  }
  while (!reachable.empty()) {
    const auto visited = unvisited.extract(reachable.back());
    reachable.pop_back();
    if (!visited) continue;
    const Page& page = visited.mapped();
    reachable.push_back(page.get_right_sibling());
    for (std::size_t index = 0; !page.is_leaf() && index < page.get_entry_count(); ++index) {
      reachable.push_back(get_child(page, index).value());
    }
  }
  std::vector<PageId> leaked;
  std::ranges::transform(unvisited, std::back_inserter(leaked),
                         [](const auto& entry) { return entry.first; });
  return leaked;
}

void PageOracle::check_page(PageId id, const PageHistory& history) {
  const auto page_number = static_cast<std::uint64_t>(id);
  CHECK(history.replies.upper_bound(history.commits.size()) == history.replies.end(),
        "a version of page {:x} above {} was served but never committed", page_number,
        history.commits.size());
  Page page;
  EntryId origin;
  for (PageVersion version = 0;; ++version) {
    const auto next = history.commits.upper_bound(version);
    const bool is_last = next == history.commits.end();
    for (auto [entry, end] = history.replies.equal_range(version); entry != end; ++entry) {
      const Reply& reply = entry->second;
      CHECK(reply.snapshot.includes(origin) &&
                (is_last || !reply.snapshot.includes(next->second.origin)),
            "node {} served version {} of page {:x} for a snapshot that has another version",
            get_node_index(reply.replica), version, page_number);
      CHECK(encode(reply.origin) == encode(origin) &&
                reply.image_checksum == compute_checksum(encode_page_image(page)),
            "node {} served a wrong image or origin of version {} of page {:x}",
            get_node_index(reply.replica), version, page_number);
    }
    if (is_last) return;
    const Commit& commit = next->second;
    const bool follows_base = commit.origin.slot == origin.slot
                                  ? commit.origin.index >= origin.index
                                  : commit.dependencies->includes(origin);
    CHECK(next->first == version + 1 && follows_base && apply_redo(page, commit.redo),
          "version {} of page {:x} does not follow from its base", next->first, page_number);
    origin = commit.origin;
  }
}

}  // namespace quorate::simulation
