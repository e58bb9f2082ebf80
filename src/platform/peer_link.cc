#include "platform/peer_link.h"

#include <absl/cleanup/cleanup.h>

#include "base/check.h"
#include "base/codec.h"
#include "base/probe.h"

namespace quorate {
namespace {

// The queue limit, one more message, and that message's size prefix.
constexpr std::size_t kMaxFrameBytes = PeerLink::kMaxQueuedBytes + kMaxMessageBytes + 8;

}  // namespace

Result<void> deliver_messages(std::string_view payload, NodeId sender, MessageReceiver& receiver) {
  for (Decoder decoder(payload); !decoder.is_at_end();) {
    std::string_view message;
    if (!decoder.read(message)) {
      return make_error(ErrorCode::kProtocolViolation, "malformed frame of {} bytes",
                        payload.size());
    }
    receiver.handle_message(sender, message);
  }
  return {};
}

// Shared by the fibers that read and write it.
struct PeerLink::Connection {
  Connection(FramedStream connected_stream, MessageReceiver& message_receiver)
      : stream(std::move(connected_stream)), receiver(message_receiver) {}

  void close(Error cause) {
    if (!close_cause) close_cause = std::move(cause);
    stream.get_stream().close();
    writer.notify();
  }

  FramedStream stream;
  MessageReceiver& receiver;
  Waiter writer;
  std::optional<Error> close_cause;
  std::uint64_t byte_count_at_last_tick = 0;
  bool has_frame_since_tick = false;
  int silent_tick_count = 0;
};

void PeerLink::send(std::string_view message) {
  CHECK(message.size() <= kMaxMessageBytes, "message of {} bytes", message.size());
  if (queue_.get_payload_size() >= kMaxQueuedBytes) {
    PROBE("network.queue_full");
    return;
  }
  queue_.append_message(message);
  request_frame();
}

void PeerLink::request_frame() {
  if (std::exchange(is_frame_requested_, true)) return;
  loop_.defer_output([this] {
    if (connection_ != nullptr) connection_->writer.notify();
  });
}

Error PeerLink::serve(FramedStream stream, FiberGroup& fibers, MessageReceiver& receiver) {
  if (connection_ != nullptr) {
    PROBE("network.connection_replaced");
    disconnect("the peer reconnected");
  }
  const auto connection = std::make_shared<Connection>(std::move(stream), receiver);
  connection_ = connection.get();
  const absl::Cleanup detach = [&] {
    if (connection_ == connection.get()) connection_ = nullptr;
  };
  fibers.spawn([this, connection] { write_frames(*connection); });
  connection->close(read_frames(*connection, receiver).error());
  return *connection->close_cause;
}

void PeerLink::disconnect(std::string_view cause) {
  if (connection_ == nullptr) return;
  if (!connection_->close_cause) connection_->receiver.handle_local_close(peer_);
  connection_->close(make_error(ErrorCode::kConnectionFailure, "{}", cause).value());
}

Result<void> PeerLink::read_frames(Connection& connection, MessageReceiver& receiver) {
  while (true) {
    const std::string_view payload =
        TRY(connection.stream.read_frame(kMaxFrameBytes, std::nullopt));
    connection.has_frame_since_tick = true;
    TRY(deliver_messages(payload, peer_, receiver));
  }
}

void PeerLink::write_frames(Connection& connection) {
  FrameBuilder frame;
  while (true) {
    connection.writer.wait_until([&] { return connection.close_cause || is_frame_requested_; });
    if (connection.close_cause) return;
    std::swap(frame, queue_);
    is_frame_requested_ = false;
    has_sent_since_tick_ = true;
    PROBE("network.frame_sent");
    const Result<void> result = connection.stream.get_stream().write(frame.finish());
    if (!result) connection.close(result.error());
    frame.clear();
  }
}

void PeerLink::tick(MessageReceiver& receiver) {
  if (connection_ == nullptr) {
    queue_.clear();
    return;
  }
  if (!std::exchange(has_sent_since_tick_, false)) request_frame();
  const std::uint64_t byte_count = connection_->stream.get_received_byte_count();
  const bool has_frame = std::exchange(connection_->has_frame_since_tick, false);
  if (std::exchange(connection_->byte_count_at_last_tick, byte_count) != byte_count) {
    connection_->silent_tick_count = 0;
    if (!has_frame) receiver.handle_long_transfer(peer_);
  } else if (++connection_->silent_tick_count >= kMaxSilentTicks) {
    PROBE("network.connection_silent");
    disconnect(fmt::format("no data for {} ms", (kMaxSilentTicks * kTickInterval).count() / 1000));
  }
}

}  // namespace quorate
