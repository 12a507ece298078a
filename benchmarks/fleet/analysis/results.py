"""Reads what the hosts and the simulation recorded."""

import csv
import lzma
from dataclasses import dataclass
from pathlib import Path

import numpy

from analysis.region import Region
from common import FleetError, Json, read_json

LAUNCH, SUCCESS, FAILURE = range(3)
RECORD_TYPE = numpy.dtype([(name, "<i4") for name in ("kind", "row", "generation", "start_ms", "end_ms", "lookup_us", "failed_lookup_count", "listed_row")])


@dataclass
class Results:
    records: numpy.ndarray  # of RECORD_TYPE: one at each launch, and one when that attempt succeeds or fails
    summaries: dict[str, Json]  # by host
    operator: Json

    def list_summaries(self, role: str) -> list[Json]:
        return [summary for name, summary in self.summaries.items() if name.startswith(role)]


def find_file(directory: Path, name: str) -> Path:
    paths = list(directory.rglob(name))
    if len(paths) != 1:
        raise FleetError(f"{directory} has {len(paths)} files named {name}, expected 1")
    return paths[0]


def load_results(work: Path, directory: Path) -> Results:
    """Every host must be present: without its records, its dependents would seem to have started early."""
    names = list(read_json(work / "hosts.json"))
    summaries = {name: read_json(find_file(directory, f"{name}.summary.json.xz")) for name in names}
    if len(epochs := {summary["epoch"] for summary in summaries.values()}) > 1:
        raise FleetError(f"{directory} mixes runs with the epochs {sorted(epochs)}")
    transposed = [numpy.frombuffer(lzma.decompress(find_file(directory, f"{name}.records.xz").read_bytes()), numpy.uint8) for name in names]
    records = numpy.concatenate([content.reshape(RECORD_TYPE.itemsize, -1).T.ravel().view(RECORD_TYPE) for content in transposed])
    if not len(records):
        raise FleetError(f"no instance was launched; see the files *.log.xz in {directory}")
    return Results(records, summaries, read_json(find_file(directory, "operator.json")))


def find_earliest(count: int, indexes: numpy.ndarray, times: numpy.ndarray) -> numpy.ndarray:
    earliest = numpy.full(count, numpy.inf)
    numpy.minimum.at(earliest, indexes, times)
    return earliest


def get_real_times(region: Region, records: numpy.ndarray) -> tuple[numpy.ndarray, numpy.ndarray]:
    """Returns each row's first launch and first readiness."""
    successes = records[records["kind"] == SUCCESS]
    return find_earliest(region.row_count, records["row"], records["start_ms"]), find_earliest(region.row_count, successes["row"], successes["end_ms"])


def load_simulated_times(region: Region, trace_path: Path) -> tuple[numpy.ndarray, numpy.ndarray]:
    """Returns each row's first launch and first readiness."""
    events: dict[str, tuple[list[int], list[float]]] = {"start": ([], []), "ready": ([], [])}
    with open(trace_path, newline="") as file:
        for seconds, event, service, index, *_ in csv.reader(file):
            if event in events:
                events[event][0].append(region.rows[service].start + int(index))
                events[event][1].append(1000 * float(seconds))
    launch_ms, ready_ms = (find_earliest(region.row_count, numpy.array(rows, int), numpy.array(times)) for rows, times in events.values())
    return launch_ms, ready_ms
