# A cascaded column drop made a view of 0.4.0 return another column

## Found by

An independent model tester, with `cascaded_column_drop_shifts_upgraded_view.py`.

## Symptom

After `DROP TYPE ... CASCADE`, the aliases of a function's rows named other columns.

## Cause

Such a view lacks the dependency on the table of the row type. Only `ALTER TABLE` added it.

## Fix

A cascade adds it before it drops a column, so the view is treated like a new one.

## Cost

None.

## Test

`StoredDefinitionTest.CascadedColumnDropRemovesAReleasedViewWithAliases`
