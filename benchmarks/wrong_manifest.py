#!/usr/bin/env python3
"""Simulates regions of `lumen generate --errors` beside their true-region.yaml.

It prints one CSV row per region, and to standard error the median and the worst value of each kind of error.
The seconds are settled_seconds, since undeclared hard cycles leave no serving_seconds. An empty cell means never or not measured.
A region meets the target if every service of the reference serves within 90 minutes and 1.3 times its time, also for priority 0, with no trip
or collapse of over 5 minutes, a precision of 0.9, a recall of 0.8, every hard cycle named, and any second recovery within 1.1 times.

With --errors none it compares true manifests with --reference-lumen instead: at most 3% later, and no more preemptions.
"""

import argparse
import concurrent.futures
import csv
import hashlib
import itertools
import json
import math
import pathlib
import shutil
import statistics
import subprocess
import sys
import tempfile
from typing import Any

Report = dict[str, Any]
Row = dict[str, Any]
Edge = tuple[str, str]

ERRORS = ["edges", "capacities", "power", "edges,capacities,power"]
MAX_SECONDS, MAX_RATIO, MAX_SECOND_RATIO, MAX_TRUE_RATIO, MAX_COLLAPSE_SECONDS = 5400, 1.3, 1.1, 1.03, 300
MIN_PRECISION, MIN_RECALL = 0.9, 0.8
# The second power cut begins this long after the end of the first recovery, and lasts as long.
CUT_SECONDS = 120
TIME_KEYS = ["settled_seconds", "priority0_seconds"]
COLUMNS = ["errors", "profile", "seed", "seconds", "reference_seconds", "ratio", "priority0_ratio", "second_ratio", "second_priority0_ratio",
           "needlessly_unserved", "longest_collapse_seconds", "precision", "recall", "hard_cycles", "unnamed_cycles", "false_cycles", "breaker_trips",
           "reference_breaker_trips", "attempt_count", "preemption_count", "reference_preemption_count", "violations", "meets_target"]
SUMMARY_COLUMNS = ["seconds", "ratio", "priority0_ratio", "second_ratio", "needlessly_unserved", "longest_collapse_seconds", "precision", "recall",
                   "unnamed_cycles", "false_cycles", "violations"]


def simulate_manifest(arguments: argparse.Namespace, command: list[str], manifest_path: pathlib.Path, scenario_path: pathlib.Path, time_limit_seconds: float) -> Report:
    """Returns the result together with the report of the history, which also exists at the time limit. command is lumen and its flags."""
    history_path = manifest_path.with_suffix(".history")
    inputs = ["--scenario", scenario_path, "--json"]
    simulation = subprocess.run([command[0], "simulate", *command[1:], manifest_path, *inputs, "--history", history_path,
                                 "--time-limit", f"{time_limit_seconds}s"], capture_output=True, text=True)
    if simulation.returncode not in (0, 1) and "reached the time limit" not in simulation.stderr:
        raise RuntimeError(f"simulate {manifest_path} exited with status {simulation.returncode}: {simulation.stderr[-2000:]}")
    report = subprocess.run([arguments.lumen, "report", manifest_path, history_path, *inputs], stdout=subprocess.PIPE, text=True)
    history_path.unlink()
    return json.loads(report.stdout) | {"timeline": None} | json.loads(simulation.stdout or "{}")


def simulate_recoveries(arguments: argparse.Namespace, command: list[str], manifest_path: pathlib.Path) -> Report:
    """Adds under "second" the times of another recovery, after a power cut of the whole region with its ledger nodes."""
    scenario_path = manifest_path.with_name("scenario.yaml")
    report = simulate_manifest(arguments, command, manifest_path, scenario_path, arguments.time_limit)
    report["second"] = dict.fromkeys(TIME_KEYS)
    if arguments.second_recovery and report["settled_seconds"]:
        cut_seconds = math.ceil(report["end_seconds"]) + CUT_SECONDS
        head, _, faults = scenario_path.read_text().partition("faults:\n")
        second_path = scenario_path.with_name(f"second-{manifest_path.name}")
        second_path.write_text(f"{head}faults:\n{faults}  - {{at: {cut_seconds}s, action: power_cut, for: {CUT_SECONDS}s}}\n")
        power_on_seconds = cut_seconds + CUT_SECONDS
        second = simulate_manifest(arguments, command, manifest_path, second_path, power_on_seconds + arguments.time_limit)
        report["second"] = {key: second[key] - power_on_seconds if (second[key] or 0) > power_on_seconds else None for key in TIME_KEYS}
        report["verdict"]["violations"] += second["verdict"]["violations"]
    return report


def simulate_reference(arguments: argparse.Namespace, command: list[str], manifest_path: pathlib.Path) -> Report:
    """Caches by the region's files and the options. The executable is no part of the key unless it is --reference-lumen."""
    digest = hashlib.sha256(repr([arguments.reference_lumen, command[1:], arguments.second_recovery, arguments.time_limit]).encode())
    for path in sorted(manifest_path.parent.iterdir()):
        digest.update(path.read_bytes())
    cache_path = arguments.cache / f"{digest.hexdigest()}.json" if arguments.cache else None
    if cache_path and cache_path.exists():
        return json.loads(cache_path.read_text())
    report = simulate_recoveries(arguments, command, manifest_path) | {"services": None, "critical_path": None}
    if cache_path:
        with tempfile.NamedTemporaryFile("w", dir=arguments.cache, delete=False) as file:
            json.dump(report, file)
        shutil.move(file.name, cache_path)
    return report


def divide(numerator: float | None, denominator: float | None) -> float | None:
    return round(numerator / denominator, 3) if numerator is not None and denominator else None


def get_longest_collapse_seconds(report: Report) -> int:
    return round(max(((collapse["end_seconds"] or report["end_seconds"]) - collapse["begin_seconds"] for collapse in report["collapses"]), default=0))


def list_unserved(report: Report) -> set[str]:
    return {name for cause in report["root_causes"] for name in cause["unserved"]}


def compare_edges(directory: pathlib.Path, actual: Report, reference: Report) -> tuple[Row, dict[str, Any]]:
    """An edge delayed a start if its service was first launched before its dependency last reached min_ready."""
    path = directory / "dependencies.csv"
    if not path.exists():
        return {}, {}
    rows = [row for row in csv.DictReader(path.read_text().splitlines()) if row["behavior"] != "none"]
    true_edges: set[Edge] = {(row["service"], row["dependency"]) for row in rows}
    evident_edges = {(row["service"], row["dependency"]) for row in rows if row["evidence"] != "none"}
    services = {service["name"]: service for service in actual["services"]}
    delaying_edges = {(source, target) for source, target in evident_edges
                      if (services[source]["first_start_seconds"] or math.inf) < (services[target]["ready_seconds"] or math.inf)}
    observed = {(edge["service"], edge["dependency"]) for edge in actual.get("observed", [])}
    true_cycles = {frozenset(cycle) for cycle in reference["cycles"] if evident_edges & set(itertools.pairwise([*cycle, cycle[0]]))}
    suspected_cycles = {frozenset(cycle) for cycle in actual.get("suspected_cycles", [])}
    details = {"false edges": observed - true_edges, "missed edges": delaying_edges - observed, "unnamed cycles": true_cycles - suspected_cycles,
               "false cycles": {cycle for cycle in suspected_cycles if not cycle <= set(reference["refused"])}}
    return {"precision": divide(len(observed & true_edges), len(observed)), "recall": divide(len(observed & delaying_edges), len(delaying_edges)),
            "hard_cycles": len(true_cycles), "unnamed_cycles": len(details["unnamed cycles"]), "false_cycles": len(details["false cycles"])}, details


def meets_target(arguments: argparse.Namespace, row: Row) -> bool:
    if row["needlessly_unserved"] or row["violations"]:
        return False
    if row["errors"] == "none":
        is_timely = row["reference_seconds"] is None or (row["ratio"] or math.inf) <= MAX_TRUE_RATIO
        return is_timely and row["preemption_count"] <= row["reference_preemption_count"]
    limits = {"seconds": MAX_SECONDS, "ratio": MAX_RATIO, "priority0_ratio": MAX_RATIO, "longest_collapse_seconds": MAX_COLLAPSE_SECONDS, "breaker_trips": 0}
    if arguments.second_recovery:
        limits["second_ratio"] = MAX_SECOND_RATIO
    return (all(row[key] is not None and row[key] <= limit for key, limit in limits.items()) and not row.get("unnamed_cycles")
            and all(row.get(key) is None or row[key] >= limit for key, limit in (("precision", MIN_PRECISION), ("recall", MIN_RECALL))))


def measure_region(arguments: argparse.Namespace, errors: str, profile: str, seed: int) -> Row:
    has_errors = errors != "none"
    reference_command = [arguments.reference_lumen] if arguments.reference_lumen else [arguments.lumen, "--disable-inference", "all"]
    with tempfile.TemporaryDirectory() as directory_name:
        directory = pathlib.Path(directory_name)
        subprocess.run([arguments.lumen, "generate", "--output", directory, "--profile", profile, "--seed", str(seed), "--scale", arguments.scale,
                        *(["--errors", errors] if has_errors else [])], check=True, stdout=subprocess.DEVNULL)
        reference = simulate_reference(arguments, reference_command, directory / ("true-region.yaml" if has_errors else "region.yaml"))
        actual = simulate_recoveries(arguments, [arguments.lumen, *arguments.flags], directory / "region.yaml")
        row, details = compare_edges(directory, actual, reference)
    details["needlessly unserved"] = list_unserved(actual) - list_unserved(reference)
    row |= {
        "errors": errors.replace(",", "+"), "profile": profile, "seed": seed, "seconds": actual["settled_seconds"], "reference_seconds": reference["settled_seconds"],
        "ratio": divide(actual["settled_seconds"], reference["settled_seconds"]), "priority0_ratio": divide(actual["priority0_seconds"], reference["priority0_seconds"]),
        "second_ratio": divide(actual["second"]["settled_seconds"], reference["second"]["settled_seconds"]),
        "second_priority0_ratio": divide(actual["second"]["priority0_seconds"], reference["second"]["priority0_seconds"]),
        "needlessly_unserved": len(details["needlessly unserved"]), "longest_collapse_seconds": get_longest_collapse_seconds(actual),
        "breaker_trips": len(actual["breaker_trips"]), "reference_breaker_trips": len(reference["breaker_trips"]), "attempt_count": actual["attempt_count"],
        "preemption_count": actual["preemption_count"], "reference_preemption_count": reference["preemption_count"],
        "violations": actual["verdict"]["violations"] + reference["verdict"]["violations"],
    }
    for title, items in details.items():
        if arguments.details and items:
            print(f"{row['errors']} {profile} {seed}: {title}: {sorted(items)[:20]}", file=sys.stderr)
    return row | {"meets_target": meets_target(arguments, row)}


def print_summary(arguments: argparse.Namespace, rows: list[Row]) -> None:
    """A time or ratio that is missing counts as infinite."""
    time_columns = {"seconds", "ratio", "priority0_ratio"} | ({"second_ratio"} if arguments.second_recovery else set())
    for errors, group in itertools.groupby(rows, lambda row: row["errors"]):
        regions = list(group)
        print(f"{errors}: {sum(row['meets_target'] for row in regions)} of {len(regions)} meet the target", file=sys.stderr)
        for column in SUMMARY_COLUMNS:
            values = [math.inf if row.get(column) is None else row[column] for row in regions if row.get(column) is not None or column in time_columns]
            if values:
                worst = min(values) if column in ("precision", "recall") else max(values)
                print(f"  {column}: median {statistics.median(values):g}, worst {worst:g}", file=sys.stderr)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--lumen", default="lumen", help="the executable")
    parser.add_argument("--flags", type=str.split, default=[], help="further flags of lumen simulate for region.yaml, as --flags='--a --b'")
    parser.add_argument("--reference-lumen", help="another executable for the reference (default: --lumen without inference)")
    parser.add_argument("--scale", default="0.1")
    parser.add_argument("--seeds", type=int, nargs="+", default=range(1, 21))
    parser.add_argument("--errors", nargs="+", default=ERRORS, help="each is one value of lumen generate --errors, or none")
    parser.add_argument("--profiles", nargs="+", default=["mixed"])
    parser.add_argument("--second-recovery", action="store_true", help="also cut the power after each recovery, and compare the next ones")
    parser.add_argument("--cache", type=pathlib.Path, help="an existing directory for the reference runs; empty it when their scheduler changes")
    parser.add_argument("--details", action="store_true", help="name the first false and missed edges, cycles and unserved services")
    parser.add_argument("--time-limit", type=int, default=10800, help="simulated seconds of each recovery")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    writer, rows = csv.DictWriter(sys.stdout, COLUMNS, lineterminator="\n"), []
    writer.writeheader()
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        for row in executor.map(lambda region: measure_region(arguments, *region), itertools.product(arguments.errors, arguments.profiles, arguments.seeds)):
            writer.writerow(row)
            sys.stdout.flush()
            rows.append(row)
    print_summary(arguments, rows)


if __name__ == "__main__":
    main()
