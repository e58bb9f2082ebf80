#include "sql/session/portal.h"

#include <algorithm>

#include "sql/catalog/row_conversion.h"
#include "sql/plan_cache/plan_properties.h"

namespace quorate {

Result<void> Portal::convert_parameters(const CachedPlan& cached_plan) {
  const std::shared_ptr<const Catalog> old_catalog = std::exchange(parameter_catalog, nullptr);
  if (!old_catalog || old_catalog == cached_plan.catalog) return {};
  // The conversion can yield to another session that shares the plan.
  const std::shared_ptr<const Catalog> catalog = cached_plan.catalog;
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    parameters[index] = TRY(convert_outdated_rows(statement->get_parameter_types()[index].id,
                                                  parameters[index], *old_catalog, *catalog));
  }
  return {};
}

Result<std::shared_ptr<Portal>> PortalSet::create_portal(
    std::string_view name, std::shared_ptr<PreparedStatement> statement) {
  if (name.empty()) {
    unnamed_.rows.close();
    unnamed_.statement = std::move(statement);
    unnamed_.parameters.clear();
    unnamed_.parameter_catalog.reset();
    unnamed_.result_formats.clear();
    unnamed_.commits_at_sync = false;
    unnamed_.starts_before_fetch = false;
    unnamed_.is_started_by_fetch = false;
    unnamed_.waiting_plan.reset();
    unnamed_.plan.reset();
    unnamed_.snapshot.reset();
    unnamed_.creation_index = creation_count_++;
    unnamed_.tag.reset();
    unnamed_.columns.reset();
    has_unnamed_ = true;
    return get_unnamed_portal();
  }
  if (named_.contains(name) || held_.contains(name)) {
    return make_error(ErrorCode::kDuplicateCursor, R"(cursor "{}" already exists)", name);
  }
  auto portal = std::make_shared<Portal>();
  portal->statement = std::move(statement);
  portal->creation_index = creation_count_++;
  named_.emplace(name, portal);
  return portal;
}

Result<std::shared_ptr<Portal>> PortalSet::get_portal(std::string_view name) {
  if (name.empty() && has_unnamed_) return get_unnamed_portal();
  for (const Map* portals : {&named_, &held_}) {
    if (const auto entry = portals->find(name); entry != portals->end()) return entry->second;
  }
  return make_error(ErrorCode::kInvalidCursorName, R"(cursor "{}" does not exist)", name);
}

std::vector<CursorDescription> PortalSet::list_cursors() const {
  std::vector<CursorDescription> cursors;
  for (const Map* portals : {&named_, &held_}) {
    for (const auto& [name, portal] : *portals) {
      cursors.push_back({.name = name,
                         .statement = *portal->statement->get_parsed().get_source(),
                         .is_holdable = portal->is_holdable,
                         .creation_time = portal->creation_time});
    }
  }
  return cursors;
}

std::vector<Portal*> PortalSet::list_holdable_portals() const {
  std::vector<Portal*> portals;
  for (const auto& [name, portal] : named_) {
    if (portal->is_holdable) portals.push_back(portal.get());
  }
  return portals;
}

void PortalSet::close_portal(std::string_view name) {
  if (name.empty()) {
    unnamed_.rows.close();
    unnamed_.snapshot.reset();
    has_unnamed_ = false;
  } else {
    named_.erase(std::string(name));
    held_.erase(std::string(name));
  }
}

void PortalSet::close_named_portals() {
  named_.clear();
  held_.clear();
}

Result<void> PortalSet::buffer_running_portals() {
  const auto buffer_portal = [](Portal& portal) {
    return portal.snapshot ? Result<void>() : portal.rows.buffer_remaining_rows();
  };
  for (const auto& [name, portal] : named_) {
    TRY(buffer_portal(*portal));
  }
  return buffer_portal(unnamed_);
}

Result<void> PortalSet::buffer_portals_without_side_effects() {
  for (const auto& [name, portal] : named_) {
    if (portal->snapshot || !portal->statement->get_parsed().has_plan()) continue;
    const std::shared_ptr<const Plan> plan = portal->statement->get_latest_plan();
    if (!plan->calls_stable_routine && !calls_volatile_system_function(*plan))
      TRY(portal->rows.buffer_remaining_rows());
  }
  return {};
}

bool PortalSet::has_unfinished_query() const {
  const auto is_unfinished = [](const Portal& portal) {
    if (!portal.snapshot) return portal.rows.is_running();
    return portal.snapshot->write_count && (portal.rows.is_running() || !portal.tag);
  };
  return (has_unnamed_ && is_unfinished(unnamed_)) ||
         std::ranges::any_of(named_,
                             [&](const auto& entry) { return is_unfinished(*entry.second); });
}

bool PortalSet::has_open_query() const {
  const auto is_open = [](const Portal& portal) {
    return portal.rows.is_running() || portal.rows.is_pending() || portal.plan ||
           (portal.snapshot && !portal.tag);
  };
  return (has_unnamed_ && is_open(unnamed_)) ||
         std::ranges::any_of(named_, [&](const auto& entry) { return is_open(*entry.second); });
}

void PortalSet::close_running_portals() {
  const auto uses_transaction = [](const Portal& portal) {
    return portal.rows.is_running() && (!portal.snapshot || portal.snapshot->write_count);
  };
  if (uses_transaction(unnamed_) || (unnamed_.plan && !unnamed_.snapshot)) close_portal("");
  std::erase_if(named_, [&](const auto& entry) { return uses_transaction(*entry.second); });
}

void PortalSet::close_portals_since(std::uint64_t creation_count) {
  const auto undo_first_fetch = [](Portal& portal) {
    if (portal.is_in_first_fetch && portal.rows.is_running()) portal.rows.close();
  };
  undo_first_fetch(unnamed_);
  for (const auto& [name, portal] : named_) {
    undo_first_fetch(*portal);
  }
  const auto is_invalid = [&](const Portal& portal) {
    return portal.creation_index >= creation_count ||
           (portal.rows.is_running() && !portal.snapshot);
  };
  // The unnamed portal is usually that of the ROLLBACK TO.
  if ((unnamed_.plan || unnamed_.rows.is_running()) && is_invalid(unnamed_)) close_portal("");
  std::erase_if(named_, [&](const auto& entry) { return is_invalid(*entry.second); });
}

void PortalSet::end_transaction(bool is_committed) {
  close_portal("");
  for (auto& [name, portal] : named_) {
    if (is_committed && portal->is_holdable) held_.emplace(name, std::move(portal));
  }
  named_.clear();
}

}  // namespace quorate
