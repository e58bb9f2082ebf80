#include "sql/executor/key_table.h"

#include <algorithm>

#include "types/comparison.h"

namespace quorate::executor {
namespace {

// A bijection, because each step is invertible.
std::uint64_t permute_bits(std::uint64_t bits) {
  constexpr std::uint64_t kOddMultiplier = 0x9E3779B97F4A7C15;
  for (int round = 0; round < 2; ++round) {
    bits = (bits ^ bits >> 32U) * kOddMultiplier;
  }
  return bits ^ bits >> 32U;
}

}  // namespace

KeyTable::KeyTable(MemoryAccount& memory, std::vector<TypeId> types)
    : types_(std::move(types)), memory_(memory.create_child()), keys_(memory_, types_.size()) {}

bool KeyTable::Equal::operator()(Entry entry, const Probe& probe) const {
  return entry.hash == probe.hash &&
         ((entry.is_hash_exact && probe.is_hash_exact) ||
          are_rows_equal(probe.table->types_, probe.table->get_key(entry.index), probe.key));
}

KeyTable::Probe KeyTable::make_probe(Row key) const {
  if (key.size() != 1 || !key[0].is_integer()) return {hash_row(types_, key), false, key, this};
  return {permute_bits(key[0].get_integer()), true, key, this};
}

Result<KeyTable::Insertion> KeyTable::insert_key(Row key) {
  const Probe probe = make_probe(key);
  if (const auto entry = entries_.find(probe); entry != entries_.end()) {
    return Insertion{entry->index, false};
  }
  const auto index = static_cast<std::uint32_t>(get_key_count());
  TRY(keys_.append_row(key));
  entries_.insert(Entry{probe.hash, index, probe.is_hash_exact});
  // The set is between half full and full.
  TRY(memory_.add_bytes(2 * sizeof(Entry)));
  return Insertion{index, true};
}

std::optional<std::size_t> KeyTable::find_key(Row key) const {
  const auto entry = entries_.find(make_probe(key));
  if (entry == entries_.end()) return std::nullopt;
  return entry->index;
}

void KeyTable::clear() {
  if (get_key_count() == 0) return;
  clear_and_trim(entries_);
  keys_.clear();
  memory_.release_all();
}

std::vector<TypeId> get_key_types(const TableSchema& table, const IndexSchema& index) {
  std::vector<TypeId> types;
  types.reserve(index.columns.size());
  for (const IndexColumn& column : index.columns) {
    types.push_back(table.get_key_column(column).type.id);
  }
  return types;
}

std::uint64_t hash_row(std::span<const TypeId> types, Row row) {
  std::uint64_t hash = 0;
  for (std::size_t index = 0; index < row.size(); ++index) {
    hash = hash_value(types[index], row[index], hash);
  }
  return hash;
}

bool are_rows_equal(std::span<const TypeId> types, Row left, Row right) {
  for (std::size_t index = 0; index < types.size(); ++index) {
    if (std::is_neq(compare_values(types[index], left[index], right[index]))) return false;
  }
  return true;
}

}  // namespace quorate::executor
