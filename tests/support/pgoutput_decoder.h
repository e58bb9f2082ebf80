#pragma once

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "sql/copy/big_endian.h"

namespace quorate {

// Converts the messages of one pgoutput stream to the lines of test_decoding. Each value is quoted,
// and each type is shown as its OID.
class PgoutputDecoder {
 public:
  // bytea_text is in the hex format. Returns nullopt for the description of a table or a type.
  std::optional<std::string> decode_message(const std::string& bytea_text) {
    input_ = absl::HexStringToBytes(bytea_text.substr(2));
    const char type = read_bytes(1).front();
    if (type == 'B') return "BEGIN";
    if (type == 'C') return "COMMIT";
    if (type == 'T') return read_truncation();
    if (type == 'R') read_relation();
    if (type == 'R' || type == 'Y') return std::nullopt;
    const std::map<char, std::string> events{{'I', "INSERT"}, {'U', "UPDATE"}, {'D', "DELETE"}};
    const Relation& relation = relations_.at(read_integer<std::uint32_t>());
    std::string row = read_row(relation);
    if (!input_.empty()) row = " old-key:" + row + " new-tuple:" + read_row(relation);
    return fmt::format("table {}: {}:{}", relation.name, events.at(type), row);
  }

 private:
  struct Relation {
    std::string name;
    std::vector<std::string> columns;
  };

  std::string read_bytes(std::size_t size) {
    CHECK(size <= input_.size(), "{} bytes remain, expected {}", input_.size(), size);
    std::string bytes = input_.substr(0, size);
    input_.erase(0, size);
    return bytes;
  }

  template <typename Integer>
  Integer read_integer() {
    return load_big_endian<Integer>(read_bytes(sizeof(Integer)));
  }

  std::string read_name() {
    std::string name = read_bytes(input_.find('\0'));
    read_bytes(1);
    return name;
  }

  void read_relation() {
    Relation& relation = relations_[read_integer<std::uint32_t>()];
    relation = {.name = read_name() + '.'};
    relation.name += read_name();
    read_bytes(1);  // The replica identity.
    for (auto count = read_integer<std::uint16_t>(); count > 0; --count) {
      read_bytes(1);  // The flags.
      const std::string name = read_name();
      relation.columns.push_back(fmt::format("{}[{}]", name, read_integer<std::uint32_t>()));
      read_bytes(sizeof(std::int32_t));  // The type modifier.
    }
  }

  std::string read_row(const Relation& relation) {
    read_bytes(1);  // Whether the row is old or new.
    const auto count = read_integer<std::uint16_t>();
    CHECK(count == relation.columns.size(), "a row of {} has {} columns", relation.name, count);
    std::string row;
    for (const std::string& column : relation.columns) {
      const bool is_null = read_bytes(1) == "n";
      row += fmt::format(" {}:{}", column,
                         is_null ? "null" : "'" + read_bytes(read_integer<std::uint32_t>()) + "'");
    }
    return row;
  }

  std::string read_truncation() {
    std::vector<std::string> names(read_integer<std::uint32_t>());
    read_bytes(1);  // The flags.
    for (std::string& name : names) {
      name = relations_.at(read_integer<std::uint32_t>()).name;
    }
    return fmt::format("table {}: TRUNCATE:", fmt::join(names, ", "));
  }

  // The unread part of the current message.
  std::string input_;
  std::map<std::uint32_t, Relation> relations_;
};

}  // namespace quorate
