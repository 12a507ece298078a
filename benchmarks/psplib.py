#!/usr/bin/env python3
"""Runs PSPLIB single-mode instances through `lumen simulate`, under each policy.

A resource becomes a domain with one machine. A job becomes a start_together service with one 1 W
instance for each unit that it demands.
"""

import argparse
import csv
import json
import pathlib
import statistics
import tempfile

from policies import POLICIES, run_simulation

SECONDS_PER_PERIOD = 60


def read_section(text, title):
    """Returns the rows of integers between title and the next line of asterisks."""
    rows = (line.split() for line in text.split(title)[1].split("*")[0].splitlines())
    return [[int(field) for field in row] for row in rows if row and row[0].isdigit()]


def convert_instance(text):
    """Returns the manifest for the text of an .sm file, without its source and sink jobs."""
    capacities = read_section(text, "RESOURCEAVAILABILITIES:")[0]
    successors = {row[0]: row[3:] for row in read_section(text, "PRECEDENCE RELATIONS:")[1:-1]}
    return {
        "version": 1,
        "region": "psplib",
        "orchestrator": {"nodes": [{"name": "ledger-1", "address": "127.0.1.1"}]},
        "domains": [{"name": f"r{index}", "budget_watts": watts} for index, watts in enumerate(capacities)],
        "machines": [
            {"name": f"m{index}", "address": f"127.1.0.{index + 1}", "domain": f"r{index}"}
            for index in range(len(capacities))
        ],
        "services": [
            {
                "name": f"job-{job:03}",
                "depends_on": [f"job-{other:03}" for other in successors if job in successors[other]],
                "start_together": True,
                "min_ready": "100%",
                "start_estimate": f"{duration * SECONDS_PER_PERIOD}s",
                "machines": [f"m{index}" for index, units in enumerate(demands) for _ in range(units)],
            }
            for job, _, duration, *demands in read_section(text, "REQUESTS/DURATIONS:")[1:-1]
        ],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lumen", help="path of the binary")
    parser.add_argument("input_directory", type=pathlib.Path,
                        help="holds NAME.sm files and BEST_KNOWN.tsv, with the columns instance and best_known_makespan")
    arguments = parser.parse_args()
    distances = {policy: [] for policy in POLICIES}
    with open(arguments.input_directory / "BEST_KNOWN.tsv") as table, tempfile.TemporaryDirectory() as directory:
        manifest_path = pathlib.Path(directory, "region.json")
        for row in csv.DictReader(table, delimiter="\t"):
            text = (arguments.input_directory / f"{row['instance']}.sm").read_text()
            manifest_path.write_text(json.dumps(convert_instance(text)))
            for policy in POLICIES:
                makespan = run_simulation(arguments.lumen, manifest_path, policy)["complete_seconds"] / SECONDS_PER_PERIOD
                distances[policy].append(makespan / int(row["best_known_makespan"]) - 1)
    for policy, values in distances.items():
        print(f"{policy}: mean {statistics.mean(values):.1%}, worst {max(values):.1%} above the best known, {len(values)} instances")


if __name__ == "__main__":
    main()
