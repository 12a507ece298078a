#!/usr/bin/env python3
"""Simulates small regions with inference, without it, and with their true manifest. See README.md."""

import argparse
import concurrent.futures
import csv
import itertools
import math
import pathlib
import statistics
import subprocess
import sys
import tempfile

sys.path.append(str(pathlib.Path(__file__).resolve().parent.parent))

from fixed_regions import list_fixed_regions
from random_regions import FEATURES, SECOND_POWER_ON_SECONDS, generate_region
from region import Region
from wrong_manifest import MAX_RATIO, MAX_TRUE_RATIO, Report, Row, divide, get_longest_collapse_seconds, simulate_manifest

TIME_LIMIT_SECONDS = 6 * 3600
INVALID_INPUT_STATUS = 2
COLUMNS = ["kind", "region", "seconds", "seconds_without_inference", "reference_seconds", "ratio", "misses_target", "longest_collapse_seconds",
           "preemption_count", "window_count", "false_edge_count", "violations"]


def get_seconds(report: Report, features: list[str]) -> float | None:
    """A region with a broken service never serves, so it is timed by settled_seconds."""
    seconds = report["settled_seconds" if "broken" in features or "fixed" in features else "serving_seconds"]
    return seconds and round(seconds - (SECOND_POWER_ON_SECONDS if "second" in features else 0), 1)


def measure_region(arguments: argparse.Namespace, kind: str, name: str, region: Region) -> Row:
    features, is_true = kind.split("+"), region.manifest == region.true_manifest
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = pathlib.Path(arguments.output_directory or temporary_directory) / f"{kind}-{name}"
        region.write_files(directory)
        check = subprocess.run([arguments.lumen, "check", directory / "region.json"], capture_output=True, text=True)
        if check.returncode == INVALID_INPUT_STATUS:
            print(f"{kind} {name} is skipped: {check.stderr.strip()}", file=sys.stderr)
            return {"kind": kind, "region": name, "ratio": None, "violations": 0}

        def simulate(manifest_name: str, *flags: str) -> Report:
            return simulate_manifest(arguments, [arguments.lumen, *flags], directory / manifest_name, directory / "scenario.json", TIME_LIMIT_SECONDS)

        actual, reference = simulate("region.json"), simulate("true-region.json", "--disable-inference", "all")
        disabled = reference if is_true else simulate("region.json", "--disable-inference", "all")
    seconds, reference_seconds = get_seconds(actual, features), get_seconds(reference, features)
    ratio = divide(seconds or math.inf, reference_seconds)
    true_edges = {row[:2] for row in region.dependencies if row[2] != "none"}
    return {
        "kind": kind, "region": name, "seconds": seconds, "seconds_without_inference": get_seconds(disabled, features), "reference_seconds": reference_seconds,
        "ratio": ratio, "misses_target": ratio and ratio > (MAX_TRUE_RATIO if is_true else MAX_RATIO),
        "longest_collapse_seconds": get_longest_collapse_seconds(actual), "preemption_count": actual["preemption_count"], "window_count": len(actual["windows"]),
        "false_edge_count": sum((edge["service"], edge["dependency"]) not in true_edges for edge in actual["observed"]),
        "violations": sum(report["verdict"]["violations"] for report in (actual, disabled, reference)),
    }


def print_summary(rows: list[Row]) -> None:
    for kind, group in itertools.groupby((row for row in rows if row["ratio"]), lambda row: row["kind"]):
        regions = list(group)
        ratios = [row["ratio"] for row in regions]
        print(f"{kind}: {len(regions)} regions, median {statistics.median(ratios):.2f}, worst {max(filter(math.isfinite, ratios), default=math.inf):.2f}, "
              f"{sum(row['misses_target'] for row in regions)} miss the target, {ratios.count(math.inf)} never serve "
              f"({sum(not row['seconds_without_inference'] for row in regions)} without inference)", file=sys.stderr)
    print(f"violations: {sum(row['violations'] for row in rows)}", file=sys.stderr)


def parse_kind(kind: str) -> str:
    if not set(kind.split("+")) <= set(FEATURES):
        raise argparse.ArgumentTypeError(f"kind {kind!r} must consist of {', '.join(FEATURES)}, joined by +")
    return kind


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lumen", default="lumen", help="the executable")
    parser.add_argument("--kinds", type=parse_kind, nargs="+", default=["plain", "wild", "lookup", "edges", "caps"], help="the kinds of random regions")
    parser.add_argument("--seeds", type=int, nargs="+", default=range(1, 101))
    parser.add_argument("--fixed", nargs="*", metavar="PREFIX", help="simulate the fixed regions instead: those whose names have a PREFIX, or all")
    parser.add_argument("--output-directory", help="keep the files of each region there")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    if arguments.fixed is None:
        regions = [(kind, str(seed), generate_region(kind.split("+"), seed)) for kind in arguments.kinds for seed in arguments.seeds]
    else:
        regions = [("fixed", name, region) for name, region in list_fixed_regions() if name.startswith(tuple(arguments.fixed or [""]))]
        if not regions:
            parser.error(f"--fixed: no region's name starts with any of {arguments.fixed}")
    writer, rows = csv.DictWriter(sys.stdout, COLUMNS, lineterminator="\n"), []
    writer.writeheader()
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        for row in executor.map(lambda region: measure_region(arguments, *region), regions):
            writer.writerow(row)
            sys.stdout.flush()
            rows.append(row)
    print_summary(rows)


if __name__ == "__main__":
    main()
