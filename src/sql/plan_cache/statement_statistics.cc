#include "sql/plan_cache/statement_statistics.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "sql/parser/literal_scanner.h"
#include "sql/parser/password_redaction.h"
#include "types/utf8.h"

namespace quorate {
namespace {

// Bounds the time for a text, of which only the start is kept.
constexpr std::size_t kMaxScannedBytes = std::size_t{256} << 10U;

// Keeps the literals of a text that already has parameters, or that the scanner cannot read.
std::string normalize_text(std::string_view sql) {
  ScannedText scanned;
  if (sql.size() > kMaxScannedBytes || !scan_literals(sql, scanned)) scanned.literals.clear();
  std::string text;
  for (std::size_t number = 1; const LiteralToken& literal : scanned.literals) {
    if (text.size() > StatementRecorder::kMaxTextBytes) break;
    const std::size_t offset = literal.text.data() - sql.data();
    fmt::format_to(std::back_inserter(text), "{}${}", sql.substr(0, offset), number++);
    sql.remove_prefix(offset + literal.text.size());
  }
  text += truncate_to_bytes(sql, StatementRecorder::kMaxTextBytes);
  return std::string(truncate_to_bytes(text, StatementRecorder::kMaxTextBytes));
}

}  // namespace

void StatementCounters::add_counters(const StatementCounters& other) {
  call_count += other.call_count;
  row_count += other.row_count;
  total_time += other.total_time;
  min_time = std::min(min_time, other.min_time);
  max_time = std::max(max_time, other.max_time);
  total_squared_time += other.total_squared_time;
}

void StatementRecorder::record_execution(std::shared_ptr<StatementEntry>& entry, ObjectId role_id,
                                         std::string_view sql, std::int64_t duration,
                                         std::uint64_t row_count) {
  const MutexLock lock(mutex_);
  if (!entry || entry->is_removed || entry->role_id != role_id) [[unlikely]] {
    entry = find_or_add_entry({role_id, redact_password(normalize_text(sql))});
  }
  const auto time = static_cast<double>(duration);
  entry->counters.add_counters({1, row_count, duration, duration, duration, time * time});
}

std::shared_ptr<StatementEntry> StatementRecorder::find_or_add_entry(const StatementKey& key) {
  if (const auto entry = entries_.find(key); entry != entries_.end()) return entry->second;
  if (entries_.size() == kMaxEntryCount) {
    std::vector<std::uint64_t> call_counts;
    for (const auto& [other_key, entry] : entries_) {
      call_counts.push_back(entry->counters.call_count);
    }
    const auto lower_quartile = call_counts.begin() + kMaxEntryCount / 4;
    std::ranges::nth_element(call_counts, lower_quartile);
    remove_entries(*lower_quartile);
  }
  auto entry = std::make_shared<StatementEntry>(StatementEntry{.role_id = key.first});
  entries_.emplace(key, entry);
  return entry;
}

void StatementRecorder::remove_entries(std::uint64_t max_call_count) {
  absl::erase_if(entries_, [&](const auto& element) {
    return element.second->is_removed = element.second->counters.call_count <= max_call_count;
  });
}

void StatementRecorder::add_to_totals(StatementTotals& totals) const {
  const MutexLock lock(mutex_);
  for (const auto& [key, entry] : entries_) {
    totals[key].add_counters(entry->counters);
  }
}

void StatementRecorder::reset_counters() {
  const MutexLock lock(mutex_);
  remove_entries(std::numeric_limits<std::uint64_t>::max());
}

StatementRecorder& StatementStatistics::add_recorder() {
  const MutexLock lock(mutex_);
  return recorders_.emplace_back();
}

StatementTotals StatementStatistics::get_totals() const {
  const MutexLock lock(mutex_);
  StatementTotals totals;
  for (const StatementRecorder& recorder : recorders_) {
    recorder.add_to_totals(totals);
  }
  return totals;
}

void StatementStatistics::reset_counters() {
  const MutexLock lock(mutex_);
  std::ranges::for_each(recorders_, &StatementRecorder::reset_counters);
}

}  // namespace quorate
