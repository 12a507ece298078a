"""A manifest, its corrected version and their scenario."""

import csv
import dataclasses
import json
import pathlib
from typing import Any

Document = dict[str, Any]
# The key of each table in a scenario is its name with the suffix _file.
TABLE_HEADERS = {"boot": "machine,boot_seconds", "durations": "service,index,seconds,failures", "dependencies": "service,dependency,behavior,evidence",
                 "capacities": "service,capacity,collapse_ratio,recovery_seconds,probe_fails"}


@dataclasses.dataclass
class Region:
    manifest: Document
    true_manifest: Document
    boot: list[tuple]
    durations: list[tuple]
    dependencies: list[tuple]
    capacities: list[tuple]
    faults: list[Document]

    def write_files(self, directory: pathlib.Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        scenario: Document = {"version": 1} | ({"faults": self.faults} if self.faults else {})
        for table, header in TABLE_HEADERS.items():
            if rows := getattr(self, table):
                scenario[f"{table}_file"] = f"{table}.csv"
                with open(directory / f"{table}.csv", "w") as file:
                    csv.writer(file, lineterminator="\n").writerows([header.split(","), *rows])
        for name, document in (("region", self.manifest), ("true-region", self.true_manifest), ("scenario", scenario)):
            (directory / f"{name}.json").write_text(json.dumps(document))


def build_manifest(machine_count: int, services: list[Document], budget_watts: float = 1e6, max_starts: int = 0, domain_count: int = 1) -> Document:
    return {
        "version": 1,
        "orchestrator": {"nodes": [{"name": f"n{index}", "address": f"10.255.0.{index + 1}"} for index in range(3)]},
        "domains": [{"name": f"d{index}", "budget_watts": budget_watts} for index in range(domain_count)],
        "machines": [{"name": f"m{index}", "address": f"10.0.{index // 250}.{index % 250 + 1}", "domain": f"d{index % domain_count}", "max_starts": max_starts}
                     for index in range(machine_count)],
        "services": services,
    }


def get_min_ready(service: Document) -> int:
    instance_count = len(service["machines"])
    return instance_count // 2 + 1 if service.get("start_together") else (instance_count + 1) // 2


def declare_capacity(service: Document, capacity: int) -> None:
    service["max_dependent_starts"] = max(1, capacity * get_min_ready(service) // len(service["machines"]))
