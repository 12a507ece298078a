#!/usr/bin/python3
"""Converts a generated region, simulates it, and puts the programs into WORK/bundle. It needs no host's address."""

import argparse
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import FleetError, check_requirements, create_empty_directory, read_json, read_rows, run_command, run_main, write_json
from options import add_workload_options
from setup.placement import initialize_cluster, list_witnesses

SIMULATION_FLAGS = {"empty": ["--empty-ledger"], "used": []}


def simulate_region(work: Path, disk_state: str) -> None:
    # Status 1 reports an unserved service, which dead machines can cause.
    output = run_command(work / "bundle/lumen", "simulate", work / "region.json", "--scenario", work / "scenario.json", "--json",
                         "--trace", work / f"trace-{disk_state}.csv", *SIMULATION_FLAGS[disk_state], accepted_statuses=(0, 1))
    (work / f"simulation-{disk_state}.json").write_text(output)


def prepare_fleet(arguments: argparse.Namespace, disk_states: list[str]) -> None:
    from setup.conversion import convert_region  # It imports yaml, which check_requirements must report first.

    work, bundle = arguments.work, arguments.work / "bundle"
    for name in ("lumen", "lumend"):
        if not os.access(arguments.build / name, os.X_OK):
            raise FleetError(f"{arguments.build} has no executable {name}; write both with CGO_ENABLED=0 go build -o {arguments.build}/ ./cmd/...")
    create_empty_directory(work)
    bundle.mkdir()
    for name in ("lumen", "lumend"):
        shutil.copy(arguments.build / name, bundle)
    for source in (Path(__file__).parent / "programs").glob("*.c"):
        run_command("gcc", "-O2", "-static", "-o", bundle / source.stem, source)
    convert_region(arguments.region, work, arguments.divisor, arguments.boot_divisor, arguments.instant)
    with ThreadPoolExecutor() as executor:
        simulations = [executor.submit(simulate_region, work, state) for state in disk_states]
        write_json(work / "witnesses.json", list_witnesses(initialize_cluster(work, "region.json")))
        (work / "check.json").write_text(run_command(bundle / "lumen", "check", work / "region.json", "--json", accepted_statuses=(0, 1)))
        for simulation in simulations:
            simulation.result()
    results = [read_json(work / f"simulation-{state}.json") for state in disk_states]
    dead_machine_count = sum(row[1] == "never" for row in read_rows(work / "boot.csv"))
    write_json(bundle / "settings.json", {
        "divisor": arguments.divisor, "is_instant": arguments.instant,
        "machine_count": len(read_rows(work / "machines.csv")) - 1 - dead_machine_count,
        "startable_count": results[0]["instances_startable"], "ready_count": min(result["instances_ready"] for result in results),
        "unserved_count": max(result["services_unserved"] for result in results)})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_workload_options(parser)
    arguments = parser.parse_args()
    check_requirements(programs=["gcc"], modules=["yaml"])
    prepare_fleet(arguments, list(SIMULATION_FLAGS))


if __name__ == "__main__":
    run_main(main)
