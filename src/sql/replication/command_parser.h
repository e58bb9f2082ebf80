#pragma once

// The commands of PostgreSQL's streaming replication protocol, which are not SQL.

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "sql/replication/output_plugin.h"

namespace quorate {

struct IdentifySystem {};

struct CreateSlot {
  enum class SnapshotUse : std::uint8_t { kExport, kUse, kNothing };

  std::string name;
  std::string plugin_name;
  bool is_temporary = false;
  SnapshotUse snapshot_use = SnapshotUse::kExport;
};

struct DropSlot {
  std::string name;
  bool waits = false;
};

struct StartReplication {
  std::string slot_name;
  Lsn start_lsn = 0;
  std::vector<PluginOption> options;
};

using ReplicationCommand = std::variant<IdentifySystem, CreateSlot, DropSlot, StartReplication>;

// Returns nullopt unless text starts with the name of a replication command.
Result<std::optional<ReplicationCommand>> parse_replication_command(std::string_view text);

}  // namespace quorate
