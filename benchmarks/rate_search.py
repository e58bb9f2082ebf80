"""Finds the highest open-loop rate that a system sustains within the latency target."""

import math
from collections.abc import Callable

from load_generator import Run

TARGET_P99_MS = 25
INITIAL_RATE = 1000.0
MIN_RATE = 100
# The search ends when the lowest failing rate is within this factor of the highest passing one.
RESOLUTION = 1.06
# After a full-length run has missed the target, the next one has this fraction of its rate.
RATE_REDUCTION = 0.9
# Arrivals just before the end of a run can stay unsent on a system that keeps up.
MAX_UNSENT_FRACTION = 0.005


def meets_target(run: Run) -> bool:
    report = run.report
    return bool(max(report["p99_ms"], report["reads"]["p99_ms"]) <= TARGET_P99_MS
                and report["failed"] + report["reads"]["failed"] == 0
                and report["unsent"] <= MAX_UNSENT_FRACTION * report["rate"] * report["seconds"])


def search_above(passing_rate: float, factor: float, try_rate: Callable[[float], bool]) -> float:
    """Returns the highest rate that try_rate accepts, or else passing_rate.

    The first attempt is at factor times passing_rate.
    """
    while try_rate(passing_rate * factor):
        passing_rate *= factor
        factor = min(factor * factor, 2)
    while factor > RESOLUTION:
        factor = math.sqrt(factor)
        if try_rate(passing_rate * factor):
            passing_rate *= factor
    return passing_rate


def find_highest_rate(client_counts: tuple[int, ...],
                      measure_short_run: Callable[[int, float], Run],
                      measure_full_run: Callable[[int, float], Run]) -> Run:
    """Returns the first full run that meets the target, or the one at MIN_RATE.

    Both callbacks take a client count and a rate.
    """
    def try_rate(rate: float) -> bool:
        # One stall of the disk fails a short run, so a rate has a second attempt.
        return any(meets_target(measure_short_run(client_count, rate)) for _ in range(2))

    best_rate, best_client_count = float(MIN_RATE), client_counts[0]
    # Fills the caches.
    measure_short_run(best_client_count, INITIAL_RATE)
    for client_count in client_counts:
        rate = search_above(best_rate, max(INITIAL_RATE / best_rate, RESOLUTION), try_rate)
        if rate > best_rate:
            best_rate, best_client_count = rate, client_count
    while True:
        run = measure_full_run(best_client_count, best_rate)
        if meets_target(run) or best_rate <= MIN_RATE:
            return run
        best_rate = max(best_rate * RATE_REDUCTION, MIN_RATE)
