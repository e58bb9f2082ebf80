#pragma once

#include <functional>
#include <map>
#include <memory>

#include "node/control.h"
#include "runtime/fiber.h"
#include "runtime/stream.h"

namespace quorate {

// A further connection closes the oldest one.
inline constexpr std::size_t kMaxMetricsConnectionCount = 256;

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
  std::uint64_t accepted_count_ = 0;
  // The open connections, numbered in the order of their arrival.
  std::map<std::uint64_t, Stream*> streams_;
  FiberGroup fibers_;
};

}  // namespace quorate
