#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "types/value_format.h"

namespace quorate {

// A sequence of byte chunks. Chunk boundaries carry no meaning.
class ChunkSource {
 public:
  virtual ~ChunkSource() = default;

  // Returns nullopt at the end, and must not be called after that. The chunk is valid until the
  // next call.
  virtual Result<std::optional<std::string_view>> read_chunk() = 0;
};

// The client's side of COPY FROM STDIN and COPY TO STDOUT. Calls can suspend. A failed COPY needs
// no cleanup.
class CopyChannel : public ChunkSource {
 public:
  // Asks the client for the data that read_chunk then returns.
  virtual Result<void> begin_copy_in(ValueFormat format, std::size_t column_count) = 0;
  // Waits for the message after the end of the data, and returns whether it is a Sync.
  virtual Result<bool> is_followed_by_sync() = 0;

  virtual void begin_copy_out(ValueFormat format, std::size_t column_count) = 0;
  // Clients expect one row in each chunk.
  virtual Result<void> write_chunk(std::string_view chunk) = 0;
  virtual void end_copy_out() = 0;

  // The copy-both mode of START_REPLICATION. write_chunk sends, and end_copy_out ends it.
  virtual Result<void> begin_copy_both() {
    return make_error(ErrorCode::kFeatureNotSupported, "this client cannot stream changes");
  }
  // Sends all output. Returns whether read_chunk can return without waiting.
  virtual Result<bool> flush_and_poll() { return false; }
  // For another fiber, while the output of that mode is blocked: returns the size of the messages
  // that read_chunk has yet to return. Otherwise it returns 0.
  virtual std::size_t count_unread_bytes() { return 0; }
};

}  // namespace quorate
