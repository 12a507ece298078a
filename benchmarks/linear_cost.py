#!/usr/bin/env python3
"""Prints the CPU seconds of `lumen simulate` as one machine's instances, or one service's dependencies, double.

Usage: linear_cost.py BINARY...
"""

import json
import resource
import subprocess
import sys
import tempfile

SIZES = [8000, 16000, 32000]


def build_region(machine_count, max_starts, services):
    return {
        "version": 1, "region": "linear", "orchestrator": {"nodes": [{"name": "ledger", "address": "127.0.1.1"}]},
        "domains": [{"name": "site", "budget_watts": 10**7}], "services": services,
        "machines": [{"name": f"m{index}", "address": f"127.1.0.{index + 1}", "domain": "site", "max_starts": max_starts} for index in range(machine_count)],
    }


def build_crowded_machine(instance_count):
    return build_region(1, 4, [{"name": "web", "machines": ["m0"] * instance_count}])


def build_wide_service(dependency_count, kind):
    services = [{"name": f"s{index}", "machines": [f"m{index % 200}"], "start_estimate": f"{1000 + 5 * index}ms"} for index in range(dependency_count)]
    edges = [{"service": service["name"], "kind": kind} for service in services]
    return build_region(200, 0, [*services, {"name": "wide", "machines": ["m0"], "depends_on": edges}])


def measure_cpu_seconds(binary, region):
    with tempfile.NamedTemporaryFile("w", suffix=".json") as manifest:
        json.dump(region, manifest)
        manifest.flush()
        before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
        subprocess.run([binary, "simulate", manifest.name], check=True, capture_output=True)
        return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before


def main():
    print("shape", "size", *sys.argv[1:], sep=",")
    for size in SIZES:
        regions = {"instances": build_crowded_machine(size), **{f"{kind}_dependencies": build_wide_service(size, kind) for kind in ["hard", "soft"]}}
        for shape, region in regions.items():
            print(shape, size, *(f"{measure_cpu_seconds(binary, region):.2f}" for binary in sys.argv[1:]), sep=",", flush=True)


if __name__ == "__main__":
    main()
