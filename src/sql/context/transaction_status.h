#pragma once

namespace quorate {

// The values are those of ReadyForQuery.
enum class TransactionStatus : char { kIdle = 'I', kInBlock = 'T', kFailed = 'E' };

}  // namespace quorate
