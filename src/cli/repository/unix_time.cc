#include "cli/repository/unix_time.h"

#include <absl/time/time.h>

namespace quorate {

UnixTime get_unix_time() {
  return absl::ToUnixMicros(absl::FromChrono(std::chrono::system_clock::now()));
}

std::string format_unix_time(UnixTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(time), absl::UTCTimeZone());
}

Result<UnixTime> parse_unix_time(const std::string& text) {
  for (const char* const format : {"%E4Y-%m-%d%ET%H:%M:%E*S %Ez", "%E4Y-%m-%d %H:%M:%E*S %Ez"}) {
    absl::Time time;
    if (absl::ParseTime(format, text, &time, nullptr) && time != absl::InfiniteFuture() &&
        time != absl::InfinitePast()) {
      return absl::ToUnixMicros(time);
    }
  }
  return make_error(ErrorCode::kInvalidParameterValue,
                    "invalid time \"{}\": expected a date, a time and a UTC offset, as in "
                    "\"2027-01-31 14:05:59.25+01\" or 2027-01-31T13:05:59Z",
                    text);
}

}  // namespace quorate
