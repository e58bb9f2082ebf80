#include "txn/locks/lock_table.h"

#define XXH_INLINE_ALL
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/checksum.h"
#include "base/codec.h"
#include "btree/tree_cursor.h"
#include "txn/internal_trees.h"

namespace quorate {
namespace {

// Leaves room for the requests that go ahead of a waiting one.
constexpr std::uint64_t kPositionStep = std::uint64_t{1} << 20U;

TreeId get_lock_tree(std::uint64_t index) {
  return TreeId{static_cast<std::uint64_t>(kFirstLockTree) + index};
}

// Several trees keep the requests for different names from conflicting on one leaf.
TreeId get_lock_tree(const LockName& name) {
  return get_lock_tree(compute_checksum(encode(name)) % kLockTreeCount);
}

KeyRange get_queue_range(const LockName& name) {
  return {encode(name), encode(name) + '\xff'};
}

std::string make_request_key(const LockRequest& request) {
  return fmt::format("{}{:016x}{}{}", encode(request.name), request.position,
                     encode(request.owner.writer_epoch), encode(request.serial_number));
}

// visit returns whether the scan continues.
Result<void> scan_requests(Transaction& transaction, TreeId tree, KeyRange range, ReadMode mode,
                           absl::FunctionRef<bool(const LockRequest&)> visit) {
  const std::unique_ptr<Cursor> cursor =
      transaction.scan(tree, std::move(range), ScanDirection::kForward, mode);
  while (TRY(cursor->advance())) {
    if (!visit(TRY(decode<LockRequest>(cursor->get_value())))) break;
  }
  return {};
}

// Which owners hold locks, and where each waits.
struct WaitGraph {
  explicit WaitGraph(std::span<const LockQueue> queues) {
    for (const std::span<const LockRequest> queue : queues) {
      for (std::size_t index = 0; index < queue.size(); ++index) {
        if (is_blocked(queue[index], queue.first(index))) {
          waits.emplace(queue[index].owner, queue.first(index + 1));
        } else {
          holders.insert(queue[index].owner);
        }
      }
    }
  }

  std::set<LockOwner> holders;
  // Each value is a queue up to and including the request that waits.
  std::multimap<LockOwner, std::span<const LockRequest>> waits;
};

}  // namespace

LockName make_row_lock_name(std::uint32_t relation_id, std::string_view row_key) {
  return {.relation_id = relation_id, .key = XXH3_64bits(row_key.data(), row_key.size())};
}

Result<bool> has_lock_request(TreeReader& view, const LockName& name,
                              absl::FunctionRef<void(TreeId, const PageHandle&)> observe_leaf) {
  const TreeId tree = get_lock_tree(name);
  return TreeCursor(view, tree, get_queue_range(name), ScanDirection::kForward)
      .advance([&](const PageHandle& leaf) { observe_leaf(tree, leaf); });
}

Result<LockQueue> read_lock_queue(Transaction& transaction, const LockName& name, ReadMode mode) {
  LockQueue queue;
  TRY(scan_requests(transaction, get_lock_tree(name), get_queue_range(name), mode,
                    [&](const LockRequest& request) {
                      queue.push_back(request);
                      return true;
                    }));
  return queue;
}

Result<void> validate_lock_queue(Transaction& transaction, const LockName& name) {
  const std::unique_ptr<Cursor> cursor = transaction.scan(
      get_lock_tree(name), get_queue_range(name), ScanDirection::kForward, ReadMode::kValidated);
  while (TRY(cursor->advance())) {
  }
  return {};
}

Result<std::optional<LockRequest>> read_last_request(Transaction& transaction,
                                                     const LockName& name) {
  const auto cursor = transaction.scan(get_lock_tree(name), get_queue_range(name),
                                       ScanDirection::kBackward, ReadMode::kValidated);
  if (!TRY(cursor->advance())) return std::nullopt;
  return TRY(decode<LockRequest>(cursor->get_value()));
}

Result<std::vector<LockQueue>> read_all_lock_queues(Transaction& transaction) {
  std::vector<LockQueue> queues;
  for (std::uint64_t index = 0; index < kLockTreeCount; ++index) {
    TRY(scan_requests(transaction, get_lock_tree(index), {}, ReadMode::kSnapshot,
                      [&](const LockRequest& request) {
                        if (queues.empty() || queues.back().back().name != request.name)
                          queues.emplace_back();
                        queues.back().push_back(request);
                        return true;
                      }));
  }
  return queues;
}

Result<std::vector<LockRequest>> read_blockers(Transaction& transaction, const LockRequest& request,
                                               std::size_t max_count) {
  std::vector<LockRequest> blockers;
  TRY(scan_requests(transaction, get_lock_tree(request.name),
                    {encode(request.name), make_request_key(request)}, ReadMode::kSnapshot,
                    [&](const LockRequest& earlier) {
                      if (earlier.conflicts_with(request)) blockers.push_back(earlier);
                      return blockers.size() < max_count;
                    }));
  return blockers;
}

bool is_blocked(const LockRequest& request, std::span<const LockRequest> earlier_requests) {
  return std::ranges::any_of(earlier_requests, [&](const LockRequest& earlier) {
    return earlier.conflicts_with(request);
  });
}

std::span<const LockRequest> assign_position(LockRequest& request,
                                             std::span<const LockRequest> queue) {
  if (std::ranges::count(queue, request.owner, &LockRequest::owner) == 0) {
    request.position = queue.empty() ? 0 : queue.back().position + kPositionStep;
    return queue;
  }
  std::size_t last_granted_index = queue.size() - 1;
  while (is_blocked(queue[last_granted_index], queue.first(last_granted_index))) {
    --last_granted_index;
  }
  request.position = queue[last_granted_index].position + 1;
  // Another holder's waiting request can have the same position.
  return {queue.begin(),
          std::ranges::lower_bound(queue, make_request_key(request), {}, make_request_key)};
}

Result<void> insert_lock_request(Transaction& transaction, const LockRequest& request) {
  return transaction.put(get_lock_tree(request.name), make_request_key(request), encode(request));
}

Result<void> erase_lock_request(Transaction& transaction, const LockRequest& request) {
  const TreeId tree = get_lock_tree(request.name);
  const std::string key = make_request_key(request);
  // A holder's upgrade goes directly ahead of the first waiting request, which is exclusive. A
  // snapshot without that request must have the upgrade, or it would show a grant to the shared
  // ones behind it.
  if (request.position > 0 && request.mode == LockMode::kExclusive) {
    TRY(transaction
            .scan(tree, {encode(request.name), key}, ScanDirection::kBackward, ReadMode::kValidated)
            ->advance());
  }
  // If the outcome of the insertion is unknown, it now precedes this transaction or never commits.
  if (!TRY(transaction.erase(tree, key))) TRY(transaction.get(tree, key, ReadMode::kExclusive));
  return {};
}

bool is_deadlock_victim(std::span<const LockQueue> queues, const LockOwner& owner) {
  WaitGraph graph(queues);
  if (!graph.holders.contains(owner)) return false;
  // By the first request of a queue, the number of its requests whose owners have been reached.
  std::map<const LockRequest*, std::size_t> reached_counts;
  std::vector<LockOwner> pending = {owner};
  while (!pending.empty()) {
    const auto wait = graph.waits.extract(pending.back());
    if (!wait) {
      pending.pop_back();
      continue;
    }
    const std::span<const LockRequest> requests = wait.mapped();
    const LockRequest& waiting = requests.back();
    std::size_t& reached_count = reached_counts[requests.data()];
    for (const LockRequest& earlier : requests.subspan(std::min(reached_count, requests.size()))) {
      if (!earlier.conflicts_with(waiting)) continue;
      if (earlier.owner == owner) return true;
      if (earlier.owner < owner || !graph.holders.contains(earlier.owner)) {
        pending.push_back(earlier.owner);
      }
    }
    if (waiting.mode == LockMode::kExclusive && waiting.owner != owner) {
      reached_count = std::max(reached_count, requests.size());
    }
  }
  return false;
}

}  // namespace quorate
