#!/usr/bin/env python3
"""Shows what knowing every true duration would gain in a generated region where only services' max_starts bind.

Each round gives a service's shortest durations to the instances that the last round launched first. That
equals a policy that launches the fastest instances first. It overwrites DIRECTORY/durations.csv.
"""

import argparse
import collections
import csv

from policies import run_simulation


def sort_durations_by_launch(durations_path, trace_path):
    with open(durations_path) as file:
        rows = {(row["service"], row["index"]): row for row in csv.DictReader(file)}
    unseen = {key for key, row in rows.items() if row["seconds"] != "never" and row["failures"] != "always"}
    launched = collections.defaultdict(list)
    with open(trace_path) as file:
        for event in csv.DictReader(file):
            if (key := (event["service"], event["index"])) in unseen:
                unseen.remove(key)
                launched[event["service"]].append(rows[key])
    for service_rows in launched.values():
        starts = sorted((int(row["failures"] or 0), float(row["seconds"])) for row in service_rows)
        for row, start in zip(service_rows, starts):
            row["failures"], row["seconds"] = start
    with open(durations_path, "w", newline="") as file:
        writer = csv.DictWriter(file, ["service", "index", "seconds", "failures"])
        writer.writeheader()
        writer.writerows(rows.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lumen", help="path of the binary")
    parser.add_argument("directory", help="output of lumen generate")
    arguments = parser.parse_args()
    directory = arguments.directory
    keys = ["bound_seconds", "serving_seconds", "settled_seconds", "services_unserved", "priority0_bound_seconds", "priority0_seconds"]
    print("round", *keys, sep=",")
    for round_index in range(3):
        if round_index > 0:
            sort_durations_by_launch(f"{directory}/durations.csv", f"{directory}/trace.csv")
        result = run_simulation(arguments.lumen, f"{directory}/region.yaml", "default",
                                "--scenario", f"{directory}/scenario.yaml", "--trace", f"{directory}/trace.csv")
        print(round_index, *(result[key] and round(result[key]) for key in keys), sep=",", flush=True)


if __name__ == "__main__":
    main()
