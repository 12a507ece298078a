"""When each instance's gate opened in one run, real or simulated, and which instance opened it."""

import math
from collections.abc import Collection

import numpy

from analysis.region import Region
from common import Json

NO_ROW = -1


class Timeline:
    def __init__(self, region: Region, launch_ms: numpy.ndarray, ready_ms: numpy.ndarray, ignored_edges: Collection[tuple[str, str]] = ()) -> None:
        """ignored_edges are the soft edges that the plan breaks or waives."""
        self.region, self.launch_ms, self.ready_ms = region, launch_ms, ready_ms
        # The row whose readiness brought each service to min_ready.
        self.deciding_rows = {name: rows.start + int(numpy.argsort(ready_ms[rows], kind="stable")[region.get_min_ready(name) - 1])
                              for name, rows in region.rows.items() if rows.stop > rows.start}
        self.hard_gate_ms = numpy.full(region.row_count, -numpy.inf)
        # The gate also includes the machine's boot, and the soft edges for which the instance waited.
        self.gate_ms, self.opening_rows = region.boot_ms[region.machine_of], numpy.full(region.row_count, NO_ROW)
        # A row that was launched before a soft dependency was ready has waited for a waiver, whose time the records lack.
        self.is_waived = numpy.zeros(region.row_count, bool)
        self.local_rows: dict[str, numpy.ndarray] = {}
        for name in self.deciding_rows:
            for edge in region.edges[name]:
                if (name, edge["service"]) not in ignored_edges or edge["kind"] == "hard":
                    self.add_edge(region.rows[name], edge)

    def get_service_ready_ms(self, name: str) -> float:
        return self.ready_ms[self.deciding_rows[name]] if name in self.deciding_rows else math.inf

    def get_local_rows(self, name: str) -> numpy.ndarray:
        """Returns, for each machine, the service's row that was ready last there."""
        if name not in self.local_rows:
            rows = self.region.rows[name].start + numpy.argsort(self.ready_ms[self.region.rows[name]])[::-1]
            machines, positions = numpy.unique(self.region.machine_of[rows], return_index=True)
            self.local_rows[name] = numpy.full(len(self.region.machines), NO_ROW)
            self.local_rows[name][machines] = rows[positions]
        return self.local_rows[name]

    def add_edge(self, rows: slice, edge: Json) -> None:
        if edge["scope"] == "machine":
            opening_rows = self.get_local_rows(edge["service"])[self.region.machine_of[rows]]
            open_ms = numpy.where(opening_rows == NO_ROW, -numpy.inf, self.ready_ms[opening_rows])
        else:
            opening_rows, open_ms = self.deciding_rows.get(edge["service"], NO_ROW), self.get_service_ready_ms(edge["service"])
        is_later = open_ms > self.gate_ms[rows]
        if edge["kind"] == "hard":
            self.hard_gate_ms[rows] = numpy.maximum(self.hard_gate_ms[rows], open_ms)
        else:
            self.is_waived[rows] |= open_ms > self.launch_ms[rows]
            is_later &= open_ms <= self.launch_ms[rows]
        numpy.copyto(self.gate_ms[rows], open_ms, where=is_later)
        numpy.copyto(self.opening_rows[rows], opening_rows, where=is_later)

    def find_first_gate_row(self, name: str) -> int:
        """Returns the row whose gate allowed the service's first launch."""
        rows = self.region.rows[name]
        group_size = self.region.get_min_ready(name) if self.region.services[name].get("start_together") else 1
        return rows.start + int(numpy.argsort(self.gate_ms[rows])[group_size - 1])

    def get_first_launch_delay_ms(self, name: str) -> float:
        """Returns the time from the service's first open gate to its first launch, or NaN unless a dependency opened that gate."""
        rows, row = self.region.rows[name], self.find_first_gate_row(name)
        first_row = rows.start + int(numpy.argmin(self.launch_ms[rows]))
        is_timed = self.opening_rows[row] != NO_ROW and math.isfinite(self.launch_ms[first_row]) and not self.is_waived[first_row]
        return self.launch_ms[first_row] - self.gate_ms[row] if is_timed else math.nan

    def find_serving_row(self, service_names: Collection[str], startable_count: int) -> int:
        """Returns the row whose readiness completed min_ready of these services, and 99% of the startable instances."""
        rows = [self.deciding_rows[name] for name in service_names] + [int(numpy.argsort(self.ready_ms)[math.ceil(0.99 * startable_count) - 1])]
        return max(rows, key=lambda row: self.ready_ms[row])
