# No page backup restored once the catalog exceeded one page

## Found by

An independent model tester, report `operator-faults`.

## Symptom

With 50 tables, a restore ended with "page ... is missing", and left the new cluster unusable. `--verify-only` passed.

## Cause

A regression of the check for a role named `sql_user`, in no release. Its pages had no version, which
the B-tree takes for a missing page. Every test of a restore had a catalog of one page.

## Fix

The node returns the page's version. The restore also finishes if the check fails, and then reports that, so
no step that `--verify-only` omits can withhold the data. Making the check in `--verify-only` was rejected: without
nodes, each level of the tree would take another pass over the log files.

## Cost

One more field in a control reply, in wire protocol 5.

## Test

`tests/regressions/restore_fails_with_multi_page_catalog.py`. `restores_match_client_record_under_faults.py` now has such a catalog too.
