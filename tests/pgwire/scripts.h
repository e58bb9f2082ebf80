#pragma once

#include <string>
#include <vector>

namespace quorate::pgwire {

// Creates, or empties and refills, the tables that the scripts use.
inline constexpr const char* kScriptSchema = R"(
  DROP TABLE IF EXISTS parcels, notes;
  CREATE TABLE parcels (id int PRIMARY KEY, label varchar(8) DEFAULT 'none',
                        weight numeric(6, 2) CHECK (weight > 0));
  CREATE TABLE notes (id serial PRIMARY KEY, first text, second text);
  INSERT INTO parcels VALUES (1, 'a,"b"', 1.5), (2, NULL, 2), (3, E'\t\\\n', NULL))";

// Each script is a sequence of well-framed frontend messages that leaves the connection open.
std::vector<std::string> list_query_scripts();
std::vector<std::string> list_copy_scripts();

}  // namespace quorate::pgwire
