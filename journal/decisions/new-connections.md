# The first seconds of a load

Status: spare sequence ranges are in use. **A new database still starts with a backlog of 1 to 1.6 s.**

## Problem

Every open-loop run began with a backlog, also on a warm cluster, and a newly loaded `services` database committed 2,500 to 6,000/s at first.

## Causes

A temporary build logged each lost attempt with its tree and its wait. `quorate_simulated_bench` ran each mix twice on one database, with new
connections for the second run. It charges no CPU time and still shows both effects, so conflicts start them.

- **New connections.** Each reserved a range after all others, so its first row went to the last leaf of the table and of every index on that key. 900
  connections on six writers took turns on those leaves and on the counter. The longest waits of the second run were all there: in the application mix on `audit_log`
  and the counter, and in `services` on the counters and the two indexes on `order_id`.
- **Empty trees.** All writers share the few leaves of each index until conflicts have [divided them](contention-splits.md). A transaction of `services` writes
  many such trees, and waits on no single one dominate. In the first simulated second, a commit took 2.6 placements and followed 16 right links whose separators were not yet posted.
  The writers then use 13 to 16 cores for 2,500 to 6,000 commits/s. A profile on a busy machine was flat: no function of Quorate exceeded 2%, and the placement had 12%.

The load generator is not the cause. Its clients start within 20 ms of the first scheduled time.

## Spare ranges

The fourth reservation of a writer that collides within a second reserves 256 ranges before its own (`spare_sequence_ranges.h`). For one second, the column defaults
of that writer's connections take those, so their rows go to leaves that only this writer uses. [A later change](services-tail.md#changes) extends both the trigger and the lifetime.

A spare range is what a session would hold if it had reserved it just before the reserving session did. So the [rules for outdated ranges](explicit-nextval.md)
apply unchanged: no explicit `nextval` uses it, `setval` discards it, and `currval` of it cannot reposition the sequence. A session takes none that is behind its earlier values.

An idle 32-core virtual machine, six writers with three SQL threads, zones 1 ms apart, scale 5, 900 clients, and runs of 3 s. One binary alternated three times with and without the
change, and `bench check` passed. The host disturbed the third run without it and the second with it: the virtual CPUs waited 34 and 39 s, against 1 to 6 s. Each cell
has the p99 in ms of the transactions scheduled in that interval, for each run.

| Load | Interval, s | Without | With |
|---|---|---|---|
| Application mix at 20,000/s, second run on the database | 0 to 0.5 | 283; 316; 394 | 138; 227; 137 |
| | 0.5 to 1 | 65; 72; 237 | 23; 35; 41 |
| `services` at 8,000/s, second run | 0 to 0.5 | 688; 649; 846 | 192; 762; 232 |
| | 0.5 to 1 | 448; 499; 826 | 26; 724; 23 |
| | 1 to 1.5 | 231; 235; 618 | 31; 483; 28 |
| Application mix, new database | 0 to 0.5 | 1,104; 1,124; 1,141 | 1,047; 1,046; 942 |
| | 1.5 to 2 | 27; 264; 569 | 21; 22; 78 |
| `services`, new database | 1 to 1.5 | 1,350; 1,610; 1,773 | 1,200; 1,643; 1,548 |

In the simulator, at scale 1 and the same rates, these many transactions of the first second took over 25 ms, for three seeds:

| Load | Without | With |
|---|---|---|
| Application mix, second run | 646; 537; 671 | 202; 200; 202 |
| `services`, second run | 897; 896; 970 | 198; 209; 219 |
| Application mix, new database | 2,205; 2,526; 1,571 | 1,109; 1,553; 1,552 |
| `services`, new database | 1,953; 2,104; 2,091 | 994; 968; 1,081 |

## What was not kept

The counts are as in the last table, without spare ranges unless stated.

| Option | Result |
|---|---|
| 64 spare ranges instead of 256, in a prototype | `services`: 225 against 172 in the second run, and 1,046 against 933 on a new database, with one seed |
| Divide a tree's leaves after 12 conflicts in 100 ms | New database: 1,317 to 1,341 for `services`, and 1,367 to 1,487 for the application mix. With the prototype's spare ranges, 588 against 933. No gain in the second run. Its growth of trees was not measured |
| Divide them from a tree cost of 16 instead of 128, with spare ranges, on 32 cores | `services`, new database, 1 to 1.5 s: a p99 of 1,532; 1,579; 1,170 ms, so no gain |
| Also split before the last entry after an insertion behind it | At most 15% fewer than with the 100 ms rule alone |

## Limits

- An `integer` sequence gets no spare ranges, because it cannot afford the gaps. Its new connections still share the last leaves.
- On a new database the simulator recovers in 0.4 s, and real writers need 1.5 to over 3 s. Measure after that, or on a used database.
- Writing new index entries into a range per writer
  while a tree is small has not been tried. [Other attempts](services-tail.md#what-was-not-kept) gained little.
