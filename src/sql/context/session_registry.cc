#include "sql/context/session_registry.h"

namespace quorate {

SessionRegistry::Entry::Entry(SessionRegistry& registry, EventLoop& loop, SessionActivity activity,
                              std::function<void(SessionSignal)> handle_signal)
    : activity_(std::move(activity)),
      registry_(registry),
      loop_(loop),
      handle_signal_(std::move(handle_signal)) {
  const MutexLock lock(registry_.mutex_);
  key_ = {activity_.process_id, registry_.next_serial_number_++};
  registry_.entries_.emplace(key_, this);
}

SessionRegistry::Entry::~Entry() {
  const MutexLock lock(registry_.mutex_);
  registry_.entries_.erase(key_);
}

SessionActivity SessionRegistry::Entry::copy_activity() const {
  const MutexLock lock(mutex_);
  SessionActivity activity = activity_;
  if (activity.shared_query) activity.query = *std::exchange(activity.shared_query, nullptr);
  return activity;
}

bool SessionRegistry::Entry::has_query(std::string_view query) const {
  const MutexLock lock(mutex_);
  const std::string& text = activity_.shared_query ? *activity_.shared_query : activity_.query;
  return text == query;
}

std::vector<SessionActivity> SessionRegistry::list_sessions() const {
  const MutexLock lock(mutex_);
  std::vector<SessionActivity> sessions;
  sessions.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) {
    sessions.push_back(entry->copy_activity());
  }
  return sessions;
}

std::optional<SessionActivity> SessionRegistry::find_session(std::int32_t process_id) const {
  const MutexLock lock(mutex_);
  const Entry* const entry = find_process_entry(process_id);
  if (entry == nullptr) return std::nullopt;
  return entry->copy_activity();
}

void SessionRegistry::send_signal(std::int32_t process_id, SessionSignal signal) const {
  EventLoop* loop = nullptr;
  Key key;
  {
    const MutexLock lock(mutex_);
    const Entry* const entry = find_process_entry(process_id);
    if (entry == nullptr) return;
    loop = &entry->loop_;
    key = entry->key_;
  }
  loop->dispatch([this, key, signal] {
    if (const Entry* const entry = find_entry(key)) entry->handle_signal_(signal);
  });
}

const SessionRegistry::Entry* SessionRegistry::find_process_entry(std::int32_t process_id) const {
  const auto entry = entries_.lower_bound({process_id, 0});
  return entry != entries_.end() && entry->first.first == process_id ? entry->second : nullptr;
}

const SessionRegistry::Entry* SessionRegistry::find_entry(Key key) const {
  const MutexLock lock(mutex_);
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : entry->second;
}

}  // namespace quorate
