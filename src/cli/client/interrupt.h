#pragma once

#include "base/result.h"

namespace quorate::client {

// Makes SIGINT, SIGTERM, SIGHUP and SIGPIPE request an orderly stop.
void install_interrupt_handler();

// Fails with kQueryCanceled once a stop has been requested.
Result<void> check_for_interrupt();

}  // namespace quorate::client
