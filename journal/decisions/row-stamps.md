# Row version stamps

Status: in use.

## Problem

Entries had no versions. Each writer retained 16 MiB of redo to follow locked rows, and `FOR UPDATE` of a parent wrote a
hashed marker. Unrelated rows met on the markers' leaves, and a page image failed the holders of all its rows.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| A stamp in the row's value | A lock could split a leaf, and a row of the maximum size has no room |
| A unique id for each kind of use | Up to 32 bytes per row, and an id in every update's redo |
| **An insertion id and counters, outside the page's capacity** | A full table leaf takes at least 10 KiB of memory instead of 8 |

## Limits

- An index build stores zero stamps, which is safe because a later insertion is nonzero.
- A schema change that locks whole leaves stamps no row, so it fails a named lock's holder only through C1.
- Guards and shared lock markers remain, because a plain shared lock must not write its leaf.
- A transaction on private pages still conflicts by page, also with the stamp of a shared lock.

## Cost

Two alternating runs of 3 s, with two writers on three cores of an overloaded machine. The newer binary also keeps the successors
of lost votes, so these figures exclude only a large loss. The gain on `services` was not measured.

| | Before | After |
|---|---|---|
| `freight`, commits/s | 17,730; 17,055 | 18,166; 18,488 |
| `counters`, commits/s | 13,080; 8,424 | 12,507; 9,743 |
| Server CPU of a load at scale 3, in s | 3.1; 4.5 | 6.1; 3.2 |
