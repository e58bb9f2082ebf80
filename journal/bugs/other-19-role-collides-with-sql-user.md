# OTHER-19: A restored role collided with `sql_user`

## Found by

An independent model tester, report `recovery`.

## Symptom

The role could not log in, or its settings went to the superuser.

## Cause

Nothing compared the names.

## Fix

A logical restore refuses before it changes anything. A page restore finishes and then fails. Both say
to change `sql_user`. The first version asked a writer, which a restore with `--cluster-file` does not have.
The command now reads the catalog's pages from the restored storage nodes.

## Cost

One request for each page of the catalog.

## Test

`tests/regressions/restored_role_collides_with_sql_user.py` and `cluster_file_restore_misses_role_collision.py`.
