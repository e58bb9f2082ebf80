#include "node/generation_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "runtime/file.h"

namespace quorate {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr NodeGeneration kRemovedGeneration = kMaxNodeGeneration + 1;

}  // namespace

struct GenerationRegistry::StoredEntries {
  std::uint32_t format_version = kFormatVersion;
  std::vector<Entry> entries;
  // Of the encoded entries.
  std::uint32_t checksum = 0;
};

void GenerationRegistry::attach_file(std::filesystem::path path) {
  if (const Result<void> result = load_entries(path); !result) {
    spdlog::warn("ignoring {}, which the peers will restore: {}", path.native(),
                 result.error()->message);
  }
  path_ = std::move(path);
}

Result<void> GenerationRegistry::load_entries(const std::filesystem::path& path) {
  if (!TRY(probe_path(path))) return {};
  const std::string contents = TRY(read_whole_file(path));
  const StoredEntries stored = TRY(decode<StoredEntries>(contents));
  if (stored.format_version != kFormatVersion ||
      stored.checksum != compute_checksum(encode(stored.entries))) {
    return make_error(ErrorCode::kDataCorrupted, "wrong format version or checksum");
  }
  merge_entries(stored.entries);
  return {};
}

void GenerationRegistry::store_entries() {
  if (!path_) return;
  StoredEntries stored{.entries = get_entries()};
  stored.checksum = compute_checksum(encode(stored.entries));
  const Result<void> result = replace_file(*path_, encode(stored));
  if (!result && !has_failed_write_) spdlog::error("{}", result.error()->message);
  has_failed_write_ = !result;
}

void GenerationRegistry::retry_failed_write() {
  if (has_failed_write_) store_entries();
}

void GenerationRegistry::record_config(const std::vector<NodeConfig>& nodes,
                                       const std::vector<NodeId>& removed_ids) {
  std::vector<Entry> entries;
  listed_ids_.clear();
  for (const NodeConfig& node : nodes) {
    listed_ids_.push_back(node.id);
    entries.push_back({node.id, node.generation});
  }
  for (const NodeId node : removed_ids) {
    entries.push_back({node, kRemovedGeneration});
  }
  merge_entries(entries);
  configured_entries_ = std::move(entries);
}

void GenerationRegistry::record_forced_restarts(const ForcedRestartList& list,
                                                bool is_history_own) {
  std::vector<std::uint64_t> ids;
  std::ranges::transform(list.restarts, std::back_inserter(ids), &ForcedRestart::id);
  if (std::exchange(forced_restart_ids_, ids) == ids || is_history_own) return;
  generations_.clear();
  merge_entries(configured_entries_);
  for (const auto& [peer, greeting] : greetings_) {
    merge_greeting(greeting);
  }
  store_entries();
}

void GenerationRegistry::merge_greeting(const Greeting& greeting) {
  const bool has_own_restarts =
      std::ranges::mismatch(forced_restart_ids_, greeting.forced_restart_ids).in1 ==
      forced_restart_ids_.end();
  merge_entries(has_own_restarts ? greeting.entries : greeting.configured_entries);
}

void GenerationRegistry::merge_entries(const std::vector<Entry>& entries) {
  std::vector<NodeId> excluded_nodes;
  for (const auto& [node, generation] : entries) {
    if (get_node_index(node) >= kNodeIdLimit || generation <= get_generation(node)) continue;
    generations_[node] = generation;
    excluded_nodes.push_back(node);
  }
  if (excluded_nodes.empty()) return;
  if (const Result<void> result = check_self(); !result) {
    spdlog::error("this process takes no further part: {}", result.error()->message);
    excluded_nodes.insert(excluded_nodes.end(), listed_ids_.begin(), listed_ids_.end());
    for (const auto& [peer, greeting] : greetings_) {
      excluded_nodes.push_back(peer);
    }
  }
  std::ranges::for_each(excluded_nodes, on_exclusion_);
  store_entries();
}

NodeGeneration GenerationRegistry::get_generation(NodeId node) const {
  const auto entry = generations_.find(node);
  return entry == generations_.end() ? 0 : entry->second;
}

std::vector<GenerationRegistry::Entry> GenerationRegistry::get_entries() const {
  std::vector<Entry> entries;
  entries.reserve(generations_.size());
  for (const auto& [node, generation] : generations_) {
    entries.push_back({node, generation});
  }
  return entries;
}

std::vector<KnownNode> GenerationRegistry::get_known_nodes() const {
  std::map<NodeId, NodeGeneration> generations = generations_;
  for (const NodeId node : listed_ids_) {
    generations.try_emplace(node);
  }
  std::vector<KnownNode> nodes;
  nodes.reserve(generations.size());
  for (const auto& [node, generation] : generations) {
    nodes.push_back({node, generation, generation == kRemovedGeneration});
  }
  return nodes;
}

Result<void> GenerationRegistry::check_generation(Entry process) const {
  const NodeGeneration generation = get_generation(process.node);
  if (process.generation >= generation) return {};
  if (generation == kRemovedGeneration) {
    return make_error(ErrorCode::kConfigFileError, "node {} was removed from the cluster",
                      get_node_index(process.node));
  }
  return make_error(
      ErrorCode::kConfigFileError,
      "node {} was declared dead at generation {}, and its id belongs to generation {}",
      get_node_index(process.node), process.generation, generation);
}

// Storage ids are allocated in ascending order, so a gap is a removal, even in a cluster file that
// predates removed_ids. A gap can also be an editing mistake, so it is neither stored nor sent.
Result<void> GenerationRegistry::check_is_listed(NodeId node) const {
  if (node < get_node_id(NodeRole::kStorage, 0) || std::ranges::count(listed_ids_, node) > 0 ||
      std::ranges::all_of(listed_ids_, [&](NodeId listed) { return listed < node; })) {
    return {};
  }
  return make_error(ErrorCode::kConfigFileError,
                    "node {} counts as removed, because the cluster file omits it and lists a "
                    "higher id",
                    get_node_index(node));
}

std::string GenerationRegistry::create_greeting() const {
  return encode(
      Greeting{self_.generation, configured_entries_, get_entries(), forced_restart_ids_});
}

Result<void> GenerationRegistry::admit_peer(NodeId peer, std::string_view greeting) {
  const Greeting decoded = TRY(decode<Greeting>(greeting));
  greetings_[peer] = decoded;
  merge_greeting(decoded);
  TRY(check_self());
  TRY(check_generation({peer, decoded.sender_generation}));
  return check_is_listed(peer);
}

}  // namespace quorate
