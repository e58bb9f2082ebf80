# Unicode case

## Problem

Only ASCII letters had case, so a unique index on `lower(email)` accepted both `müller` and `MÜLLER`.

## Library

The C library's `C.utf8` is what PostgreSQL calls, and needs no new package. A test compares every
character up to U+1FFFF with PostgreSQL. ICU was not tried: its classes are not the C library's.

## Regular expressions

RE2's `\w`, `[:alpha:]` and `\b` know only ASCII, and its case folding is not PostgreSQL's. Only the
last option was built.

| Option | Objection |
|---|---|
| RE2's `\pL` and `(?i)` | Other answers than PostgreSQL's, and no word boundary |
| Write each class as its ranges | Hundreds of ranges for each repetition of `\w{1,255}`, and no word boundary |
| Replace each character of the text by a symbol for all characters that the pattern cannot tell apart | One more pass over a non-ASCII text, and a compilation when a text needs a new symbol |

An ASCII text is its own encoding. Nanoseconds for each of 500,000 generated rows, the best of three
runs on a busy machine:

| Test | Before | After |
|---|---|---|
| `'parcel 7' ~ '^\w+ \d+$'` | 328 | 270 |
| `'päckchen 7' ~ '^\w+ \d+$'` | 315, and false | 408 |
| `'päckchen 7' ILIKE '%EN 1%'` | 320 | 325 |

## Existing data

A catalog that has never been changed is `C.utf8`, and its first change stores that. One without the
record is `C`. A backup without a locale is restored as `C`, because its unique indexes might not
build otherwise.

`COLLATE "C"` had been accepted and ignored, which was right only while it equalled the default. The
comparison with PostgreSQL also showed that the type `name` has that collation. The binder now
derives collations.
