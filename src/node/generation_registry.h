#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>

#include "node/control.h"
#include "platform/tcp_network.h"

namespace quorate {

// Refuses connections with removed nodes, and with processes whose identity was given to another
// machine. It knows the highest generation of each node from the cluster file, from commands,
// from its peers and from its own file. A peer that lacks one of this node's forced restarts may
// have a disk of a discarded history, so only the generations of its cluster file count.
class GenerationRegistry final : public PeerAdmission {
 public:
  // Receives each node whose connection is no longer permitted.
  using ExclusionHandler = std::function<void(NodeId)>;

  GenerationRegistry(const NodeConfig& self, ExclusionHandler on_exclusion)
      : self_{self.id, self.generation}, on_exclusion_(std::move(on_exclusion)) {}

  // Loads the generations from path, if it exists, and stores later ones there.
  void attach_file(std::filesystem::path path);

  // Call it periodically. It has no effect unless the last write of that file has failed.
  void retry_failed_write();

  void record_config(const std::vector<NodeConfig>& nodes, const std::vector<NodeId>& removed_ids);

  // Call it at the start and after each change. is_history_own is whether the node had a WAL at its
  // start. Otherwise it forgets what it has learned from the peers that lack one of the restarts.
  void record_forced_restarts(const ForcedRestartList& list, bool is_history_own);

  [[nodiscard]] std::vector<KnownNode> get_known_nodes() const;

  // Fails if this process itself is excluded.
  [[nodiscard]] Result<void> check_self() const { return check_generation(self_); }

  [[nodiscard]] std::string create_greeting() const override;
  Result<void> admit_peer(NodeId peer, std::string_view greeting) override;

 private:
  struct Entry {
    NodeId node{};
    NodeGeneration generation = 0;
  };
  struct Greeting {
    NodeGeneration sender_generation = 0;
    std::vector<Entry> configured_entries;
    std::vector<Entry> entries;
    std::vector<std::uint64_t> forced_restart_ids;
  };
  struct StoredEntries;

  [[nodiscard]] NodeGeneration get_generation(NodeId node) const;
  [[nodiscard]] std::vector<Entry> get_entries() const;
  [[nodiscard]] Result<void> check_generation(Entry process) const;
  [[nodiscard]] Result<void> check_is_listed(NodeId node) const;
  Result<void> load_entries(const std::filesystem::path& path);
  void merge_entries(const std::vector<Entry>& entries);
  void merge_greeting(const Greeting& greeting);
  void store_entries();

  Entry self_;
  ExclusionHandler on_exclusion_;
  std::optional<std::filesystem::path> path_;
  bool has_failed_write_ = false;
  // Omits generation 0.
  std::map<NodeId, NodeGeneration> generations_;
  std::vector<NodeId> listed_ids_;
  // Those of the last record_config.
  std::vector<Entry> configured_entries_;
  std::vector<std::uint64_t> forced_restart_ids_;
  // The last one of each peer.
  std::map<NodeId, Greeting> greetings_;
};

}  // namespace quorate
