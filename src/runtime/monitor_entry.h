#pragma once

#include "runtime/monitor.h"

namespace quorate {

// Makes the current fiber hold monitor, until an enclosing MonitorScope ends. While another thread
// holds it, the fiber is suspended, and its thread blocks only when it has little else to do.
void enter_monitor(Monitor& monitor);

// A MonitorScope that takes the monitor by enter_monitor.
class SuspendingMonitorScope : MonitorScope {
 public:
  explicit SuspendingMonitorScope(Monitor& monitor) : MonitorScope(Monitor::find_held()) {
    enter_monitor(monitor);
  }
};

}  // namespace quorate
