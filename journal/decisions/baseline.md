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
