#include "txn/transaction_internals.h"

#include "txn/rows/row_transaction.h"

namespace quorate {

PageTransaction& get_page_transaction(Transaction& transaction) {
  if (auto* const pages = dynamic_cast<PageTransaction*>(&transaction)) return *pages;
  if (auto* const rows = dynamic_cast<RowTransaction*>(&transaction)) return rows->get_pages();
  return get_page_transaction(dynamic_cast<TransactionWrapper&>(transaction).get_target());
}

Result<bool> read_snapshot(Transaction& transaction,
                           absl::FunctionRef<Result<bool>(ReadView&)> read_view) {
  const auto read_target = [&](Transaction& target) {
    return read_view(get_page_transaction(target).get_view());
  };
  auto* const wrapper = dynamic_cast<TransactionWrapper*>(&transaction);
  return wrapper != nullptr ? wrapper->call_with_target(read_target) : read_target(transaction);
}

TransactionServices& get_services(Transaction& transaction) {
  return get_page_transaction(transaction).get_freshness().get_services();
}

bool try_extend_write_buffer(Transaction& transaction, std::size_t byte_count) {
  if (auto* const wrapper = dynamic_cast<TransactionWrapper*>(&transaction))
    return try_extend_write_buffer(wrapper->get_target(), byte_count);
  auto* const rows = dynamic_cast<RowTransaction*>(&transaction);
  return rows != nullptr && rows->try_extend_buffer(byte_count);
}

bool try_resume_snapshot_renewal(Transaction& transaction) {
  if (auto* const wrapper = dynamic_cast<TransactionWrapper*>(&transaction))
    return try_resume_snapshot_renewal(wrapper->get_target());
  auto* const rows = dynamic_cast<RowTransaction*>(&transaction);
  return rows != nullptr && rows->try_resume_renewal();
}

}  // namespace quorate
