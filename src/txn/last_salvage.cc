#include "txn/last_salvage.h"

#include "base/codec.h"
#include "page/redo.h"
#include "protocol/salvage_flag.h"
#include "txn/internal_trees.h"
#include "txn/transaction_internals.h"
#include "txn/transaction_services.h"

namespace quorate {
namespace {

constexpr std::string_view kMarkerKey = "id";

std::optional<std::uint64_t> find_own_salvage_id(const TransactionServices& services) {
  const MonitorScope lock = services.writer.acquire_lock();
  return find_last_salvage_id(
      services.writer.get_context().get_history_guard().get_forced_restarts());
}

}  // namespace

std::optional<std::uint64_t> find_last_salvage_id(const ForcedRestartList& list) {
  std::optional<std::uint64_t> salvage_id;
  for (const ForcedRestart& restart : list.restarts) {
    if (has_salvage_flag(restart.id)) salvage_id = restart.id;
  }
  return salvage_id;
}

Result<std::optional<std::uint64_t>> read_last_salvage_id(Transaction& transaction) {
  if (const auto salvage_id = find_own_salvage_id(get_services(transaction))) return salvage_id;
  const std::optional<std::string_view> encoded_id =
      TRY(transaction.get(kSalvageMarkerTree, kMarkerKey, ReadMode::kUntracked));
  if (!encoded_id) return std::nullopt;
  return TRY(decode<std::uint64_t>(*encoded_id));
}

std::string encode_salvage_marker(std::uint64_t salvage_id) {
  Page page;
  std::string redo;
  PageEditor(page, redo).apply(InsertEntry{.key = kMarkerKey, .value = encode(salvage_id)});
  return encode_page_image(page);
}

}  // namespace quorate
