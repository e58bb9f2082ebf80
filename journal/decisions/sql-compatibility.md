# Matching PostgreSQL where the design differs

## Regular expression groups

RE2 and PostgreSQL find the same match but can divide it among groups differently. The first defense
ran the pattern again with reversed alternatives and failed if a group moved. That missed nested
repetitions: `(a?(ab)?)(b?)` silently gave another answer.

Without alternation or quantified groups the engines agree, because the divisions of a match have a
pointwise longest one, which both choose. For other patterns, two probes find the most and the least
preferred division, with every alternative captured, and a group is readable only if they are equal.
A seeded comparison (20,000 calls a seed, 0A000 answers skipped) then showed two more causes:

| Rule | Wrong answers |
|---|---|
| Probes only | At least 21 in one seed, all like `(a*)+`: PostgreSQL adds an empty last repetition |
| Also reject a repeated group that can be empty | 2 in 6 seeds, such as `(.{1,2}){1,2}` |
| Reject reading any repeated group of variable length | 0 in 16 seeds |

## Time literals

Plans are shared between sessions, so literals such as `'today'` were converted at each execution.
PostgreSQL converts them once. Not sharing any plan with a date literal would have made every Parse
of such a statement plan again, so the input function counts its reads of the clock, zone and date
order, and only a plan that caused one is private.

## Enumerated types

The type layer identifies a type by a 16-bit id and has no catalog. Keeping the enum's identity in the
typmod was rejected on paper: overload resolution and parameters drop typmods. Storing only a rank
would need the catalog in every output path. So enums take a reserved range of ids, and a value is its
rank followed by its label. Comparison, hashing, keys and storage then are those of text. The price is
the label's bytes in each row, and no `RENAME VALUE`.

## Grouping sets

The binder joins each row with a list of the sets and masks the keys, so the planner and executor are
unchanged. The join is a full one, which gives the empty set its row when the input has none. The
random queries found one wrong answer at once: a subquery that returned one column twice gave both the
same slot, so they were masked together.

## SKIP LOCKED

No row is ever locked, so ignoring the clause would hand one job to two workers until one of them
fails to commit. In a one-shot transaction the client sees rows only after the commit, so there the
clause is accepted.
