# Some subscripts of `TG_ARGV` started at 1

## Found by

Independent model testers, script `trigger_argument_subscripts_differ.py`.

## Symptom

`TG_ARGV[1:]` failed, and an assignment or an alias used another element. A loop from `array_lower` to `array_upper` missed the first argument.

## Cause

Every array starts at 1, and the binder adds 1 to a subscript of `TG_ARGV`. It knew one parameter for it, overflowed the omitted bound, and did not cover assignments and functions.

## Fix

All aliases and assignments shift the subscript, and the sum saturates. `array_lower`, `array_upper` and `array_position` shift their result.

## Cost

`array_dims`, `array_positions` and `generate_subscripts` of `TG_ARGV` give `0A000` instead of wrong subscripts. A copy of the array, as in `USING TG_ARGV`, still starts at 1.

## Test

`tests/sql/scripts/routine_variables.sql`, and the script in `tests/regressions`.
