#!/usr/bin/env python3
"""Usage: compare.py BINARY COMMON_SWITCHES PROFILES SEEDS VARIANT... Lists are comma-separated.

Prints, for each variant, the mean settled and complete seconds of each profile, and their geometric means.
"""
import concurrent.futures, os, statistics, subprocess, sys

binary, common, profiles, seeds, *variants = sys.argv[1:]
profiles, seeds = profiles.split(","), seeds.split(",")


def run_variant(variant, profile, seed):
    switches = dict(pair.split("=") for pair in f"{common},{variant}".split(",") if "=" in pair)
    try:
        output = subprocess.run([binary], env={"GOMAXPROCS": "1", "GOGC": "300", "PROFILE": profile, "SEED": seed, **switches}, capture_output=True, text=True, timeout=400)
        values = [float(value) for value in output.stdout.split()]
        return (values[1], values[0], values[5]) if "BOUNDS" in switches else (values[2] or 1e6, values[3] or 1e6, values[5])
    except (subprocess.TimeoutExpired, IndexError):
        return 1e6, 1e6, 0


print(*profiles)
with concurrent.futures.ThreadPoolExecutor(int(os.environ.get("JOBS", os.cpu_count()))) as executor:
    futures = [[[executor.submit(run_variant, variant, profile, seed) for seed in seeds] for profile in profiles] for variant in variants]
    for variant, row in zip(variants, futures):
        means = [[statistics.mean(column) for column in zip(*(run.result() for run in runs))] for runs in row]
        print(variant, *(f"{mean[0]:.0f}/{mean[1]:.0f}" for mean in means), "| %.0f/%.0f %.1fs" % tuple(statistics.geometric_mean(max(0.1, value) for value in column) for column in zip(*means)), flush=True)
