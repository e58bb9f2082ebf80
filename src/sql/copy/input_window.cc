#include "sql/copy/input_window.h"

#include <optional>
#include <utility>

namespace quorate {

Result<bool> InputWindow::extend_to(std::size_t size) {
  if (size > kMaxCopyRecordBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded, "COPY row is larger than {} MiB",
                      kMaxCopyRecordBytes >> 20U);
  }
  while (get_bytes().size() < size) {
    if (has_ended_) return false;
    if (const std::optional<std::string_view> chunk = TRY(source_.read_chunk())) {
      buffer_.erase(0, std::exchange(consumed_size_, 0));
      buffer_.append(*chunk);
    } else {
      has_ended_ = true;
    }
  }
  return true;
}

}  // namespace quorate
