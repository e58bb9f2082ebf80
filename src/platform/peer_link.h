#pragma once

#include <string_view>

#include "platform/epoll_event_loop.h"
#include "platform/framed_stream.h"
#include "runtime/fiber.h"
#include "runtime/network.h"

namespace quorate {

// Calls receiver for each message in a frame's payload.
Result<void> deliver_messages(std::string_view payload, NodeId sender, MessageReceiver& receiver);

// The outgoing queue to one peer, and the connection to it, if there is one.
class PeerLink {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(250);
  // A connection on which nothing arrives for this many ticks is closed. Ticks, unlike elapsed
  // time, do not accumulate while the local process is paused.
  static constexpr int kMaxSilentTicks = 12;
  // A message is dropped if this many bytes are already queued.
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{64} << 20U;

  PeerLink(EpollEventLoop& loop, NodeId peer) : loop_(loop), peer_(peer) {}

  void send(std::string_view message);

  // Exchanges frames over stream, on the calling fiber and one more from fibers, until it fails
  // or a later call replaces it. Returns the cause.
  Error serve(FramedStream stream, FiberGroup& fibers, MessageReceiver& receiver);

  [[nodiscard]] bool is_connected() const { return connection_ != nullptr; }

  // Makes serve return cause, if there is a connection.
  void disconnect(std::string_view cause);

  // Sends a heartbeat, detects silence and long transfers, and expires messages that wait for a
  // connection. Call every kTickInterval.
  void tick(MessageReceiver& receiver);

 private:
  struct Connection;

  void request_frame();
  Result<void> read_frames(Connection& connection, MessageReceiver& receiver);
  void write_frames(Connection& connection);

  EpollEventLoop& loop_;
  NodeId peer_;
  FrameBuilder queue_;
  Connection* connection_ = nullptr;
  bool is_frame_requested_ = false;
  bool has_sent_since_tick_ = false;
};

}  // namespace quorate
