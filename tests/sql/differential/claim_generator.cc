#include "tests/sql/differential/claim_generator.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <map>
#include <vector>

namespace quorate {
namespace {

// Rules are separated by blank lines, and alternatives by `|`. Text between two `~` is omitted from
// unlocked_sql. `@overlap` clears must_succeed, and `@repeated` sets is_repeated_by_postgres.
//
// The target is t, a claim is c, and the item that drives a correlated claim is q.
constexpr std::string_view kGrammar = R"(setup:
  CREATE TABLE queues (queue_id int PRIMARY KEY, region int);
  CREATE TABLE workers (worker_id int PRIMARY KEY, queue_id int);
  CREATE TABLE jobs (id int <job_key>, queue_id int, priority int, state int, attempts int);
  CREATE TABLE initial_jobs (id int, queue_id int, priority int, state int, attempts int);
  CREATE TABLE details (job_id int PRIMARY KEY, kind int);
  CREATE TABLE tags (job_id int, kind int);
  <index> <index> <index>
  INSERT INTO queues SELECT i, i % 2 FROM generate_series(0, 3) i;
  INSERT INTO workers SELECT i, i % 3 FROM generate_series(1, 5) i;
  INSERT INTO jobs SELECT i, i % 3, i * 7 % 11, (i % 7 = 0)::int, 0 FROM generate_series(1, <job_count>) i;
  INSERT INTO initial_jobs TABLE jobs;
  INSERT INTO details SELECT id, (id % 5 = 0)::int FROM jobs;
  INSERT INTO tags SELECT id / 2, (id % 5 = 0)::int FROM jobs;
  CREATE VIEW active_queues AS SELECT * FROM queues WHERE queue_id != 1;
  CREATE VIEW ready_jobs AS SELECT * FROM jobs WHERE state = 0;
  CREATE VIEW first_jobs AS SELECT id FROM jobs ORDER BY id LIMIT 3;
  CREATE VIEW locked_first_jobs AS SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE;
  CREATE VIEW heads AS SELECT c.id FROM queues q,
    LATERAL (SELECT id FROM jobs WHERE queue_id = q.queue_id ORDER BY id LIMIT 1) c;
  CREATE VIEW locked_heads AS SELECT c.id FROM queues q,
    LATERAL (SELECT id FROM jobs WHERE queue_id = q.queue_id ORDER BY id LIMIT 1 FOR UPDATE) c;
  <analyze>

job_key: PRIMARY KEY | PRIMARY KEY | UNIQUE

job_count: 24 | 60

analyze: ANALYZE |

index: | CREATE INDEX ON jobs (queue_id, id); | CREATE INDEX ON jobs (state, priority);
  | CREATE INDEX ON jobs (priority DESC, id) WHERE state = 0; | CREATE INDEX ON tags (kind, job_id);
  | CREATE INDEX ON tags (job_id); | CREATE INDEX ON workers (queue_id);
  | CREATE INDEX ON details (kind);

lock: ~FOR <strength> <policy>~ | ~FOR <strength> OF j <policy>~

strength: UPDATE | UPDATE | NO KEY UPDATE | SHARE | KEY SHARE

policy: | SKIP LOCKED | NOWAIT

jobs: jobs j | jobs j | jobs j | ready_jobs j | (TABLE jobs) j
  | jobs j JOIN details ON details.job_id = j.id

filter: true | j.state = 0 | j.priority > 3 | j.id % 2 = 0

order: ORDER BY j.id | ORDER BY j.id DESC | ORDER BY j.priority DESC, j.id

limit: LIMIT 1 | LIMIT 2 | LIMIT 3 | LIMIT 2 OFFSET 1 | FETCH FIRST 2 ROWS ONLY

search: SELECT j.id FROM <jobs> WHERE <filter>

queue_search: <search> AND j.queue_id = q.queue_id

plain_claim: <search> <order> <limit> <lock>

queue_claim: <queue_search> <order> <limit> <lock> | <queue_search> <order> <limit> <lock>
  | <queue_search> <order> <limit> <lock>
  | SELECT min(id) AS id FROM (<queue_search> <lock>) l
  | SELECT id + 0 AS id FROM (<queue_search> <order> <lock>) l ORDER BY l.id LIMIT 2
  | WITH l AS (<queue_search> <order> <limit> <lock>) SELECT id FROM l
  | SELECT id FROM (SELECT id, row_number() OVER (ORDER BY id) n FROM (<queue_search> <lock>) l) w
    WHERE n = 1

driver: queues q | queues q | queues q | (SELECT 1 AS queue_id) q | (VALUES (2), (0)) q (queue_id)
  | generate_series(0, 2) q (queue_id) | (SELECT DISTINCT queue_id FROM workers) q
  | (SELECT queue_id FROM jobs GROUP BY 1) q | (SELECT * FROM queues WHERE region = 0) q
  | (SELECT 0 AS queue_id UNION ALL SELECT queue_id FROM queues WHERE region = 1) q
  | (SELECT queue_id FROM queues ORDER BY 1 LIMIT 2 ~FOR UPDATE SKIP LOCKED~) q
  | generate_series(0, 1) g CROSS JOIN generate_series(2 * g, 2 * g + 1) q (queue_id)
  | generate_series(0, 2) g LEFT JOIN (SELECT 1 AS queue_id) q ON g = 1
  | generate_series(0, 2) g CROSS JOIN LATERAL (SELECT 2 - g AS queue_id) q
  | (WITH r AS (TABLE queues) TABLE r) q | active_queues q
  | workers w JOIN queues q USING (queue_id) @repeated
  | workers q @overlap | unnest(ARRAY[1, 1, 2]) q (queue_id) @overlap
  | (SELECT queue_id FROM queues JOIN workers USING (queue_id)) q @overlap

lateral: <driver>, LATERAL (<queue_claim>) c | <driver> CROSS JOIN LATERAL (<queue_claim>) c
  | <driver> JOIN LATERAL (<queue_claim>) c ON c.id > 1
  | <driver> LEFT JOIN LATERAL (<queue_claim>) c ON true
  | <driver>, LATERAL (<queue_claim>) e, LATERAL (<queue_claim>) c @overlap @repeated

set_operator: UNION | UNION | INTERSECT | EXCEPT | UNION ALL @overlap

claim: <plain_claim> | <plain_claim> | <plain_claim> | SELECT c.id FROM <joined_claim>
  | SELECT c.id FROM <lateral> | TABLE ~locked_~first_jobs | TABLE ~locked_~heads
  | SELECT id FROM (<plain_claim>) a <set_operator> SELECT id FROM (<plain_claim>) b
  | <search> AND j.priority > 7 <lock>

claim_item: <lateral> | (<claim>) c

other: details d | tags d

other_condition: d.job_id = c.id | d.job_id = c.id AND d.kind = 0

joined_claim: <claim_item> WHERE c.id > 0 | <other>, <claim_item> WHERE <other_condition>
  | <claim_item>, <other> WHERE <other_condition>
  | <other> CROSS JOIN <claim_item> WHERE <other_condition>

residual: | | AND t.state = 0 | AND t.id % 4 > 0
  | AND EXISTS (SELECT FROM tags WHERE kind = 0 AND job_id = t.id)
  | AND t.id IN (SELECT job_id FROM details WHERE kind = 0)

queue_residual: <residual> | AND t.queue_id = q.queue_id <residual> @repeated
  | AND EXISTS (SELECT FROM workers WHERE worker_id > 1 AND queue_id = q.queue_id)

membership: t.id IN (<claim>) | t.id = ANY (ARRAY(<claim>))
  | t.id = (<search> <order> LIMIT 1 <lock>) | (t.id, 0) IN (SELECT id, 0 FROM (<claim>) c)
  | EXISTS (SELECT FROM (<claim>) c WHERE c.id = t.id)
  | (SELECT count(*) FROM (<claim>) c WHERE c.id = t.id) > 0 @repeated @overlap

queue_membership: t.id IN (<queue_claim>) | t.id = ANY (ARRAY(<queue_claim>))
  | t.id = (<queue_search> <order> LIMIT 1 <lock>)
  | EXISTS (SELECT FROM (<queue_claim>) c WHERE c.id = t.id)
  | t.queue_id = q.queue_id AND EXISTS (<queue_search> AND j.id = q.queue_id + 3 LIMIT 1 <lock>)
  | t.queue_id = q.queue_id AND (SELECT max(id) FROM (<queue_claim>) c) % 2 = 0

condition: <membership> <residual> | <membership> <residual> | <membership> <residual>
  | <membership> AND <membership> @overlap | (<membership> OR <membership>) @overlap @repeated
  | NOT <membership> @overlap @repeated
  | t.id IN (<search> AND j.queue_id = t.queue_id <order> <limit> <lock>) @overlap
  | EXISTS (<search> AND j.id = t.id <lock>)
  | EXISTS (<search> AND j.priority = t.priority AND j.id != t.id <lock>) @overlap
  | (SELECT count(*) FROM (<search> <lock>) l WHERE l.id / 3 = t.id / 3) > 1 @overlap

joined_condition: <joined_claim> AND t.id = c.id <residual>
  | <joined_claim> AND t.id = c.id <residual>
  | <lateral> WHERE t.id = c.id <queue_residual>
  | <driver> WHERE <queue_membership> <queue_residual> @repeated
  | <other>, <driver> WHERE <queue_membership> AND d.job_id = t.id <queue_residual> @repeated

update: UPDATE jobs t SET attempts = t.attempts + 1 | UPDATE jobs t SET state = 2

change: <update> WHERE <condition> | DELETE FROM jobs t WHERE <condition>
  | <update> FROM <joined_condition> | DELETE FROM jobs t USING <joined_condition>

upsert: INSERT INTO jobs AS t (id) SELECT c.id FROM <upsert_source>
  ON CONFLICT (id) DO UPDATE SET state = 2

upsert_source: <claim_item> WHERE c.id > 0 | details d, <claim_item> WHERE <other_condition>

self_join: UPDATE jobs t SET attempts = c.id FROM (<search> <order> <lock>) c WHERE t.id = c.id + 1
  | UPDATE jobs t SET attempts = c.id FROM (<search> <lock>) c WHERE t.id = 9 - c.id <residual>
  | UPDATE jobs t SET attempts = c.id FROM (<plain_claim>) c WHERE t.id = c.id + 1
  | UPDATE jobs t SET attempts = c.id
    FROM <driver> LEFT JOIN LATERAL (<search> AND j.id = q.queue_id + 1 <lock>) c ON true
    WHERE t.queue_id = q.queue_id @repeated

materialized: | MATERIALIZED | NOT MATERIALIZED

picked_change: <update> FROM picked WHERE t.id = picked.id <residual>
  | DELETE FROM jobs t WHERE t.id IN (TABLE picked) <residual>
  | DELETE FROM jobs t WHERE EXISTS (SELECT FROM picked WHERE picked.id = t.id)

statement: <change> RETURNING t.id | <change> RETURNING t.id | <change> RETURNING t.id
  | <change> RETURNING t.id | <upsert> RETURNING t.id | <self_join> RETURNING t.id
  | WITH picked AS <materialized> (<claim>) <picked_change> RETURNING t.id
  | WITH a AS (<plain_claim>), b AS (<plain_claim>),
    picked AS <materialized> (TABLE a <set_operator> TABLE b) <picked_change> RETURNING t.id
  | WITH changed AS (<change> RETURNING t.id) SELECT id FROM changed
  | WITH changed AS (<change> RETURNING t.id) SELECT 1
  | WITH a AS (DELETE FROM jobs t WHERE t.id IN (<plain_claim>) RETURNING id),
    b AS (<update> WHERE t.id = ANY (ARRAY(<plain_claim>)) RETURNING id) TABLE a UNION ALL TABLE b)";

using Grammar = std::map<std::string, std::vector<std::string>, std::less<>>;

Grammar parse_grammar() {
  Grammar grammar;
  const std::vector<std::string> rules = absl::StrSplit(std::string(kGrammar), "\n\n");
  for (const std::string& rule : rules) {
    const std::size_t colon_index = rule.find(':');
    grammar[rule.substr(0, colon_index)] = absl::StrSplit(rule.substr(colon_index + 1), '|');
  }
  return grammar;
}

}  // namespace

ClaimStatement ClaimGenerator::generate_statement() {
  const std::string text = expand_symbols("<statement>");
  ClaimStatement statement{.must_succeed = !absl::StrContains(text, "@overlap"),
                           .is_repeated_by_postgres = absl::StrContains(text, "@repeated")};
  bool is_locking_text = false;
  for (const char character :
       absl::StrReplaceAll(text, {{"@overlap", ""}, {"@repeated", ""}, {"\n", " "}})) {
    if (character == '~') {
      is_locking_text = !is_locking_text;
      continue;
    }
    if (character != ' ' || !statement.sql.ends_with(' ')) statement.sql += character;
    if (!is_locking_text) statement.unlocked_sql += character;
  }
  return statement;
}

std::string ClaimGenerator::expand_symbols(std::string_view pattern) {
  static const Grammar grammar = parse_grammar();
  std::string text;
  for (std::size_t start = pattern.find('<'); start != std::string_view::npos;
       start = pattern.find('<')) {
    const std::size_t end = pattern.find('>', start);
    const std::vector<std::string>& alternatives =
        grammar.at(std::string(pattern.substr(start + 1, end - start - 1)));
    text += pattern.substr(0, start);
    text += expand_symbols(alternatives[random_() % alternatives.size()]);
    pattern.remove_prefix(end + 1);
  }
  return text.append(pattern);
}

}  // namespace quorate
