# The baseline

The tag `baseline` is commit `6a7fbe7d8b029433a395f81204df1dff72a46325`: the first one on which the
freight workload's `load`, `run` (900 clients, every mix, both modes) and `check` passed with stock
psql and pgbench, as did `pgbench -i` and its default script. It needs `libprotobuf-c-dev`, which its
package list lacks.

Three runs on an otherwise idle 32-core AMD EPYC virtual machine, scale 50, 900 pgbench clients,
default settings, all nodes and clients on the same cores:

| Load | Measured for | Commits/s | p99 ms |
|---|---|---|---|
| freight, one-shot | 8 s | 77,216; 84,415; 80,705 | 59.2; 54.8; 58.9 |
| freight, one-shot, 40,000/s | 5 s | 40,138; 40,130; 40,139 | 16.2; 18.8; 18.8 |
| hot, one-shot | 2 s | 29,718; 27,907; 27,968 | 37.2; 47.9; 37.5 |
| regional, interactive | 3 s | 36,790; 36,647; 33,943 | 228; 279; 215 |

In the closed loop the writers used about 68 µs of CPU per commit and were 90% busy, and the storage
nodes together 66 to 99 µs. Half of the cores were idle. By the main number, commits/s at a p99 of
25 ms, the baseline lies between 40,000 and 77,000.

## Ratio to the baseline

Three alternating runs on 28 idle cores, one-shot freight through pgbench, 8 s after a 4 s warm-up:

| Commit | Commits/s | p99 ms | Server CPU µs/commit |
|---|---|---|---|
| `baseline` | 87,889; 87,360; 79,947 | 53.0; 51.8; 57.5 | 126; 128; 144 |
| `63eddc5` | 135,191; 135,942; 143,050 | 18.5; 18.2; 17.0 | 118; 119; 114 |

That is 1.54, 1.56 and 1.79 times the throughput, at about a third of the p99.

## Commit 48151837 against 16b061e4

Runs without alternation suggested that the code had become slower after `16b061e4`. Two alternating rounds of 5 s on 32 cores, with zones 1 ms
apart, did not confirm that. `48151837` has a newly recorded compiler profile.

| Build | Services, closed loop, commits/s | TPC-C, new orders/s | Its p99 ms | `hot-rows` at 2,000/s, p99 ms |
|---|---|---|---|---|
| `16b061e4` | 15,469; 13,620 | 2,016; 1,140 | 108; 696 | 31; 40 |
| `48151837` | 16,311; 15,614 | 1,764; 1,163 | 125; 848 | 35; 30 |
| The same with `--writer-threads 3` | 14,162; 16,959 | 960; 1,923 | 709; 112 | 35; 31 |

Each build had one slow run of TPC-C. The cause is unknown.

## Commit 8a930e8b

Commit `8a930e8b` alternated with PostgreSQL 18.6 and the previous release (`ef5b437`) for three rounds, all with the load generator of
`8a930e8b`. Each comparison has a new database, on which its cases run in order. A run lasts 8 s after a 3 s warm-up.
The **zones are 1 ms apart**, so these rates are not comparable with those of the sections that have no such delay.

Quorate has its default settings and 900 clients. PostgreSQL has 96, which an earlier search on `services` preferred to 192 and 384.
In an open loop, latency starts at the scheduled send time. It always includes retries.

In total, the virtual CPUs waited for the host for 29, 26 and 20 s in the rounds of `8a930e8b`, which took 228 to 230 s. In those of the other systems they
waited for 23, 6 and 8 s, in 316, 181 and 189 s.

```sh
options="--zone-rtt-ms 1 --scale 20 --rounds 1 --warmup 3 --seconds 8 --wal-mb 2048"
quorate="--systems build/release/quorate $options"
postgresql="--systems postgresql --postgresql-programs pg18/bin $options"
```

### Services

```sh
benchmarks/compare.py services-rates $quorate
benchmarks/compare.py services-rates $postgresql
```

This is the [`services` mix](../../docs/bench.md#services). The waiting rows set `quorate.on_conflict = wait`, choose writers at random and never retry.

| Offered per second | System | Commits/s | p50 ms | p99 ms | `40001`, % | Server CPU µs/commit |
|---|---|---|---|---|---|---|
| 4,000 | `8a930e8b` | 3,988; 3,989; 3,987 | 9.0; 9.1; 9.0 | 18; 18; 18 | 0.82; 0.84; 0.75 | 3,021; 3,021; 2,984 |
| | PostgreSQL | 3,968; 3,968; 3,968 | 6.5; 6.0; 6.1 | 9.9; 9.1; 9.2 | 0 | 1,870; 1,827; 1,461 |
| 6,000 | `8a930e8b` | 5,984; 5,985; 5,982 | 10; 9.9; 10 | 21; 20; 21 | 1.1; 1.1; 1.1 | 2,583; 2,636; 2,591 |
| | `8a930e8b`, waiting | 6,028; 6,024; 6,026 | 15; 16; 15 | 29; 30; 29 | 0 | 2,863; 2,942; 2,936 |
| | PostgreSQL | 5,978; 5,978; 5,979 | 6.8; 6.4; 6.4 | 31; 9.9; 9.9 | 0 | 1,833; 1,059; 1,683 |
| 8,000 | `8a930e8b` | 8,012; 8,016; 8,015 | 12; 11; 11 | 27; 24; 24 | 1.7; 1.5; 1.5 | 2,049; 2,111; 2,091 |
| | PostgreSQL | 8,019; 8,019; 8,019 | 7.7; 7.2; 6.7 | 17; 14; 12 | 0 | 1,793; 1,787; 1,784 |
| 10,000 | `8a930e8b` | 9,994; 9,950; 9,950 | 14; 12; 12 | 143; 28; 26 | 3.0; 2.0; 1.9 | 1,645; 1,730; 1,694 |
| Closed loop | `8a930e8b` | 15,930; 16,632; 17,334 | 24; 23; 22 | 1,212; 1,171; 1,122 | 7.7; 7.7; 7.6 | 1,226; 1,240; 1,190 |
| | `8a930e8b`, waiting | 11,708; 11,278; 12,522 | 25; 25; 24 | 1,950; 1,982; 1,835 | 0 | 1,671; 1,806; 1,619 |
| | PostgreSQL | 8,895; 9,586; 10,139 | 11; 9.9; 9.4 | 20; 18; 17 | 0 | 1,854; 1,709; 1,651 |

**At a p99 of 25 ms, PostgreSQL is faster:** it commits 8,900 to 10,100 per second, and Quorate met that limit at 8,000/s in two of three runs.
Quorate's closed loop has 1.7 times PostgreSQL's rate, with a p99 above 1 s. There, 4.0 to 4.1% of the transactions get `40001` on
`customers`, and 3.3 to 3.4% on the eight rows of `promotions`.

### Other mixes

```sh
benchmarks/compare.py application-rates $quorate
benchmarks/compare.py application-rates $postgresql
benchmarks/compare.py freight --cases one-shot $quorate
benchmarks/compare.py tpcc --cases default --warehouses 16 --clients 192 $quorate
benchmarks/compare.py tpcc --cases read-committed --warehouses 16 --clients 96 $postgresql
```

The hub and counter classes of the application mix are one-shot, unless stated. A sixth of that mix only reads, so 24,000 offered
transactions are 20,000 commits. `ef5b437` ran it with `--cases '24k|closed'`.

| Work | System | Commits/s | p50 ms | p99 ms | `40001`, % | Server CPU µs/commit |
|---|---|---|---|---|---|---|
| Application, offered 24,000/s | `8a930e8b` | 19,994; 19,994; 20,005 | 8.3; 9.2; 8.0 | 23; 26; 22 | 1.3; 1.5; 1.3 | 858; 835; 903 |
| | `ef5b437` | 16,657; 16,638; 16,442 | 9.6; 8.5; 9.0 | 7,012; 6,750; 7,012 | 3.1; 3.0; 2.8 | 859; 869; 925 |
| Offered 30,000/s | `8a930e8b` | 24,972; 24,962; 24,963 | 9.7; 10; 9.4 | 31; 34; 28 | 2.0; 2.2; 1.8 | 718; 696; 731 |
| Closed loop | `8a930e8b` | 39,831; 37,549; 37,376 | 17; 18; 19 | 75; 78; 77 | 4.8; 4.8; 4.8 | 522; 542; 575 |
| | `ef5b437` | 32,991; 33,102; 32,394 | 17; 16; 17 | 264; 276; 295 | 2.9; 2.8; 2.7 | 495; 500; 489 |
| | PostgreSQL | 6,185; 6,708; 6,604 | 8.3; 7.7; 7.5 | 264; 250; 250 | 0 | 1,303; 1,225; 1,220 |
| Closed loop, all classes half interactive | `8a930e8b` | 14,531; 14,799; 14,207 | 7.2; 7.2; 7.4 | 1,901; 1,860; 1,958 | 3.8; 4.0; 3.9 | 1,178; 1,105; 1,182 |
| One-shot freight | `8a930e8b` | 108,295; 108,788; 109,192 | 7.6; 7.5; 7.5 | 29; 29; 28 | 0 | 175; 172; 174 |
| | `ef5b437` | 105,366; 112,389; 110,923 | 7.9; 7.4; 7.5 | 27; 25; 26 | 0 | 160; 155; 156 |
| TPC-C, in new orders/s | `8a930e8b`, 192 clients | 1,906; 1,873; 1,860 | 47; 47; 47 | 115; 123; 138 | 55; 55; 55 | 4,623; 4,815; 4,766 |
| | PostgreSQL, READ COMMITTED, one run | 636 | 40 | 717 | 0 | 6,184 |

By the medians, the application's closed loop is 14% faster than in the previous release, with 9% more CPU time per commit and more retries.
**Freight is 2% slower,** within that release's range, **with 12% more CPU time and a higher p99.**

PostgreSQL ran TPC-C only in the first round. That rate is about half of [its earlier ones](#tpc-c), which had no delay between zones,
and one run does not establish a ratio. Its client count was not selected again for that mix or for the application.

## Application mix and freight

This section and the next compare commit `fa39289` with PostgreSQL 15.20, without a delay between zones.

```sh
options="--rounds 1 --warmup 2 --seconds 6 --wal-mb 2048"
benchmarks/compare.py application --cases '40k|closed' --scale 20 $options
benchmarks/compare.py application-replay --scale 20 $options
benchmarks/compare.py freight --cases one-shot --scale 20 $options
benchmarks/compare.py hot --scale 1 $options
```

The application mix has secondary indexes and foreign keys, and half of its transactions are interactive.
Freight has plain tables and one-shot transactions. Only writes count as commits. Each run lasts 6 s
after a 2 s warm-up. The systems alternate for three rounds. Each round creates new databases and selects
PostgreSQL's client count again.

| Work | System | Clients | Commits/s | p99 ms | Median server CPU µs/commit |
|---|---|--:|---|---|--:|
| Application, hub and counter classes one-shot | Quorate | 900 | 46,042; 50,008; 50,315 | 91; 77; 83 | 362 |
| | PostgreSQL | 96; 96; 192 | 14,220; 12,972; 12,602 | 96; 110; 426 | 1,147 |
| | Release 0.1.0, one separate run | 900 | 3,893 | 492 | 1,928 |
| Application | Quorate with replay | 900 | 48,868; 50,701; 46,177 | 67; 55; 69 | 359 |
| Freight | Quorate | 900 | 146,750; 141,191; 141,723 | 19; 21; 22 | 120 |
| | Release 0.1.0 | 900 | 133,007; 144,462; 136,446 | 22; 21; 25 | 126 |
| | PostgreSQL, separate runs | 48 | 17,302; 17,586; 18,066 | 12; 9.1; 9.5 | 539 |
| One counter (`hot`) | Quorate | 900 | 61,324; 57,800; 63,340 | 18; 20; 18 | 62 |
| | Release 0.1.0 | 900 | 58,389; 63,680; 65,159 | 20; 18; 18 | 61 |

In the first row, 3.6 to 4.0% of the transactions get `40001` and are retried. With replay, none do.

**An open loop of 40,000 application commits/s falls behind** in these runs, although the closed loop is
faster. Its latency starts at the scheduled send time, so it includes the backlog. It runs before the
closed loop, on the same database. At that rate the busiest region sends 11,000 commits/s to one writer,
which has one thread here and managed about 8,400 in [separate runs](session-cache-misses.md#the-application-mix).

| Open loop, 900 clients | Commits/s | p99 ms | Median server CPU µs/commit |
|---|---|---|--:|
| Hub and counter classes one-shot | 38,004; 37,322; 37,960 | 3,768; 2,900; 2,769 | 473 |
| With replay | 39,036; 38,810; 37,921 | 2,195; 2,130; 2,310 | 454 |
| With replay, each region moved to another writer | 38,711; 38,076; 36,968 | 1,278; 1,868; 2,540 | 460 |

## TPC-C

```sh
benchmarks/compare.py tpcc --warehouses 16 $options
```

The method is the same, with 16 warehouses. Each round selects the client count of both systems.

| System | Clients | New orders/s | p99 ms | Retried, % |
|---|---|---|---|---|
| Quorate | 384; 48; 192 | 1,498; 1,449; 1,769 | 440; 51; 166 | 33; 14; 30 |
| Quorate with replay | 384 | 2,365; 2,809; 3,135 | 446; 412; 367 | 0.09; 0.07; 0.10 |
| PostgreSQL, REPEATABLE READ | 96 | 1,335; 1,334; 1,278 | 168; 171; 203 | 39; 38; 39 |
| PostgreSQL, READ COMMITTED | 96 | 1,093; 1,522; 1,588 | 146; 85; 79 | 0 |
