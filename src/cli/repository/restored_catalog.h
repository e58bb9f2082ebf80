#pragma once

#include "node/control_client.h"
#include "protocol/placement.h"

namespace quorate {

// Returns whether the catalog has a role named role_name. Requires that the storage nodes of config
// have executed CloseLogs, and not yet FinishRestore.
Result<bool> has_restored_role(ControlClient& client, const ClusterConfig& config,
                               const Placement& placement, std::string_view role_name);

}  // namespace quorate
