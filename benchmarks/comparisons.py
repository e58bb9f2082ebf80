"""What compare.py measures on each system. docs/bench.md describes the mixes and the options."""

from dataclasses import dataclass, field, replace

REPLAY = "--set quorate.on_conflict=replay"
HOT_ONE_SHOT = "--one-shot-classes hub_transfer,inspect"
# A sixth of the application mix only reads, so this schedules 40,000 commits per second.
APPLICATION_RATE = "--rate 48000"
PAUSED = "--commit-pause-ms 5 --routing single"
WAIT = "--set quorate.on_conflict=wait --retry never --routing random"
UNLIMITED_TRIES = "--max-tries 1000000"
POSTGRESQL_CLIENT_COUNTS = (48, 96, 192, 384)


@dataclass(frozen=True)
class Case:
    name: str
    run_options: str = ""
    # If there are several, short runs select the one with the highest commit rate.
    client_counts: tuple[int, ...] = (900,)
    # Moves each region to another writer, whose cache has not seen its access pattern.
    writer_offset: int = 0
    seconds: int = 8


@dataclass(frozen=True)
class Comparison:
    """The cases of a system run in order on one database, so the first finds no event rows."""

    mix: str
    quorate_cases: list[Case]
    postgresql_cases: list[Case] = field(default_factory=list)
    # For all cases.
    run_options: str = ""
    cluster_options: str = ""
    min_zone_rtt_ms: float = 0
    # Compares the number of pages after the cases with that of the same rows, newly loaded.
    counts_pages: bool = False


def define_best_case(name: str, run_options: str = "") -> Case:
    return Case(name, run_options, POSTGRESQL_CLIENT_COUNTS)


def define_application_cases(run_options: str) -> list[Case]:
    open_loop = Case("40k", f"{run_options} {APPLICATION_RATE}")
    return [open_loop, replace(open_loop, name="40k-moved", writer_offset=1),
            Case("closed", run_options)]


def define_rate_cases(rates: list[int], client_count: int, run_options: str = "") -> list[Case]:
    """Offers each of `rates`, in thousands of transactions per second, and then a closed loop."""
    return [*(Case(f"{rate}k", f"{run_options} --rate {rate}000", (client_count,))
              for rate in rates), Case("closed", run_options, (client_count,))]


def define_degraded_comparison(fault_options: str) -> Comparison:
    return Comparison("freight", [Case("40k", "--rate 40000", seconds=20)],
                      cluster_options=f"--segments 200 {fault_options}", min_zone_rtt_ms=1)


BATCH_CASES = [Case("1", client_counts=(1,)), Case("12", "--routing single", (12,))]
ONE_CLIENT = Case("one-client", client_counts=(1,))
PAUSED_CASE = Case("paused", PAUSED, (12,))
HOT_ROWS_CASE = Case("2k", "--rate 2000")

COMPARISONS = {
    **{mix: Comparison(mix, [Case("default")], [define_best_case("default")], UNLIMITED_TRIES)
       for mix in ("services", "services-serial", "services-uuid")},
    "services-rates": Comparison(
        "services",
        [*define_rate_cases([4, 6, 8, 10], 900), Case("wait-6k", f"{WAIT} --rate 6000"),
         Case("wait", WAIT)],
        define_rate_cases([4, 6, 8], 96), UNLIMITED_TRIES),
    "application-rates": Comparison(
        "application", [*define_rate_cases([24, 30], 900, HOT_ONE_SHOT), Case("interactive")],
        [Case("closed", HOT_ONE_SHOT, (96,))]),
    "hot-rows": Comparison("hot-rows", [HOT_ROWS_CASE],
                           [Case("2k", "--rate 2000", (96,))], UNLIMITED_TRIES),
    "hot-rows-cache-lag": Comparison("hot-rows", [HOT_ROWS_CASE], [], UNLIMITED_TRIES,
                                     cluster_options="--cache-lag-ms 50"),
    "application-replay": Comparison("application", define_application_cases(REPLAY),
                                     [define_best_case("closed")]),
    "application": Comparison("application", define_application_cases(HOT_ONE_SHOT),
                              [define_best_case("closed", HOT_ONE_SHOT)]),
    "retries": Comparison("application", [Case(policy, f"--retry {policy}")
                                          for policy in ("immediate", "backoff", "never")]),
    "inserts": Comparison("inserts", [Case("default"), Case("replay", REPLAY), PAUSED_CASE],
                          [define_best_case("default"), PAUSED_CASE], "--retry never"),
    "orm": Comparison("orm", [Case("default"), Case("replay", REPLAY)],
                      [define_best_case("default")], "--retry never"),
    "batch-load": Comparison("batch-load", [*BATCH_CASES, Case("12-spread", client_counts=(12,))],
                             BATCH_CASES),
    "tpcc": Comparison("tpcc", [define_best_case("default"), define_best_case("replay", REPLAY)],
                       [define_best_case(level, f"--isolation {level}")
                        for level in ("repeatable-read", "read-committed")],
                       # A transaction has about 30 round trips, which keeps the client busy.
                       f"{UNLIMITED_TRIES} --threads 16"),
    "services-wait": Comparison("services", [Case("wait", WAIT)],
                                [define_best_case("default", "--retry never")]),
    "tpcc-wait": Comparison(
        "tpcc", [define_best_case("wait", WAIT)],
        [define_best_case("default", "--isolation read-committed --retry never")], "--threads 16"),
    "tpcc-functions": Comparison("tpcc-functions", [define_best_case("default")],
                                 [define_best_case("default", "--isolation read-committed")],
                                 UNLIMITED_TRIES),
    "pages": Comparison("application",
                        [Case("ten-minutes", f"{REPLAY} {APPLICATION_RATE}", seconds=600)],
                        counts_pages=True),
    "freight": Comparison(
        "freight",
        [Case("one-shot"), Case("replay", f"--mode interactive {REPLAY}"),
         Case("interactive", "--mode interactive"), ONE_CLIENT],
        [define_best_case("one-shot"), define_best_case("interactive", "--mode interactive"),
         ONE_CLIENT]),
    "regional": Comparison(
        "regional", [Case("one-shot"), Case("interactive", "--mode interactive")],
        [Case(mode, f"--mode {mode}", (96, 192, 384, 900))
         for mode in ("one-shot", "interactive")]),
    "hot": Comparison("hot", [Case("one-shot")], [Case("one-shot", client_counts=(2, 6, 24))]),
    "healthy": define_degraded_comparison(""),
    "cache-lag": define_degraded_comparison("--cache-lag-ms 50"),
    "slow-replica": define_degraded_comparison("--slow-storage-ms 100"),
}
