# A cursor refuses a row that it could only compute early

## Problem

A cursor's remaining rows are buffered before its transaction writes, because the transaction cannot always hide later
writes. PostgreSQL computes each row at its fetch. The difference showed in side effects, settings and locked rows.

## Decisions

| Case | Rule | Rejected |
|---|---|---|
| Side effects | While a cursor is buffered, a call of a volatile system function fails with `0A000`, which that row's fetch reports | Refusing by the plan. That also fails a cursor that has no row left |
| `WITH HOLD` | The rows are computed at the commit, as in PostgreSQL. Their error then rolls the transaction back | |
| Settings | A query with `current_setting` starts at its first fetch. A fetch fails with `0A000` if a buffered row or a cached expression has used a setting that has since changed. That includes `TimeZone` for a cast | Failing after any `SET`. Loops that set an unrelated variable per row would break |
| A locked row that is updated to the same values | `WrittenRows` has the position of each row's last write, so the cursor skips it as PostgreSQL does | `0A000` once `WrittenRows` has overflowed. A loop that updates each fetched row would fail after 65,536 rows. The cursor's rows are exempt from that limit instead |
| `setval` after the transaction's `RESTART` | Functions with effects use the current catalog, and only scans use that of the `DECLARE` | |
| An outdated description | Describing the unnamed statement plans it again, and fails if its columns have changed | |

## Wrong guesses

- The first version made every stable function depend on five settings, so `SET search_path` failed a cursor with `now() - interval`.
  The types of the operands now decide. It also missed index bounds, which are computed at `DECLARE`. An independent model tester found both.
- A rebased pipeline was suspected of keeping an old `statement_timestamp()`. That function already disables rebasing. The
  real differences were a new timestamp for each statement of a message within a block, and a pipeline that read the clock without rule B8.
- The first test expected PostgreSQL to continue a `WITH HOLD` cursor at the commit. Without `NO SCROLL`, it rewinds the cursor and calls `nextval`
  again for the fetched rows. Quorate's cursors never scroll.

## Test

`tests/sql/scripts/session_cursor_effects.sql`, `session_locking_cursors.sql`, `ExtendedQueryTest`, and in `tests/regressions`
`locking_cursor_runs_at_next_write.py`, `locking_cursor_returns_updated_row.py` and `late_statement_description_differs_from_rows.py`.
