#include "sql/session/database.h"

#include "sql/session/session_context.h"
#include "sql/session/session_functions.h"
#include "sql/system/system_catalog.h"

namespace quorate {

Database::Database(EventLoop& loop, TransactionManager& transaction_manager)
    : state_(std::make_unique<SharedState>(loop, transaction_manager)) {
  add_system_catalog(state_->system_objects);
  add_session_objects(state_->system_objects);
  transaction_manager.set_tree_describer(
      [this](TreeId tree) { return state_->catalogs.describe_tree(tree); });
}

Database::~Database() {
  state_->transaction_manager.set_tree_describer(nullptr);
}

bool Database::is_available() const {
  return state_->transaction_manager.is_available();
}

SystemObjects& Database::get_system_objects() {
  return state_->system_objects;
}

}  // namespace quorate
