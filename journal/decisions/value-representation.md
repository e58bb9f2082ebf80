# The representation of SQL values

## Problem

The writer's one thread should spend under 15 microseconds on the SQL of a freight transaction.
That covers some tens of parameter, column and intermediate values, among them `numeric(16, 2)`
balances, so a value operation may cost tens of nanoseconds and should not allocate. `numeric` must
still be exact at any size.

## Measurements

A temporary microbenchmark, not kept: clang 19 `-O2`, glibc `malloc`, an AMD EPYC shared with other
builds. Each figure is the median of five loops of 500,000 calls, in nanoseconds. The two runs
differ only in the machine's load average, 22 and 71 on 32 cores, and in the UTF-8 change below.
Only ratios within a run mean much.

| Operation | Run 1 | Run 2 |
|---|---|---|
| Copy an integer: `Value` / `std::variant` | 0.7 / 1.9 | 1.6 / 4.9 |
| Copy 20 bytes of text | 0.7 / 13.5 | 1.7 / 31.6 |
| Copy 150 bytes of text | 2.1 / 14.2 | 4.3 / 33.7 |
| Add small numerics, with scale alignment and `Result` | 10.1 | 14.9 |
| Add numerics through GMP, 26 digits | 212 | 488 |
| Bare `mpz_class` addition | 16.1 | 34.7 |
| Bare `cpp_int` addition | 4.0 | 8.5 |
| Divide numerics | 470 | 1107 |
| Coerce to `numeric(16, 2)` | 34 | 41 |
| `integer + integer` through `Function::evaluate` | 2.8 | 6.3 |
| Parse `integer` / `numeric` / `timestamp` | 25 / 34 / 190 | 40 / 48 / 287 |
| Parse 150 bytes as `varchar(200)` | 252 | 65 |
| Append / read an integer key | 8.7 / 12.6 | 19.0 / 18.3 |
| Append / read / skip a stored integer | 8.1 / 18.3 / 10.2 | 17.7 / 20.9 / 11.4 |
| 64 random bits | 366 | 694 |

## Decisions

**A 24-byte tagged value.** The alternative was a `std::variant` with `std::string`: 40 bytes, and
an allocation to copy any text above 15 bytes. `Value` keeps 22 bytes inline, which also fits an
interval or a UUID, and shares longer text through a non-atomic count. The design came first and
the comparison afterwards. A 16-byte value was not built: an interval or a UUID would not fit
beside the tag.

**A 64-bit coefficient, with GMP beyond.** Intermediate results use `__int128`. The slow path is 20
to 30 times slower, and most of that is unpacking and packing, not the addition. Boost's `cpp_int`
adds small numbers faster than the fast path does, although without scales or an error result. It
does not fit in a `Value`, and MPFR, which provides `ln`, `exp` and `power`, works on GMP integers.
Division always takes the slow path. The freight workload does not divide, so that was left.

**Fixed-width stored numerics.** `numeric(p, s)` up to 18 digits is stored in 8 bytes, so updating
a balance never changes the row's size, and the redo record holds only the changed bytes.

**One variable-length key encoding for all integer types.** Drivers bind `bigint` or `smallint`
parameters against `integer` columns. With one encoding the planner needs no cast and no range
check, and an identifier below 236 takes one byte.

**`jsonb` as canonical text.** Output is a copy, and `json` and `jsonb` share all access code. The
cost is a scan of the document for each lookup. No binary layout was built or measured.

**SHA-256 in counter mode for `random` and `gen_random_uuid`.** A re-execution must repeat its
values, so the generator is seeded for every transaction, and seeding must be free. UUIDs are used
as unguessable tokens, which rules out a simple generator. Only the queries that call it pay.

## What went wrong

- Validating UTF-8 with a library decoder took most of the 252 ns for 150 ASCII bytes, ten times
  any other freight parameter. A vectorizable ASCII check in front of it gave 65 ns, under more
  load.
- Reading a stored integer costs more than expected. The guess was the extra move into the
  `Result`. Constructing it in place measured 22.9 ns against 19.2 ns, in line with the noise on the
  unchanged operations, and was reverted.
- Valid samples found almost no bugs; mutating one character of them did. `Jan-08-1e99` was read as
  2001-01-08 in the POSIX zone `e99`, and `30 days1` as 30 days and a second. Both are errors now.
- `avg` of floats began as a sum and a count. PostgreSQL also keeps the squared deviations, and
  fails when they overflow, so `avg` now shares the accumulator of `variance`.
- `date_part` began as `extract` converted to a float. PostgreSQL adds the terms in floating point,
  which changes the last digit.
- The first limit on `LIKE`, 2^28 steps, was far too high for a shared event loop.
