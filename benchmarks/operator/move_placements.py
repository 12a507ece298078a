#!/usr/bin/env python3
"""Usage: move_placements.py REGION_DIRECTORY OUTPUT_DIRECTORY

Copies a region from lumen generate, and moves 1% of its placements to other machines.
"""
import collections
import csv
import random
import shutil
import sys

MOVED_RATIO = 0.01
FIRST_UNUSED_PORT = 25000

region_directory, output_directory = sys.argv[1:]
random.seed(1)
shutil.copytree(region_directory, output_directory, dirs_exist_ok=True, ignore=shutil.ignore_patterns("durations.csv"))
with open(f"{region_directory}/instances.csv") as file:
    header, *rows = csv.reader(file)
machines, last_ports = sorted({row[1] for row in rows}), collections.defaultdict(lambda: FIRST_UNUSED_PORT)
# A service on most machines may be a dependency with scope: machine.
instance_counts = collections.Counter(row[0] for row in rows)
movable_rows = [row for row in rows if row[2] and instance_counts[row[0]] < len(machines) / 2]
for row in random.sample(movable_rows, int(MOVED_RATIO * len(rows))):
    row[1] = next(machine for machine in random.sample(machines, 2) if machine != row[1])
    last_ports[row[1]] += 1
    row[2] = last_ports[row[1]]
with open(f"{output_directory}/instances.csv", "w") as file:
    csv.writer(file, lineterminator="\n").writerows([header, *rows])
