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

void FaultyNetwork::handle_message(NodeId sender, std::string_view message) {
  if (!get_faults(sender).drops_incoming) receiver_->handle_message(sender, message);
}

void FaultyNetwork::handle_long_transfer(NodeId peer) {
  if (!get_faults(peer).drops_incoming) receiver_->handle_long_transfer(peer);
}

void FaultyNetwork::handle_disconnect(NodeId peer) {
  if (!get_faults(peer).drops_incoming) receiver_->handle_disconnect(peer);
}

void FaultyNetwork::send(NodeId destination, std::string_view message) {
  Link& link = links_[destination];
  if (link.faults.drops_outgoing) return;
  if (link.faults.send_delay == Duration::zero()) {
    network_.send(destination, message);
    return;
  }
  if (link.delayed_bytes + link.batch.size() >= kMaxDelayedBytes) return;
  if (link.batch.empty()) {
    loop_.defer([this, destination] { schedule_batch(destination, links_[destination]); });
  }
  encode_to(link.batch, message);
}

void FaultyNetwork::schedule_batch(NodeId destination, Link& link) {
  link.delayed_bytes += link.batch.size();
  loop_.schedule(link.faults.send_delay,
                 [this, destination, &link, batch = std::exchange(link.batch, {})] {
                   link.delayed_bytes -= batch.size();
                   Decoder decoder(batch);
                   for (std::string_view message; decoder.read(message);) {
                     network_.send(destination, message);
                   }
                 });
}

}  // namespace quorate
