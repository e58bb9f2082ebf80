#include "sql/context/lost_migrations.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::size_t kMaxMigrationCount = 64;

}  // namespace

void LostMigrations::add_migration(std::uint64_t statement_hash, LostMigration migration) {
  const MutexLock lock(mutex_);
  if (migrations_.size() >= kMaxMigrationCount && !migrations_.contains(statement_hash)) {
    const auto get_expiry_time = [](const auto& entry) { return entry.second.expiry_time; };
    migrations_.erase(std::ranges::min_element(migrations_, {}, get_expiry_time));
  }
  migrations_.insert_or_assign(statement_hash, std::move(migration));
  is_empty_ = false;
}

std::optional<LostMigration> LostMigrations::take_migration(std::uint64_t statement_hash,
                                                            const EventLoop& loop) {
  if (is_empty_) return std::nullopt;
  const MonotonicTime now = loop.get_time();
  const MutexLock lock(mutex_);
  std::erase_if(migrations_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  auto entry = migrations_.extract(statement_hash);
  is_empty_ = migrations_.empty();
  if (!entry) return std::nullopt;
  return std::move(entry.mapped());
}

}  // namespace quorate
