#include "txn/last_salvage.h"

#include "protocol/salvage_flag.h"
#include "txn/transaction_internals.h"
#include "txn/transaction_services.h"

namespace quorate {

std::optional<std::uint64_t> find_last_salvage_id(Transaction& transaction) {
  const TransactionServices& services = get_services(transaction);
  const MonitorScope lock = services.writer.acquire_lock();
  std::optional<std::uint64_t> salvage_id;
  for (const ForcedRestart& restart :
       services.writer.get_context().get_history_guard().get_forced_restarts().restarts) {
    if (has_salvage_flag(restart.id)) salvage_id = restart.id;
  }
  return salvage_id;
}

}  // namespace quorate
