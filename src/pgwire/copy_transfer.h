#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

#include "pgwire/message_reader.h"
#include "pgwire/message_writer.h"
#include "runtime/fiber.h"
#include "sql/copy/copy_channel.h"

namespace quorate::pgwire {

enum class CopyInState : std::uint8_t { kNotEntered, kEntered, kEndedBySync };

// The copy-in and copy-out modes of the protocol.
class CopyTransfer final : public CopyChannel {
 public:
  CopyTransfer(MessageReader& reader, MessageWriter& writer) : reader_(reader), writer_(writer) {}

  Result<void> begin_copy_in(ValueFormat format, std::size_t column_count) override;
  Result<std::optional<std::string_view>> read_chunk() override;
  Result<bool> is_followed_by_sync() override;

  void begin_copy_out(ValueFormat format, std::size_t column_count) override;
  Result<void> write_chunk(std::string_view chunk) override;
  void end_copy_out() override;

  Result<void> begin_copy_both() override;
  Result<bool> flush_and_poll() override;
  std::size_t count_unread_bytes() override;

  // Returns what has happened since the last call.
  CopyInState take_copy_in_state() { return std::exchange(state_, CopyInState::kNotEntered); }

 private:
  void add_copy_response(BackendType type, ValueFormat format, std::size_t column_count);

  MessageReader& reader_;
  MessageWriter& writer_;
  CopyInState state_ = CopyInState::kNotEntered;
  // count_unread_bytes is using reader_.
  bool is_counting_ = false;
  Waiter count_waiter_;
};

}  // namespace quorate::pgwire
