#!/usr/bin/env python3
"""Reads the output of `scenarios.py load`, and writes an SVG plot of latency against load."""

import math
import re
import sys
from collections.abc import Iterator

LEFT, RIGHT, TOP, BOTTOM = 70, 590, 20, 290
RATE_TICK = 20_000
SERIES_COLORS = {"p50": "#1f77b4", "p99": "#d62728"}

# Commits per second, and latency in ms.
Point = tuple[float, float]


def read_series(text: str, name: str) -> list[Point]:
    rows = re.findall(rf"^rate-\S+ (\d+)/s .*?{name}=([\d.]+)", text, re.MULTILINE)
    return [(float(rate), float(latency_ms)) for rate, latency_ms in rows]


def draw_text(x: float, y: float, text: str, anchor: str = "middle", color: str = "black") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def draw_plot(series: dict[str, list[Point]]) -> Iterator[str]:
    rates, latencies_ms = zip(*(point for points in series.values() for point in points))
    max_rate: int = math.ceil(max(rates) / RATE_TICK) * RATE_TICK
    min_exponent = math.floor(math.log10(min(latencies_ms)))
    max_exponent = math.floor(math.log10(max(latencies_ms))) + 1

    def get_x(rate: float) -> int:
        return round(LEFT + (RIGHT - LEFT) * rate / max_rate)

    def get_y(latency_ms: float) -> int:
        fraction = (math.log10(latency_ms) - min_exponent) / (max_exponent - min_exponent)
        return round(BOTTOM - (BOTTOM - TOP) * fraction)

    yield '<svg xmlns="http://www.w3.org/2000/svg" width="640" height="340" font-size="13">'
    yield '<rect width="100%" height="100%" fill="white"/><g font-family="sans-serif">'
    for exponent in range(min_exponent, max_exponent + 1):
        y = get_y(10**exponent)
        yield f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#ddd"/>'
        yield draw_text(LEFT - 8, y + 4, f"{10**exponent:g} ms", "end")
    for rate in range(0, max_rate + 1, RATE_TICK):
        yield f'<path d="M{get_x(rate)} {TOP}V{BOTTOM}" stroke="#ddd"/>'
        yield draw_text(get_x(rate), BOTTOM + 18, f"{rate:,}")
    yield draw_text((LEFT + RIGHT) / 2, BOTTOM + 40, "commits/s")
    for name, points in series.items():
        color = SERIES_COLORS[name]
        pixels = [(get_x(rate), get_y(latency_ms)) for rate, latency_ms in points]
        vertices = " ".join(f"{x},{y}" for x, y in pixels)
        yield f'<polyline points="{vertices}" fill="none" stroke="{color}" stroke-width="2"/>'
        yield from (f'<circle cx="{x}" cy="{y}" r="3" fill="{color}"/>' for x, y in pixels)
        yield draw_text(pixels[-1][0] + 8, pixels[-1][1] + 4, name, "start", color)
    yield "</g></svg>"


def main() -> None:
    text = sys.stdin.read()
    series = {name: read_series(text, name) for name in SERIES_COLORS}
    if not all(series.values()):
        sys.exit("standard input has no `rate-` line of `scenarios.py load`")
    print(*draw_plot(series), sep="\n")


if __name__ == "__main__":
    main()
