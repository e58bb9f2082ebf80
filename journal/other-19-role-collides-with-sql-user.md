# OTHER-19: A restored role collided with `sql_user`

## Found by

An independent model tester, report `recovery`.

## Symptom

The role could not log in, or its settings went to the superuser.

## Cause

Nothing compared the names.

## Fix

A logical restore refuses before it changes anything. A local page restore stops the new cluster and
fails. Both say to change `sql_user`. A page restore with `--cluster-file` contacts no writer, so it
cannot check.

## Cost

None.

## Test

`tests/regressions/restored_role_collides_with_sql_user.py`.

`tests/known_issues/cluster_file_restore_misses_role_collision.py` shows what remains.
