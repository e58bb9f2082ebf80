# Profile-guided optimization

## Problem

On the application mix, the busiest writer's loop sets the rate, and its profile is flat: the hottest
source line has 4.5%, and only four others have 1%. No local change could gain more than a few percent.

## Options

The six writers of one cluster ran different binaries under the same load, with replay and no skew. That
was done ten times for 4 s, on each of two saturated 8-core machines. The profile came from the same mix.

| Build | The loop's CPU time per commit |
|---|--:|
| `-O2` | 1 |
| With the profile, and ThinLTO's imports disabled | 0.90 |
| With the profile and ThinLTO | 0.88 |

We use the profile without ThinLTO, which would add about three minutes of CPU time to the link of each
executable.

| Where the profile comes from | Cost |
|---|---|
| Each build records its own | Twice the compilation, and a build has to run a cluster |
| A file in the repository (chosen) | 3 MB, or 0.8 MB compressed, for each version. It goes stale, one function at a time |

The profile is sparse. Clang optimizes a function that never ran for size, but treats a missing one
normally, and users run functions that the training does not.

## A workload outside the training

The `orm` mix, three alternating runs of 4 s on a noisy host. The rates do not differ.

| Build | Commits/s | Median CPU time of all servers, µs per commit |
|---|---|--:|
| Without the profile | 34,012; 41,881; 39,914 | 378 |
| With it | 35,519; 38,661; 40,099 | 360 |

## Failures

- **The first profile had only the load generator's counts.** A node ends with `quick_exit`, which skips
  the handler that writes them. An [earlier attempt](commit-path.md#cache-misses) gained nothing, and may
  have had that error too.
- **Continuous mode** (`%c`) needs no handler, but `llvm-profdata` rejected its files as truncated. `main`
  now registers the handler for `quick_exit`.
