#pragma once

#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>
#include <initializer_list>

#include "base/check.h"
#include "platform/poller.h"
#include "runtime/file.h"

namespace quorate {

// Calls handler on the poller's thread whenever the process receives one of signals. Create it
// before the process starts other threads, which inherit the signal mask.
class SignalWatch {
 public:
  SignalWatch(Poller& poller, std::initializer_list<int> signals, Task handler)
      : signals_(block_signals(signals)),
        descriptor_(signalfd(-1, &signals_, SFD_CLOEXEC | SFD_NONBLOCK)),
        watch_(poller, descriptor_.get_number(), EPOLLIN,
               [this, handler = std::move(handler)]() mutable {
                 signalfd_siginfo signal{};
                 while (read(descriptor_.get_number(), &signal, sizeof signal) > 0) {
                   handler();
                 }
               }) {
    CHECK(watch_.get_status().has_value());
  }

  // Later signals have their default action.
  void unblock_signals() const { pthread_sigmask(SIG_UNBLOCK, &signals_, nullptr); }

 private:
  static sigset_t block_signals(std::initializer_list<int> signals) {
    sigset_t signal_set;
    sigemptyset(&signal_set);
    for (const int signal_number : signals) {
      sigaddset(&signal_set, signal_number);
    }
    pthread_sigmask(SIG_BLOCK, &signal_set, nullptr);
    return signal_set;
  }

  sigset_t signals_;
  FileDescriptor descriptor_;
  DescriptorWatch watch_;
};

}  // namespace quorate
