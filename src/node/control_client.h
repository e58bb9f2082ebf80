#pragma once

#include <map>

#include "node/control.h"
#include "runtime/fiber.h"

namespace quorate {

// Makes control calls over connections that it keeps open. Belongs to the thread that creates it.
class ControlClient {
 public:
  explicit ControlClient(Credentials credentials);

  void set_credentials(Credentials credentials) { credentials_ = std::move(credentials); }

  // Makes the calls concurrently, and returns their results in order. Blocks for at most timeout,
  // which excludes stalls of this thread. While a call that has timed out is still pending, further
  // calls to its node fail at once.
  std::vector<Result<NodeReport>> call_nodes(const std::vector<ControlCall>& calls,
                                             Duration timeout);

  // Lets pending calls continue for this long.
  void sleep_for(Duration duration);

 private:
  struct Peer {
    std::optional<FramedStream> idle_stream;
    std::chrono::steady_clock::time_point last_reply_time;
    std::size_t pending_count = 0;
  };

  Result<NodeReport> call_node(const NodeConfig& node, std::string_view request, Duration timeout);
  void run_loop(Duration timeout, absl::FunctionRef<bool()> is_finished);

  Credentials credentials_;
  EpollEventLoop loop_{/*core_count=*/1};
  std::map<NodeId, Peer> peers_;
  FiberGroup fibers_;
};

// Returns whether error is a node's answer, and not a failure to obtain one.
[[nodiscard]] bool is_refusal(const Error& error);

Result<Credentials> load_control_credentials(const ClusterConfig& config);

}  // namespace quorate
