#pragma once

#include <fmt/core.h>

#include <string>

#include "node/cluster_file.h"

namespace quorate {

// Returns a valid cluster file with writers w0 and w1 and storage nodes s0 to s5, in zones
// a, b, c, a, ...
inline std::string get_example_cluster_text() {
  std::string text = R"(format_version = 1
cluster_id = "example"
secret = "a secret of 25 characters"
segments = 4
sql_user = "quorate"
sql_password = "it's a password"
sql_database = "freight"
)";
  for (int index = 0; index < 8; ++index) {
    const bool is_writer = index < 2;
    const int number = is_writer ? index : index - 2;
    text += fmt::format(
        "[[{0}]]\nname = \"{0:.1}{1}\"\nzone = \"{2}\"\naddress = \"127.0.0.1:700{3}\"\n",
        is_writer ? "writer" : "storage", number, get_zone_name(number % 3), index);
    text += fmt::format("id = {}\n", is_writer ? number : kSlotCount + number);
    if (is_writer) text += fmt::format("sql_address = \"localhost:600{}\"\n", index);
  }
  return text;
}

inline ClusterConfig get_example_cluster() {
  return parse_cluster_file(get_example_cluster_text(), "cluster.toml").value();
}

}  // namespace quorate
