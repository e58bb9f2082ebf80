# Searching a page

## Problem

`find_lower_bound` and its `memcmp` calls were 6.5% of a writer's thread on freight. Most leaves are
not in the processor's cache, and each step of a binary search waited for one miss. An `UPDATE` also
descended twice, and every descent searched its leaf twice and loaded each page's high key.

## Options

Nanoseconds per random search in a microbenchmark on a loaded machine, best of five, in two runs:

| Search | 450 entries, 4 pages | 450 entries, 300 pages | 110 entries, 20,000 pages | 36 entries, 20,000 pages |
|---|---|---|---|---|
| Binary, with `memcmp` | 163, 117 | 262, 203 | 1,463, 1,391 | 1,258, 1,257 |
| Binary, comparing the first 8 bytes as a number | 90, 93 | 150, 153 | 1,510, 1,384 | 1,216, 1,137 |
| The same without branches | 128, 93 | 185, 175 | 1,625, 1,459 | 1,308, 1,205 |
| The same, prefetching the keys of three steps | 134, 99 | 174, 187 | 1,270, 1,122 | 1,087, 985 |
| Eight-way | 83, 69 | 114, 122 | 1,418, 1,284 | 1,055, 1,105 |

The eight-way search is the simplest and wins on cached pages. It was committed ("Prefetch the rows
of a long index scan, and search pages eight ways") and made a cached index range scan 9% faster.
On freight, `page` was then 9.3% of the thread against 8.0% with the prefetching binary search,
because it touches more lines of a cold page. The main job decided, and the binary search is back.

The guess that two rounds of overlapping misses would take a third of the time of six serial ones
was wrong: they save a fifth at most. On this virtual machine a cold page costs about 1 µs however it
is searched.

## Related changes

- A page's header and offsets are prefetched as soon as its address is known: `page` and `txn`
  together fell from 16.4% to 15.1%.
- A transaction remembers its last leaf in each tree, and searches there first. A descent returns
  the position in the leaf, the high key is read only past the last entry, and a copy skips the free
  space. With the first prefetching search, `page`, `btree` and `txn` fell from 15.1% to 14.9% in one
  comparison and from 13.2% to 12.3% in another. These were not measured separately.

The pivot prefetching was later replaced by key heads in the slots: see
[page versions](page-versions.md).
