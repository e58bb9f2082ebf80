#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "sql/session/session_state.h"

namespace quorate {

// What a connection with replication=database has besides its SessionState.
struct ReplicationConnection {
  std::string client_address;
  // In the representation of timestamptz.
  std::int64_t start_time = 0;
  // That of CREATE_REPLICATION_SLOT, until the next query.
  std::shared_ptr<const OpenSnapshot> exported_snapshot;
};

// Executes text, which is a replication command or SQL.
Result<void> execute_replication_query(SessionState& session, ReplicationConnection& connection,
                                       std::string_view text);

}  // namespace quorate
