#pragma once

#include <atomic>
#include <string>

#include "page/entry_stamp.h"
#include "writer/writer.h"

namespace quorate {

// Generates the stamps of new entries, which no process repeats. Thread-safe.
class StampGenerator {
 public:
  explicit StampGenerator(const Writer& writer) : writer_(writer) {}

  // Returns an encoded stamp. Call only from a transaction.
  std::string generate_stamp() {
    if (epoch_ == 0) {
      const MonitorScope lock = writer_.acquire_lock();
      epoch_ = writer_.get_epoch();
    }
    return encode_stamp({.insertion_epoch = epoch_,
                         .insertion_number = ++stamp_count_ * kSlotCount + writer_.get_slot()});
  }

 private:
  const Writer& writer_;
  // Any epoch of this process will do, because stamp_count_ never restarts.
  std::atomic<std::uint32_t> epoch_ = 0;
  std::atomic<std::uint64_t> stamp_count_ = 0;
};

}  // namespace quorate
