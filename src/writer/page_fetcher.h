#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "protocol/replica_ranking.h"
#include "writer/page_cache.h"
#include "writer/recent_writes.h"
#include "writer/wait_list.h"

namespace quorate {

struct PageFetch {
  // Set when the fetch ends. kSnapshotTooOld, kDataCorrupted and kUnavailable are the failures.
  std::optional<Result<CommittedPage>> result;
  // Set if a replica has the page with redo that does not apply: its version, and an image that
  // lacks that redo and all later redo.
  std::optional<CommittedPage> partial_page;
  WaitList on_result;
};

// Reads pages from storage: from one replica, then from the next whenever a reply is overdue.
class PageFetcher {
 public:
  PageFetcher(NodeContext& context, const ReplicaRanking& ranking, PageCache& cache,
              const RecentWrites& recent_writes)
      : context_(context), ranking_(ranking), cache_(cache), recent_writes_(recent_writes) {}

  // Reads page as of snapshot, for the caller alone.
  std::shared_ptr<PageFetch> fetch(PageId page, const Snapshot& snapshot);

  // Reads page into the cache, or joins the load in progress. applied is the cache's snapshot.
  std::shared_ptr<PageFetch> load(PageId page, const Snapshot& applied);

  // Call when the cache is cleared. The loads in progress become plain fetches.
  void detach_loads() { loads_.clear(); }

  void handle(NodeId sender, const PageReply& reply);

 private:
  using SendTime = std::pair<NodeId, MonotonicTime>;

  struct Request {
    PageRequest message;
    std::shared_ptr<PageFetch> fetch;
    MonotonicTime start_time;
    // Of the first request to each replica.
    absl::InlinedVector<SendTime, kReplicaCount> send_times;
    // Spreads the first tries over the nearest replicas.
    std::size_t first_rank = 0;
    std::size_t try_count = 0;
    // The replicas that were asked in the current cycle over all six.
    NodeSet tried_replicas;
    std::size_t too_old_count = 0;
    // The replicas that have no version of the page.
    NodeSet absent_replicas;
    bool has_damaged_replica = false;
  };
  using Requests = std::map<Nonce, Request>;

  NodeId choose_next_replica(Request& request) const;
  void send_request(Requests::iterator request);
  void finish(Requests::iterator request, Result<CommittedPage> result);

  NodeContext& context_;
  const ReplicaRanking& ranking_;
  PageCache& cache_;
  const RecentWrites& recent_writes_;
  Requests requests_;
  absl::flat_hash_map<PageId, std::shared_ptr<PageFetch>> loads_;
  Duration mean_latency_{};
};

}  // namespace quorate
