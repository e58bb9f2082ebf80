#include "sql/replication/full_recording.h"

#include <absl/cleanup/cleanup.h>

#include "sql/context/auxiliary_commit.h"
#include "sql/ddl/publications.h"

namespace quorate {
namespace {

Result<bool> has_dependent_slot(Transaction& transaction) {
  return std::ranges::any_of(
      TRY(list_slots(transaction, ReadMode::kValidated)),
      [](const ReplicationSlot& slot) { return slot.is_valid() && needs_full_recording(slot); });
}

// Returns whether the catalog has changed.
Result<bool> switch_full_recording(SessionContext& context, bool is_enabled) {
  // The tables that this alters are no changes of the session's own transaction.
  UsedTrees used_trees = std::exchange(context.used_trees, {});
  const absl::Cleanup restore_used_trees = [&] { context.used_trees = std::move(used_trees); };
  bool has_changed = false;
  TRY(convert_unknown_outcome(context.independent_runner->run_one_shot(
      {.is_strong = true}, [&](Transaction& transaction) -> Result<void> {
        const auto catalog = TRY(context.shared.catalogs.get_catalog(transaction));
        has_changed = (find_full_recording(*catalog) != nullptr) != is_enabled &&
                      (is_enabled || !TRY(has_dependent_slot(transaction)));
        if (!has_changed) return {};
        const ContextScope scope(context, transaction, *catalog);
        return set_full_recording(*TRY(CatalogEditor::create(context, catalog)), is_enabled);
      })));
  return has_changed;
}

}  // namespace

bool needs_full_recording(const ReplicationSlot& slot) {
  return slot.plugin_name == "test_decoding" && slot.format_version != kPublishedOnlySlotVersion;
}

Result<bool> validate_full_recording(SessionContext& context, Transaction& transaction,
                                     ObjectId option_id) {
  TRY(read_catalog_header(transaction, ReadMode::kValidated));
  const auto catalog = TRY(context.shared.catalogs.get_catalog(transaction));
  const ObjectOption* const option = find_full_recording(*catalog);
  return option != nullptr && option->id == option_id;
}

Result<bool> start_full_recording(SessionContext& context) {
  return switch_full_recording(context, /*is_enabled=*/true);
}

void end_unused_full_recording(SessionContext& context) {
  if (const Result<bool> result = switch_full_recording(context, /*is_enabled=*/false); !result) {
    context.add_warning(ErrorCode::kWarning,
                        fmt::format("all tables may record their changes until the next drop of a "
                                    "replication slot: {}",
                                    result.error()->message));
  }
}

}  // namespace quorate
