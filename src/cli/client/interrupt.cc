#include "cli/client/interrupt.h"

#include <atomic>
#include <csignal>

namespace quorate::client {
namespace {

std::atomic<bool> is_interrupted = false;

}  // namespace

void install_interrupt_handler() {
  struct sigaction action = {};
  action.sa_handler = [](int /*signal_number*/) { is_interrupted = true; };
  action.sa_flags = SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    sigaction(signal_number, &action, nullptr);
  }
}

Result<void> check_for_interrupt() {
  if (is_interrupted) return make_error(ErrorCode::kQueryCanceled, "interrupted");
  return {};
}

}  // namespace quorate::client
