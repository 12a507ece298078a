#!/usr/bin/env python3
"""Simulates generated regions under each policy, and prints one CSV row of seconds per region.

A column that is named after a variant has its settled_seconds, which equals serving_seconds unless services are lost.
Only `prioritized` and the columns of priority 0 keep the generated priorities.
"""

import argparse
import concurrent.futures
import itertools
import json
import pathlib
import subprocess
import tempfile

POLICIES = ["barrier", "eager", "critical-path", "default"]
PROFILES = ["mixed", "site-power", "steady-draw", "leaf-power", "machine-limits", "service-limits", "dependent-limits", "deep-graph",
            "unreliable", "lost-machines", "long-chain", "soft-cycles", "disk-domains", "late-dependency"]


def run_simulation(lumen, manifest_path, policy, *flags, permits_losses=False):
    """Returns the measures of a run, which must have no violation, and unless permits_losses no stall or unserved service."""
    command = [lumen, "simulate", manifest_path, "--policy", policy, "--json", *flags]
    process = subprocess.run(command, capture_output=True, text=True)
    if process.returncode not in (0, int(permits_losses)) or json.loads(process.stdout)["violations"]:
        raise RuntimeError(f"{command} exited with status {process.returncode}: {process.stdout[:2000]}{process.stderr[-200:]}")
    return json.loads(process.stdout)


def simulate_region(arguments, profile, seed, policy="default", is_reference=False, generate_flags=("--uniform-priorities",), simulate_flags=(), manifest_edit=("", "")):
    """Returns the measures of one run. They are empty for `lost-machines` under the reference, which has no replacements."""
    permits_losses = profile == "lost-machines"
    if is_reference and permits_losses:
        return {}
    with tempfile.TemporaryDirectory(prefix=f"{profile}-{seed}-") as directory:
        subprocess.run([arguments.lumen, "generate", "--output", directory, "--profile", profile, "--seed", seed,
                        "--scale", arguments.scale, "--hard-cycles", "0", *generate_flags], check=True, capture_output=True)
        manifest = pathlib.Path(directory, "region.yaml")
        manifest.write_text(manifest.read_text().replace(*manifest_edit))
        return run_simulation(arguments.reference if is_reference else arguments.lumen, manifest, policy,
                              "--scenario", f"{directory}/scenario.yaml", *simulate_flags, permits_losses=permits_losses)


def get_settled_seconds(measures):
    return measures.get("settled_seconds", measures.get("serving_seconds"))


def create_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("lumen", help="path of the binary")
    parser.add_argument("reference", help="path of the first release's binary")
    parser.add_argument("--scale", default="1")
    parser.add_argument("--seeds", nargs="+", default=["1501", "1502"])
    parser.add_argument("--profiles", nargs="+", default=PROFILES)
    parser.add_argument("--jobs", type=int, default=1, help="concurrent simulations, of up to 4 GiB each")
    parser.add_argument("--omit", nargs="+", default=[], help="variants to leave out, other than default_0.5")
    return parser


def omit_variants(arguments, variants):
    return {name: variant for name, variant in variants.items() if name not in arguments.omit}


def simulate_variants(arguments, variants):
    """Yields each (profile, seed) with its measures by variant. A variant is the keyword arguments of simulate_region."""
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        futures = {region: {name: executor.submit(simulate_region, arguments, *region, **variant) for name, variant in variants.items()}
                   for region in itertools.product(arguments.profiles, arguments.seeds)}
        for region, runs in futures.items():
            yield region, {name: run.result() for name, run in runs.items()}


def print_row(region, values):
    print(*region, *(round(value) if value else "" for value in values), sep=",", flush=True)


def main():
    arguments = create_parser(__doc__).parse_args()
    variants = {
        **{policy: {"policy": policy} for policy in POLICIES},
        "reference": {"is_reference": True},
        "recorded": {"simulate_flags": ["--recorded-durations"]},
        "fastest": {"manifest_edit": ("\norchestrator:\n", "\norchestrator:\n  break_cycles: fastest\n")},
        "prioritized": {"generate_flags": []},
    }
    variants = omit_variants(arguments, variants)
    other_columns = {
        "bound": ("default", "bound"), "tight_bound": ("default", "tight_bound"), "reference_tight_bound": ("reference", "tight_bound"),
        "priority0": ("prioritized", "priority0"), "priority0_bound": ("prioritized", "priority0_bound"),
        **{f"{name}_complete": (name, "complete") for name in [*POLICIES, "reference"]},
    }
    other_columns = {column: source for column, source in other_columns.items() if source[0] in variants}
    print("profile", "seed", *variants, *other_columns, sep=",")
    for region, results in simulate_variants(arguments, variants):
        print_row(region, [*map(get_settled_seconds, results.values()), *(results[name].get(f"{key}_seconds") for name, key in other_columns.values())])


if __name__ == "__main__":
    main()
