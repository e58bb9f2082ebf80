# Page versions that share their cells

## Problem

Every write copied an 8 KiB page, 2.7 times per freight commit. The copy was 5.6% of a writer's
profile. It also moved 44 KB per commit through a 1 MiB L2 cache, so the cache was overwritten every
23 commits. Searching a cold leaf was another 5%: three dependent rounds of cache misses (see
[page search](page-search.md)).

## Options

- **Changing the page in place, with undo.** It needs no copy at all, but every reader of an older
  version (snapshots, aborted chains, savepoints, the conflict tracker) would have to rebuild it. Not
  built.
- **A version is its slot array; the cells are in a shared append-only heap.** Built. A copy takes 4
  bytes per entry, and an update appends one cell. A version that finds the heap full copies its live
  cells to a new one of 10 KiB, so a full leaf of 210-byte rows is copied once in about ten updates.
  Nothing outside `src/page` changed.

The slot also holds the two key bytes after the page's common prefix, so a search usually reads the
slots and one cell.

## Result

Shares of a writer's `cpu-clock` samples on freight. The machine was shared, and wall-clock figures
could not resolve the change. The unrelated functions had about a fifth smaller shares in the second
profile, so the gain is about 5% of the writer, not the 7% that the sums suggest.

| Function | Before | After |
|---|---|---|
| `memmove`, all callers | 5.6% | 2.5% |
| `find_lower_bound` | 5.1% | 3.2% |
| First touch of the page | 2.5% | 1.1% |
| The copy's allocation and `insert_entry` | 1.4% | 0.7% |

The cost is memory: 8.5 KiB for a page that was only read and 10.5 KiB for an updated one, plus 4
bytes per entry above 106 entries.

## Old versions of other writers' pages

With interactive transactions some snapshot is always open, so each record of another writer copied its
page to keep the old version. A writer reads such a page about once in 70 writes.

- **Buffering the records per page until it is read** would save the copies and some cache misses. But a read
  would then need the writer's lock, and the estimated gain over the next option is 3 to 4% of a loop. Not built.
- **After 8 kept versions without a read, the page is changed in place**, unless a snapshot older than 200 ms
  sees it. Built. A short transaction that needs the old version fetches it, which happened in 0.9% of the commits.

Application mix on six writers, in µs of their loops per commit, from one pair of profiles:

| Function | Before | After |
|---|---|---|
| Copying a page | 4.3 | 1.4 |
| Freeing old versions | 3.2 | 1.1 |
| `memmove`, all callers | 6.0 | 4.2 |
