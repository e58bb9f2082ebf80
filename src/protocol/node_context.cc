#include "protocol/node_context.h"

#include <spdlog/spdlog.h>

namespace quorate {
namespace {

constexpr std::size_t kRetainedBufferBytes = std::size_t{4} << 20U;

}  // namespace

NodeContext::NodeContext(Topology topology, NodeId self, EventLoop& loop, Network& network)
    : placement_(std::move(topology)),
      self_(self),
      process_(ProcessId{loop.generate_random() | 1U}),
      loop_(loop),
      network_(network) {}

void NodeContext::start_ticking(Task tick) {
  tick();
  loop_.schedule(kTickInterval, [this, tick = std::move(tick)]() mutable {
    ++tick_count_;
    start_ticking(std::move(tick));
  });
}

void NodeContext::send(std::span<const NodeId> destinations, const Message& message) {
  if (destinations.empty()) return;
  buffer_.clear();
  encode_to(buffer_, message);
  for (const NodeId destination : destinations) {
    network_.send(destination, buffer_);
  }
  if (buffer_.capacity() > kRetainedBufferBytes) std::string().swap(buffer_);
}

std::optional<Message> decode_message(NodeId sender, std::string_view encoded) {
  Result<Message> message = decode<Message>(encoded);
  if (message) return std::move(*message);
  spdlog::error("invalid message from node {}: {}", get_node_index(sender),
                message.error()->message);
  return std::nullopt;
}

}  // namespace quorate
