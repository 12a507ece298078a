#!/usr/bin/env python3
"""Simulates regions of `lumen generate --errors` beside their true-region.yaml, and prints one CSV row per region.

The seconds are settled_seconds, since undeclared hard cycles leave no serving_seconds; an empty cell means never. The
target is at most 90 minutes and 1.3 times the reference, also for priority 0, with no trip and no collapse of over 5 minutes.
"""

import argparse
import concurrent.futures
import itertools
import json
import pathlib
import subprocess
import tempfile
from typing import Any

ERRORS = ["edges", "capacities", "power", "edges,capacities,power"]
MAX_SECONDS, MAX_RATIO, MAX_COLLAPSE_SECONDS = 5400, 1.3, 300
COLUMNS = ["errors", "seed", "seconds", "reference_seconds", "ratio", "priority0_ratio", "services_unserved", "reference_services_unserved",
           "breaker_trips", "reference_breaker_trips", "longest_collapse_seconds", "attempt_count", "violations", "meets_target"]


def simulate_manifest(arguments: argparse.Namespace, directory: pathlib.Path, manifest_name: str) -> dict[str, Any]:
    """Returns the report of the run's history, which unlike its result also exists at the time limit."""
    manifest_path, history_path = directory / manifest_name, directory / "run.history"
    inputs = ["--scenario", directory / "scenario.yaml", "--json"]
    simulation = subprocess.run([arguments.lumen, "simulate", manifest_path, *inputs, "--history", history_path, "--time-limit", arguments.time_limit],
                                capture_output=True, text=True)
    if simulation.returncode not in (0, 1) and "reached the time limit" not in simulation.stderr:
        raise RuntimeError(f"simulate {manifest_path} exited with status {simulation.returncode}: {simulation.stderr[-2000:]}")
    report = subprocess.run([arguments.lumen, "report", manifest_path, history_path, *inputs], stdout=subprocess.PIPE, text=True)
    return json.loads(report.stdout)


def compute_ratio(actual: dict[str, Any], reference: dict[str, Any], key: str) -> float | None:
    return round(actual[key] / reference[key], 3) if actual[key] and reference[key] else None


def measure_region(arguments: argparse.Namespace, errors: str, seed: int) -> list[Any]:
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run([arguments.lumen, "generate", "--output", directory, "--errors", errors, "--seed", str(seed), "--scale", arguments.scale],
                       check=True, stdout=subprocess.DEVNULL)
        actual, reference = (simulate_manifest(arguments, pathlib.Path(directory), name) for name in ("region.yaml", "true-region.yaml"))
    ratios = [compute_ratio(actual, reference, key) for key in ("settled_seconds", "priority0_seconds")]
    longest_collapse = max(((collapse["end_seconds"] or actual["end_seconds"]) - collapse["begin_seconds"] for collapse in actual["collapses"]), default=0)
    violation_count = actual["verdict"]["violations"] + reference["verdict"]["violations"]
    meets_target = (all(ratio is not None and ratio <= MAX_RATIO for ratio in ratios) and actual["settled_seconds"] <= MAX_SECONDS
                    and longest_collapse <= MAX_COLLAPSE_SECONDS and not actual["breaker_trips"] and not violation_count)
    return [errors.replace(",", "+"), seed, actual["settled_seconds"], reference["settled_seconds"], *ratios,
            actual["services_unserved"], reference["services_unserved"], len(actual["breaker_trips"]), len(reference["breaker_trips"]),
            round(longest_collapse), actual["attempt_count"], violation_count, meets_target]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lumen", default="lumen", help="the executable")
    parser.add_argument("--scale", default="0.1")
    parser.add_argument("--seeds", type=int, nargs="+", default=range(1, 21))
    parser.add_argument("--errors", nargs="+", default=ERRORS, help="each is one value of lumen generate --errors")
    parser.add_argument("--time-limit", default="3h", help="of simulated time")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    print(*COLUMNS, sep=",")
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        for row in executor.map(lambda region: measure_region(arguments, *region), itertools.product(arguments.errors, arguments.seeds)):
            print(*("" if cell is None else cell for cell in row), sep=",", flush=True)


if __name__ == "__main__":
    main()
