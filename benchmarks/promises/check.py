#!/usr/bin/env python3
"""Checks a `lumen` binary against its promises: runs scenarios, each on its own cluster, and applies every rule to their records.

It needs root. The exit status is 1 if a rule was violated, or a run did not finish. A run whose directory exists is only judged again.
"""

import argparse
import collections
import concurrent.futures
import itertools
import os
import pathlib
import subprocess
import sys
import time

import history
import record
import rules
import scenarios

RUN_TIMEOUT_SECONDS = 900
# A boot takes several times the CPU time of a running cluster, so the first runs begin one after another.
LAUNCH_INTERVAL_SECONDS = 3
COUNTED_EVENTS = ("fault", "power_off", "plan_active", "start", "write", "lookup", "host_stall")


def record_run(arguments, directory, scenario, seed):
    """Runs a scenario. Its hosts end with its process, also after the timeout."""
    directory.mkdir(parents=True)
    command = [sys.executable, pathlib.Path(__file__).with_name("run_scenario.py"), arguments.lumen, arguments.lumend or arguments.lumen, directory,
               scenario, str(seed)]
    with open(directory / "harness.log", "w") as log_file:
        try:
            subprocess.run(command + ["--basic"] * arguments.basic, stdout=log_file, stderr=log_file, timeout=RUN_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired as error:
            print(error, file=log_file)


def check_run(arguments, run_index, scenario, seed):
    """Prints a run's verdict. Returns whether it passed, its counts of events, and the result of each rule."""
    directory = arguments.output_directory / f"{scenario}-{seed}"
    if not directory.exists():
        time.sleep(LAUNCH_INTERVAL_SECONDS * run_index if run_index < arguments.parallel else 0)
        record_run(arguments, directory, scenario, seed)
    run_history = history.History(record.read_record(directory))
    is_finished = bool(run_history.events["finished"])
    results = {name: rules.evaluate_rule(name, run_history) for name in rules.RULES} if is_finished else {}
    problems = [f"  {name} ({result['violation_count']} violations): {example}" for name, result in results.items() for example in result["examples"]]
    if not is_finished:
        problems.append(f"  the run did not finish: see {directory / 'harness.log'}")
    if problems and run_history.events["host_stall"]:
        problems.append(f"  the host stalled {len(run_history.events['host_stall'])} times; --parallel may be too high")
    print("\n".join([f"{'FAIL' if problems else 'ok  '} {directory.name}", *problems]), flush=True)
    return not problems, {kind: len(run_history.events[kind]) for kind in COUNTED_EVENTS}, results


def print_totals(runs):
    """Prints the sums of the results of `check_run`."""
    event_counts, evaluation_counts, violation_counts = collections.Counter(), collections.Counter(), collections.Counter()
    for _, counts, results in runs:
        event_counts.update(counts)
        evaluation_counts.update({name: result["evaluation_count"] for name, result in results.items()})
        violation_counts.update({name: result["violation_count"] for name, result in results.items()})
    print(f"\n{'rule':40}{'evaluations':>12}{'violations':>12}")
    for name in rules.RULES:
        print(f"{name:40}{evaluation_counts[name]:12,}{violation_counts[name]:12,}")
    print("\nevents:", ", ".join(f"{count:,} {kind}" for kind, count in event_counts.items()))
    print(f"{sum(has_passed for has_passed, _, _ in runs)} of {len(runs)} runs passed")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lumen", type=pathlib.Path, help="path of the binary")
    parser.add_argument("output_directory", type=pathlib.Path, help="gets a directory for each run, with its record and logs")
    parser.add_argument("--lumend", type=pathlib.Path, help="path of the binary that the hosts run (default: the same)")
    parser.add_argument("--scenarios", nargs="+", choices=scenarios.SCENARIOS, default=list(scenarios.SCENARIOS), metavar="NAME",
                        help="default: all of %(choices)s")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1], help="each scenario runs once with each seed (default: 1)")
    parser.add_argument("--parallel", type=int, default=os.cpu_count(), help="clusters at once (default: one for each core)")
    parser.add_argument("--basic", action="store_true", help="declare only what the first release accepts")
    arguments = parser.parse_args()
    if os.geteuid() != 0:
        parser.error("namespaces and loop devices need root")
    with concurrent.futures.ProcessPoolExecutor(arguments.parallel) as executor:
        tasks = [executor.submit(check_run, arguments, run_index, scenario, seed)
                 for run_index, (scenario, seed) in enumerate(itertools.product(arguments.scenarios, arguments.seeds))]
    runs = [task.result() for task in tasks]
    print_totals(runs)
    sys.exit(0 if all(has_passed for has_passed, _, _ in runs) else 1)


if __name__ == "__main__":
    main()
