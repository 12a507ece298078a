#!/usr/bin/env python3
"""Simulates generated regions with an assumed share of each start prepared, and prints one CSV row per region.

Each column is settled_seconds. The last row has the geometric mean of each column's speedup over `eager`.
"""

import argparse
import concurrent.futures
import itertools
import json
import pathlib
import statistics
import subprocess
import tempfile

PROFILES = ["mixed", "site-power", "steady-draw", "leaf-power", "machine-limits", "service-limits", "dependent-limits", "deep-graph",
            "unreliable", "lost-machines", "long-chain", "soft-cycles", "disk-domains", "late-dependency"]
SHARES = ["0.1", "0.25", "0.5"]


def simulate_region(arguments, profile, seed, lumen, policy, share, keeps_timeouts=True):
    """Returns the measures of one run, which must have no violation. They have no times if `lumen` cannot read the region."""
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run([arguments.lumen, "generate", "--output", directory, "--profile", profile, "--seed", seed, "--scale", arguments.scale,
                        "--hard-cycles", "0", "--prepared-share", share], check=True, capture_output=True)
        if not keeps_timeouts:
            manifest = pathlib.Path(directory, "region.yaml")
            manifest.write_text(manifest.read_text().replace(", timeout: 1h}", "}"))
        command = [lumen, "simulate", f"{directory}/region.yaml", "--scenario", f"{directory}/scenario.yaml", "--policy", policy, "--json"]
        measures = json.loads(subprocess.run(command, capture_output=True, text=True).stdout)
    if measures.get("violations"):
        raise RuntimeError(f"{profile} seed {seed} share {share} policy {policy}: {measures['first_violations']}")
    return measures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lumen", help="path of the binary")
    parser.add_argument("reference", help="path of an earlier release, which runs without preparation")
    parser.add_argument("--scale", default="1")
    parser.add_argument("--seeds", nargs="+", default=["901"])
    parser.add_argument("--profiles", nargs="+", default=PROFILES)
    parser.add_argument("--jobs", type=int, default=1, help="concurrent simulations, of up to 4 GiB each")
    parser.add_argument("--omit", nargs="+", default=[], help="columns to leave out, other than eager and default_0.5")
    arguments = parser.parse_args()
    variants = {
        "eager": (arguments.lumen, "eager", "0"), "reference": (arguments.reference, "default", "0"), "default": (arguments.lumen, "default", "0"),
        **{f"default_{share}": (arguments.lumen, "default", share) for share in SHARES}, "eager_0.5": (arguments.lumen, "eager", "0.5"),
        "untimed_0.5": (arguments.lumen, "default", "0.5", False),
    }
    variants = {name: variant for name, variant in variants.items() if name not in arguments.omit}
    print("profile", "seed", *variants, "tight_bound_0.5", sep=",")
    rows = []
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        futures = {region: {name: executor.submit(simulate_region, arguments, *region, *variant) for name, variant in variants.items()}
                   for region in itertools.product(arguments.profiles, arguments.seeds)}
        for region, runs in futures.items():
            results = {name: run.result() for name, run in runs.items()}
            rows.append([result.get("settled_seconds", result.get("serving_seconds")) for result in results.values()])
            bound = results["default_0.5"]["tight_bound_seconds"]
            print(*region, *(round(value) if value else "" for value in [*rows[-1], bound]), sep=",", flush=True)
    rows = [row for row in rows if all(row)]
    print("speedup", len(rows), *(f"{statistics.geometric_mean(row[0] / row[index] for row in rows):.3f}" for index in range(len(variants))), sep=",")


if __name__ == "__main__":
    main()
