#include "runtime/faulty_network.h"

#include "base/codec.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxDelayedBytes = std::size_t{64} << 20U;

}  // namespace

void FaultyNetwork::set_receiver(MessageReceiver& receiver) {
  receiver_ = &receiver;
  network_.set_receiver(*this);
}

void FaultyNetwork::send(NodeId destination, std::string_view message) {
  submit(destination, message, /*is_lazy=*/false);
}

void FaultyNetwork::send_lazily(NodeId destination, std::string_view message) {
  submit(destination, message, /*is_lazy=*/true);
}

void FaultyNetwork::handle_message(NodeId sender, std::string_view message) {
  if (!get_faults(sender).drops_incoming) receiver_->handle_message(sender, message);
}

void FaultyNetwork::handle_disconnect(NodeId peer) {
  if (!get_faults(peer).drops_incoming) receiver_->handle_disconnect(peer);
}

void FaultyNetwork::submit(NodeId destination, std::string_view message, bool is_lazy) {
  Link& link = links_[destination];
  if (link.faults.drops_outgoing) return;
  if (link.faults.send_delay == Duration::zero()) {
    forward(destination, message, is_lazy);
    return;
  }
  if (link.delayed_bytes + link.batch.size() >= kMaxDelayedBytes) return;
  if (link.batch.empty()) {
    loop_.defer([this, destination] { schedule_batch(destination, links_[destination]); });
  }
  encode_to(link.batch, message);
  link.is_batch_lazy = link.is_batch_lazy && is_lazy;
}

void FaultyNetwork::schedule_batch(NodeId destination, Link& link) {
  link.delayed_bytes += link.batch.size();
  loop_.schedule(link.faults.send_delay,
                 [this, destination, &link, batch = std::exchange(link.batch, {}),
                  is_lazy = std::exchange(link.is_batch_lazy, true)] {
                   link.delayed_bytes -= batch.size();
                   Decoder decoder(batch);
                   for (std::string_view message; decoder.read(message);) {
                     forward(destination, message, is_lazy);
                   }
                 });
}

void FaultyNetwork::forward(NodeId destination, std::string_view message, bool is_lazy) {
  if (is_lazy) {
    network_.send_lazily(destination, message);
  } else {
    network_.send(destination, message);
  }
}

}  // namespace quorate
