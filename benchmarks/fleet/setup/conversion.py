"""Turns the output of lumen generate into a manifest that runs programs/instance.c, and the scenario that simulates the same run."""

import array
import collections
import itertools
import re
import shutil
from pathlib import Path

import yaml

from common import RUN_DIRECTORY, FleetError, Json, list_edges, read_rows, write_json, write_rows

MAX_LOOKUP_COUNT = 8
MAX_FAILURE_COUNT = 15
DEFAULT_START_SECONDS = 30
# Boots keep their real spread, which paces the agents' own starts. Only the idle beginning and the late tail are shortened.
BOOT_OFFSET_SECONDS, LATE_BOOT_SECONDS = 90, 270
UNIT_SECONDS = {"h": 3600, "m": 60, "s": 1, "ms": 0.001}


def divide_duration(text: str, divisor: float) -> str:
    seconds = sum(float(value) * UNIT_SECONDS[unit] for value, unit in re.findall(r"([0-9.]+)(ms|h|m|s)", text))
    return f"{max(0.001, seconds / divisor):.3f}s"


def convert_services(services: list[Json], first_rows: dict[str, int], divisor: float, is_instant: bool) -> dict[str, list[str]]:
    """Changes services in place, and returns the names that each one looks up."""
    daemons = {service["name"] for service in services if service.get("type", "daemon") == "daemon"}
    lookups = {}
    for service in services:
        name = service["name"]
        if "prepare" in service or service.get("type", "daemon") not in ("daemon", "oneshot"):
            raise FleetError(f"service {name}: only a daemon or a oneshot without prepare is supported")
        lookups[name] = [edge["service"] for edge in list_edges(service)
                         if (edge["kind"], edge["scope"]) == ("hard", "region") and edge["service"] in daemons][:MAX_LOOKUP_COUNT]
        service["command"] = [f"{RUN_DIRECTORY}/instance", str(RUN_DIRECTORY), str(first_rows[name])]
        service["command"] += [text for dependency in lookups[name] for text in (dependency, str(first_rows[dependency]))]
        if name in daemons:
            service["probe"] = {"notify": True}
        for key in ("start_timeout", "replace"):
            service.pop(key, None)
        if (warmup := service.pop("warmup", None)) and not is_instant:
            service["warmup"] = divide_duration(warmup, divisor)
        service["start_estimate"] = divide_duration(service.get("start_estimate", "30s"), divisor)
        service["soft_timeout"] = divide_duration(service.get("soft_timeout", "5m"), divisor)
    return lookups


def convert_durations(region: Path, work: Path, instance_counts: dict[str, int], divisor: float, is_instant: bool) -> None:
    """Writes the same durations for the simulation and for the processes. A start that would never succeed gets the default."""
    given = {(service, int(index)): (float(seconds), int(failures or 0)) for service, index, seconds, failures, *_ in read_rows(region / "durations.csv")[1:]
             if seconds not in ("", "never") and failures != "always"}
    rows, behaviors = [("service", "index", "seconds", "failures")], array.array("I")
    for service, count in instance_counts.items():
        for index in range(count):
            seconds, failure_count = (0, 0) if is_instant else given.get((service, index), (DEFAULT_START_SECONDS, 0))
            milliseconds, failure_count = round(seconds * 1000 / divisor), min(MAX_FAILURE_COUNT, failure_count)
            rows.append((service, index, f"{milliseconds / 1000:.3f}", failure_count))
            behaviors.append(milliseconds << 4 | failure_count)
    write_rows(work / "durations.csv", rows)
    (work / "bundle/behaviors").write_bytes(behaviors.tobytes())


def convert_boots(region: Path, work: Path, divisor: float, boot_divisor: float, is_instant: bool) -> None:
    header, *rows = read_rows(region / "boot.csv")
    for row in rows:
        if row[1] != "never":
            seconds = min(float(row[1]), LATE_BOOT_SECONDS) + max(0, float(row[1]) - LATE_BOOT_SECONDS) / divisor - BOOT_OFFSET_SECONDS
            row[1] = "0" if is_instant else f"{max(0, seconds) / boot_divisor:.3f}"
    write_rows(work / "boot.csv", [header, *rows])


def convert_region(region: Path, work: Path, divisor: float, boot_divisor: float, is_instant: bool) -> None:
    """An instance's row is its index plus the number of instances of all earlier services."""
    manifest_path = next(region.glob("region.*"), None)
    if not manifest_path:
        raise FleetError(f"{region} has no region.yaml; write it with lumen generate --output")
    manifest = yaml.load(manifest_path.read_text(), yaml.CSafeLoader)
    instances = read_rows(region / "instances.csv")[1:]
    counter = collections.Counter(row[0] for row in instances)
    instance_counts = {service["name"]: counter[service["name"]] for service in manifest["services"]}
    first_rows = dict(zip(instance_counts, itertools.accumulate(instance_counts.values(), initial=0)))
    lookups = convert_services(manifest["services"], first_rows, divisor, is_instant)
    write_json(work / "region.json", manifest)
    write_json(work / "scenario.json", {"version": 1, "boot_file": "boot.csv", "durations_file": "durations.csv"})
    for name in ("instances.csv", "machines.csv"):
        shutil.copy(region / name, work / name)
    convert_durations(region, work, instance_counts, divisor, is_instant)
    convert_boots(region, work, divisor, boot_divisor, is_instant)

    # Each machine is sampled with the earliest service that its agent follows anyway.
    earliest_lookups = {name: min(names, key=first_rows.get) for name, names in lookups.items() if names}
    followed = collections.defaultdict(set)
    for service, machine, *_ in instances:
        if service in earliest_lookups:
            followed[machine].add(earliest_lookups[service])
    write_json(work / "sampled_services.json", {machine: min(names, key=first_rows.get) for machine, names in followed.items()})
