#pragma once

#include <functional>
#include <memory>

#include "node/control.h"
#include "runtime/fiber.h"
#include "runtime/stream.h"

namespace quorate {

// Serves two HTTP resources: /metrics in Prometheus's text format, and /ready, whose status is 200
// if the node is ready and 503 otherwise.
class MetricsServer {
 public:
  MetricsServer(EventLoop& loop, std::unique_ptr<Listener> listener,
                std::function<NodeReport()> get_report);

  Result<void> start();

 private:
  Result<void> serve_request(Stream& stream);

  EventLoop& loop_;
  std::unique_ptr<Listener> listener_;
  std::function<NodeReport()> get_report_;
  std::size_t connection_count_ = 0;
  FiberGroup fibers_;
};

}  // namespace quorate
