#pragma once

#include <functional>

#include "sql/replication/command_parser.h"
#include "txn/feed/replication_slots.h"

namespace quorate {

// Executes START_REPLICATION: sends the changes of a slot to the client, and stores the positions
// that it confirms, until it ends the stream. consumer describes the client. record_reply is called
// at the start and for each message of the client.
Result<void> stream_changes(SessionContext& context, const StartReplication& command,
                            ConsumerStatus consumer, std::function<void()> record_reply);

}  // namespace quorate
