#!/usr/bin/env python3
"""Simulates generated regions under each policy, and prints one CSV row of seconds per region.

The four policy columns, and `recorded` (the default with --recorded-durations), have uniform priorities.
The last three keep the generated priorities.
"""

import argparse
import concurrent.futures
import itertools
import json
import subprocess
import tempfile

POLICIES = ["barrier", "eager", "critical-path", "default"]
PROFILES = ["mixed", "site-power", "steady-draw", "leaf-power", "machine-limits", "service-limits",
            "dependent-limits", "deep-graph", "unreliable"]


def run_simulation(lumen, manifest_path, policy, *flags):
    """Returns the measures of a run, which must have no violation, stall or unserved service."""
    command = [lumen, "simulate", manifest_path, "--policy", policy, "--json", *flags]
    process = subprocess.run(command, capture_output=True, text=True)
    if process.returncode != 0:
        raise RuntimeError(f"{command} exited with status {process.returncode}: {process.stdout[:1000]}{process.stderr[-200:]}")
    return json.loads(process.stdout)


def simulate_region(arguments, profile, seed, policy, generate_flags=("--uniform-priorities",), simulate_flags=()):
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run([arguments.lumen, "generate", "--output", directory, "--profile", profile, "--seed", seed,
                        "--scale", arguments.scale, "--hard-cycles", "0", *generate_flags], check=True, capture_output=True)
        return run_simulation(arguments.lumen, f"{directory}/region.yaml", policy, "--scenario", f"{directory}/scenario.yaml", *simulate_flags)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lumen", help="path of the binary")
    parser.add_argument("--scale", default="1")
    parser.add_argument("--seeds", nargs="+", default=["501", "502"])
    parser.add_argument("--profiles", nargs="+", default=PROFILES)
    parser.add_argument("--jobs", type=int, default=1, help="concurrent simulations, of up to 4 GiB each")
    arguments = parser.parse_args()
    print("profile", "seed", "bound", "tight_bound", *POLICIES, "recorded", "serving", "priority0", "priority0_bound", sep=",")
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        futures = {
            region: [executor.submit(simulate_region, arguments, *region, policy) for policy in POLICIES]
            + [executor.submit(simulate_region, arguments, *region, "default", simulate_flags=["--recorded-durations"])]
            + [executor.submit(simulate_region, arguments, *region, "default", generate_flags=[])]
            for region in itertools.product(arguments.profiles, arguments.seeds)
        }
        for region, runs in futures.items():
            *uniform, prioritized = (run.result() for run in runs)
            values = [uniform[0]["bound_seconds"], uniform[0]["tight_bound_seconds"]]
            values += [result["serving_seconds"] for result in [*uniform, prioritized]]
            values += [prioritized["priority0_seconds"], prioritized["priority0_bound_seconds"]]
            print(*region, *(value and round(value) for value in values), sep=",", flush=True)


if __name__ == "__main__":
    main()
