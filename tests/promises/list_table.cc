#include "tests/promises/list_table.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>

namespace quorate::promises {
namespace {

constexpr Key kKeysPerSlot = 1'000'000;
constexpr std::int64_t kAppendsPerKey = 48;
// The last keys of each slot hold more than a page of padding.
constexpr Key kPaddingRowCount = 8;
constexpr std::size_t kPaddingBytes = 1100;

int draw_slot(bool is_serializable, double skew, std::mt19937_64& random) {
  const double fraction = std::pow(std::uniform_real_distribution()(random), skew);
  return static_cast<int>(fraction * KeyGenerator::kSlotsPerIsolationLevel) +
         (is_serializable ? 0 : KeyGenerator::kSlotsPerIsolationLevel);
}

// Text that is not a number becomes -1, which the checker reports as appended by nobody.
template <typename T>
T parse_integer(absl::string_view text) {
  T value = 0;
  return absl::SimpleAtoi(text, &value) ? value : -1;
}

List parse_list(const std::string& text) {
  List list;
  for (const absl::string_view item : absl::StrSplit(text, ' ', absl::SkipEmpty())) {
    list.push_back(parse_integer<TransactionId>(item));
  }
  return list;
}

}  // namespace

Key KeyGenerator::draw_append_key(bool is_serializable, std::mt19937_64& random) {
  const int slot = draw_slot(is_serializable, 3, random);
  return first_key_ + slot * kKeysPerSlot + append_counts_[slot]++ / kAppendsPerKey;
}

Key KeyGenerator::draw_read_key(bool is_serializable, std::mt19937_64& random) const {
  const int slot = draw_slot(is_serializable, 2, random);
  const std::int64_t age = std::geometric_distribution(0.8)(random);
  return first_key_ + slot * kKeysPerSlot +
         std::max<Key>(append_counts_[slot] / kAppendsPerKey - age, 0);
}

Result<void> create_list_tables(client::Connection& connection) {
  TRY(connection.execute("DROP TABLE IF EXISTS promise_lists, promise_indexed_lists"));
  // Each append moves the row's entry in the index on lookup_id.
  TRY(connection.execute(
      R"(CREATE TABLE promise_indexed_lists (row_id bigserial PRIMARY KEY, list_id bigint UNIQUE,
                                             lookup_id bigint, last_item integer, items text);
         CREATE INDEX ON promise_indexed_lists (lookup_id, last_item))"));
  TRY(connection.execute("CREATE TABLE promise_lists (list_id bigint PRIMARY KEY, items text)"));
  std::string rows;
  for (Key slot = 1; slot <= 2 * KeyGenerator::kSlotsPerIsolationLevel; ++slot) {
    for (Key key = slot * kKeysPerSlot - kPaddingRowCount; key < slot * kKeysPerSlot; ++key) {
      rows += fmt::format("{}\t{:{}}\n", key, "", kPaddingBytes);
    }
  }
  return connection.copy_from("COPY promise_lists FROM STDIN", rows);
}

std::string format_operation(const Operation& operation, TransactionId id) {
  if (operation.kind == OperationKind::kAppend) {
    return format_blind_append(operation.key, id) + " RETURNING items;";
  }
  const bool is_indexed = operation.key >= kFirstIndexedKey;
  return fmt::format("SELECT items FROM {} WHERE {} = {}{};",
                     is_indexed ? "promise_indexed_lists" : "promise_lists",
                     is_indexed && id % 2 == 0 ? "lookup_id" : "list_id", operation.key,
                     operation.kind == OperationKind::kReadForUpdate ? " FOR UPDATE" : "");
}

std::string format_blind_append(Key key, TransactionId id) {
  if (key < kFirstIndexedKey) {
    return fmt::format(
        "INSERT INTO promise_lists VALUES ({}, '{} ') ON CONFLICT (list_id) DO UPDATE "
        "SET items = promise_lists.items || excluded.items",
        key, id);
  }
  return fmt::format(
      "INSERT INTO promise_indexed_lists AS lists VALUES (DEFAULT, {0}, {0}, {1}, '{1} ') "
      "ON CONFLICT (list_id) DO UPDATE SET last_item = {1}, items = lists.items || excluded.items",
      key, id);
}

void set_answer(Operation& operation, const client::Rows& rows) {
  operation.is_answered = true;
  // Two rows for one key would show as a doubled commit or a lost update.
  for (const client::Row& row : rows) {
    std::ranges::copy(parse_list(row.at(0)), std::back_inserter(operation.list));
  }
}

Result<std::map<Key, List>> read_all_lists(client::Connection& connection) {
  std::map<Key, List> lists;
  for (const client::Row& row :
       TRY(connection.execute("SELECT list_id, items FROM promise_lists UNION ALL "
                              "SELECT list_id, items FROM promise_indexed_lists"))) {
    std::ranges::copy(parse_list(row.at(1)), std::back_inserter(lists[parse_integer<Key>(row[0])]));
  }
  return lists;
}

}  // namespace quorate::promises
