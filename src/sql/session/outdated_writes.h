#pragma once

#include <set>

#include "sql/context/session_context.h"
#include "sql/plan/plan.h"

namespace quorate {

// With replay under READ COMMITTED, a write that has missed a commit still returns its row count.
// This tracks the effects of such writes, because no other result may depend on them.
class OutdatedWrites {
 public:
  // Calls Transaction::confirm_result of the interactive transaction of context. plan is null
  // unless the statement is a query.
  Result<void> confirm_result(SessionContext& context, const Plan* plan, bool is_row_count);

 private:
  void record_effects(const Catalog& catalog, const Plan* plan);
  [[nodiscard]] bool may_read_effects(const Plan* plan) const;

  // The targets of the first outdated write and of all later ones, which can copy its values.
  std::set<ObjectId> table_ids_;
  // One of those writes can have changed another table or the state of the session.
  bool has_unknown_effects_ = false;
};

}  // namespace quorate
