# A role's temporary trigger ran as the superuser

## Found by

An independent model tester, scripts `deferred_trigger_runs_as_superuser.py`,
`definer_runs_callers_temporary_trigger.py`.

## Symptom

A role without privileges made itself a superuser, or read any table, with a trigger on its temporary table.

## Cause

A deferred trigger ran as the role at its firing. Nothing compared the owner of a temporary function, trigger, default
or check constraint with the current role. A `SECURITY DEFINER` routine could also execute its caller's prepared
statement.

## Fix

A deferred call stores the role that caused it, unless that is a superuser: PostgreSQL 18 keeps that role too, but the
trigger would then combine a routine's privileges with its caller's `search_path`. The code of a temporary object fails
under any role but its owner (`sql/table/code_owner.h`). Running it as its owner was rejected, because that would lend
the owner's privileges to a third role. Defaults and checks may still call a list of functions that need no privilege.
Such code cannot reset the role.

## Cost

A `SECURITY DEFINER` routine gets `42501` for a write to a caller's temporary table with such code, and binds that
table's defaults and checks again for each statement.

## Test

`CodeRoleTest.Definer*`, `DeferredTriggerRunsAsRoleThatCausedIt` and `RoutineOfRoleCannotResetRole`. The scripts are in
`tests/regressions`.
