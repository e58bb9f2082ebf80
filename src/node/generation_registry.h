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
// from its peers and from its own file.
class GenerationRegistry final : public PeerAdmission {
 public:
  // Receives each node whose connection is no longer permitted.
  using ExclusionHandler = std::function<void(NodeId)>;

  GenerationRegistry(const NodeConfig& self, ExclusionHandler on_exclusion)
      : self_{self.id, self.generation}, on_exclusion_(std::move(on_exclusion)) {}

  // Loads the generations from path, if it exists, and stores later ones there.
  void attach_file(std::filesystem::path path);

  void record_config(const std::vector<NodeConfig>& nodes, const std::vector<NodeId>& removed_ids);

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
  struct Greeting;
  struct StoredEntries;

  [[nodiscard]] NodeGeneration get_generation(NodeId node) const;
  [[nodiscard]] std::vector<Entry> get_entries() const;
  [[nodiscard]] Result<void> check_generation(Entry process) const;
  [[nodiscard]] Result<void> check_is_listed(NodeId node) const;
  Result<void> load_entries(const std::filesystem::path& path);
  void merge_entries(const std::vector<Entry>& entries);
  void store_entries() const;

  Entry self_;
  ExclusionHandler on_exclusion_;
  std::optional<std::filesystem::path> path_;
  // Omits generation 0.
  std::map<NodeId, NodeGeneration> generations_;
  std::vector<NodeId> listed_ids_;
};

}  // namespace quorate
