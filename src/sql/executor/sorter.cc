#include "sql/executor/sorter.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

namespace quorate::executor {
namespace {

constexpr std::uint32_t kComparisonsPerInterruptCheck = 256;

}  // namespace

Sorter::Sorter(MemoryBudget& budget, std::size_t width)
    : rows_(budget, width), key_suffixes_(budget, 1), reservation_(budget) {}

std::string_view Sorter::get_key_suffix(const Entry& entry) const {
  return key_suffixes_.get_row(entry.row_index)[0].get_string();
}

// No key is a prefix of another, so the padding cannot make different keys equal.
bool Sorter::is_before(const Entry& left, const Entry& right) const {
  if (left.prefix[0] != right.prefix[0]) return left.prefix[0] < right.prefix[0];
  if (left.prefix[1] != right.prefix[1]) return left.prefix[1] < right.prefix[1];
  const int suffix_order = has_suffixes_ ? get_key_suffix(left).compare(get_key_suffix(right)) : 0;
  return suffix_order != 0 ? suffix_order < 0 : left.sequence < right.sequence;
}

Result<void> Sorter::add_row(Row row) {
  Entry entry{.sequence = next_sequence_++};
  const std::size_t prefix_size = std::min(key_.size(), sizeof(entry.prefix));
  std::memcpy(entry.prefix.data(), key_.data(), prefix_size);
  for (std::uint64_t& word : entry.prefix) {
    boost::endian::big_to_native_inplace(word);
  }
  Result<void> result = add_entry(entry, std::string_view(key_).substr(prefix_size), row);
  key_.clear();
  return result;
}

Result<void> Sorter::add_entry(Entry entry, std::string_view key_suffix, Row row) {
  const auto compare = [this](const Entry& left, const Entry& right) {
    return is_before(left, right);
  };
  has_suffixes_ = has_suffixes_ || !key_suffix.empty();
  if (entries_.size() < row_limit_) {
    entry.row_index = static_cast<std::uint32_t>(entries_.size());
    TRY(rows_.append_row(row));
    TRY(key_suffixes_.append_row(std::array{Value::from_string(key_suffix)}));
    entries_.push_back(entry);
    if (entries_.size() == row_limit_) std::ranges::make_heap(entries_, compare);
    return reservation_.add_bytes(sizeof(Entry));
  }
  if (entries_.empty()) return {};
  const Entry last = entries_.front();
  if (entry.prefix > last.prefix ||
      (entry.prefix == last.prefix && key_suffix >= get_key_suffix(last))) {
    return {};
  }
  std::ranges::pop_heap(entries_, compare);
  entry.row_index = last.row_index;
  entries_.back() = entry;
  TRY(rows_.replace_row(entry.row_index, row));
  TRY(key_suffixes_.replace_row(entry.row_index, std::array{Value::from_string(key_suffix)}));
  std::ranges::push_heap(entries_, compare);
  return {};
}

Result<void> Sorter::sort_rows(Transaction& transaction) {
  // The library's sort cannot be abandoned, so a failure is reported when it ends.
  Result<void> result;
  std::uint32_t comparison_count = 0;
  std::sort(entries_.begin(), entries_.end(), [&](const Entry& left, const Entry& right) {
    if (++comparison_count % kComparisonsPerInterruptCheck == 0) [[unlikely]] {
      if (Result<void> check = transaction.check_for_interrupt(); !check) result = std::move(check);
    }
    return is_before(left, right);
  });
  return result;
}

void Sorter::clear() {
  row_limit_ = kNoLimit;
  key_.clear();
  next_sequence_ = 0;
  has_suffixes_ = false;
  rows_.clear();
  key_suffixes_.clear();
  clear_and_trim(entries_);
  reservation_.release_all();
}

}  // namespace quorate::executor
