# A function's `SET` clause mistook `SET LOCAL` for `SET`, and the reverse

## Found by

An independent model tester, script `set_clause_guesses_session_assignment.py`.

## Symptom

After the call, a setting had another value than in PostgreSQL.

## Cause

The end of a routine inferred an assignment from a comparison of values.

## Fix

The current values list the settings whose clause is in force. `SET` and `RESET ALL` remove them from that list, and the
end of the routine restores the rest.

## Cost

None.

## Test

The script is in `tests/regressions`.
