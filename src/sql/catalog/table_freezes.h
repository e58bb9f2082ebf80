#pragma once

#include <map>
#include <set>
#include <string>

#include "sql/catalog/schema.h"

namespace quorate {

// The frozen tables of one transaction (see sql/context/table_freezer.h).
struct TableFreezes {
  struct Freeze {
    std::string proposal_id;
    // A TRUNCATE has published it, so the snapshot can lack earlier writes to the table.
    bool follows_snapshot = false;
  };

  // The last freeze of each table whose publication has been acknowledged, by table id.
  std::map<ObjectId, Freeze> published;
  // The tables that the next execution or the client's retry needs frozen.
  std::set<ObjectId> required_table_ids;
  // The tables that a schema change has locked instead.
  std::set<ObjectId> locked_table_ids;
  // The last commit attempt needed a freeze that published lacked.
  bool has_missing_freeze = false;
  // The migration has changed nothing, so several application instances can be repeating it.
  bool is_repetition = false;
};

}  // namespace quorate
