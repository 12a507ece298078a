"""The converted region as arrays, with one row for each instance. It is read from the manifest, and shares no code with Lumen."""

import collections
import math
from pathlib import Path

import numpy

from common import Json, list_edges, read_json, read_rows


class Region:
    """All times are in milliseconds from the return of power, and infinite for what never happens."""

    def __init__(self, manifest: Json, machines: list[Json], placements: list[list[str]], boot_seconds: dict[str, str]) -> None:
        self.services = {service["name"]: service for service in manifest["services"]}
        self.service_names, self.domains, self.machines = list(self.services), manifest["domains"], machines
        self.machine_indexes = {machine["name"]: index for index, machine in enumerate(machines)}
        placed: dict[str, list[int]] = collections.defaultdict(list)
        for service, machine, *_ in placements:
            placed[service].append(self.machine_indexes[machine])
        counts = [len(placed[name]) for name in self.services]
        ends = numpy.cumsum(counts).tolist()
        self.rows = {name: slice(end - count, end) for name, count, end in zip(self.services, counts, ends)}
        self.row_count = ends[-1]
        self.service_of = numpy.repeat(numpy.arange(len(counts)), counts)
        self.machine_of = numpy.array([index for name in self.services for index in placed[name]], int)
        self.boot_ms = numpy.array([1000 * float(boot_seconds.get(machine["name"], "0").replace("never", "inf")) for machine in machines])
        self.edges = {name: [edge for edge in list_edges(service) if edge["service"] in self.services] for name, service in self.services.items()}

    def get_min_ready(self, name: str) -> int:
        service, count = self.services[name], self.rows[name].stop - self.rows[name].start
        value = service.get("min_ready", count // 2 + 1 if service.get("start_together") else "50%")
        return math.ceil(float(value.removesuffix("%")) * count / 100 - 1e-9) if isinstance(value, str) else value

    def get_instance_name(self, row: int) -> str:
        service = self.service_names[self.service_of[row]]
        return f"{service}/{row - self.rows[service].start}"

    def list_domain_machines(self) -> dict[str, list[int]]:
        """Returns the indexes of the machines in or below each domain."""
        parents = {domain["name"]: domain.get("parent") for domain in self.domains}
        members: dict[str, list[int]] = {name: [] for name in parents}
        for index, machine in enumerate(self.machines):
            domain = machine["domain"]
            while domain:
                members[domain].append(index)
                domain = parents[domain]
        return members


def load_region(work: Path) -> Region:
    header, *machines = read_rows(work / "machines.csv")
    return Region(read_json(work / "region.json"), [dict(zip(header, row)) for row in machines],
                  read_rows(work / "instances.csv")[1:], dict(read_rows(work / "boot.csv")[1:]))
