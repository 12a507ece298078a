"""Compares the real schedule with the simulated one: phases, waits, the long tail and the critical chain."""

import collections
import math
from collections.abc import Callable

import numpy

from analysis.results import find_earliest
from analysis.timeline import NO_ROW, Timeline
from common import Json

# The simulated control plane needs tens of milliseconds, so a longer wait there is for power or a start limit.
UNLIMITED_DELAY_MS = 100


def to_seconds(milliseconds: float) -> float | None:
    return round(float(milliseconds) / 1000, 3) if math.isfinite(milliseconds) else None


def compute_quantiles(values_ms: numpy.ndarray | list[float]) -> Json:
    """Returns seconds. It ignores NaN, and a quantile that falls on an infinite value is None."""
    values = numpy.sort(numpy.asarray(values_ms, float))
    values = values[~numpy.isnan(values)]
    return {"count": len(values)} | {name: to_seconds(values[math.ceil(share * len(values)) - 1]) if len(values) else None
                                     for name, share in (("p50", 0.5), ("p90", 0.9), ("p99", 0.99), ("max", 1))}


def find_machine_times(timeline: Timeline, rows: numpy.ndarray) -> tuple[numpy.ndarray, numpy.ndarray]:
    """Returns each machine's first launch and last readiness among rows, and NaN for a machine without any."""
    machines, count = timeline.region.machine_of[rows], len(timeline.region.machines)
    mask = numpy.where(numpy.bincount(machines, minlength=count), 0, numpy.nan)
    return find_earliest(count, machines, timeline.launch_ms[rows]) + mask, mask - find_earliest(count, machines, -timeline.ready_ms[rows])


def describe_phases(timeline: Timeline, rows: numpy.ndarray) -> Json:
    first_launch_ms, last_ready_ms = find_machine_times(timeline, rows)
    return {"first_launch": compute_quantiles(first_launch_ms), "last_instance_ready": compute_quantiles(last_ready_ms)}


def split_waits(timeline: Timeline, rows: numpy.ndarray, end_ms: float) -> dict[str, numpy.ndarray]:
    """Returns how long each of rows was in each state, until it was ready or until end_ms."""
    steps = numpy.minimum(end_ms, [numpy.zeros(len(rows)), timeline.region.boot_ms[timeline.region.machine_of[rows]],
                                   timeline.gate_ms[rows], timeline.launch_ms[rows], timeline.ready_ms[rows]])
    return dict(zip(("boot", "dependency", "open_gate", "starting"), numpy.diff(numpy.maximum.accumulate(steps), axis=0)))


def describe_waits(timeline: Timeline, rows: numpy.ndarray, end_ms: float) -> Json:
    """Returns the mean seconds of an instance in each state."""
    return {state: to_seconds(durations.mean()) for state, durations in split_waits(timeline, rows, end_ms).items()}


def describe_tail(real: Timeline, simulated: Timeline, rows: numpy.ndarray, begin_ms: float, end_ms: float) -> Json:
    """Explains the last instance of each machine that finished from begin_ms on. Its cause is the state in which it most exceeded the mean instance."""
    rows_by_time = rows[numpy.argsort(-real.ready_ms[rows])]
    last_rows = rows_by_time[numpy.unique(real.region.machine_of[rows_by_time], return_index=True)[1]]
    last_rows = last_rows[real.ready_ms[last_rows] >= begin_ms]
    typical, waits = split_waits(real, rows, end_ms), split_waits(real, last_rows, end_ms)
    causes = numpy.argmax([waits[state] - typical[state].mean() for state in waits], axis=0)
    return {"machine_count": len(last_rows), "causes": {state: int((causes == index).sum()) for index, state in enumerate(waits)},
            "real": describe_waits(real, last_rows, end_ms), "simulated": describe_waits(simulated, last_rows, math.inf),
            "services": collections.Counter(real.region.service_names[index] for index in real.region.service_of[last_rows]).most_common(3)}


def describe_first_launches(real: Timeline, simulated: Timeline, is_limited: Callable[[int], bool]) -> Json:
    """Returns the times from a gate's opening to its service's first launch. is_limited judges a row at the opening of its real gate."""
    real_ms, simulated_ms = (numpy.array([timeline.get_first_launch_delay_ms(name) for name in real.deciding_rows]) for timeline in (real, simulated))
    is_free = simulated_ms <= UNLIMITED_DELAY_MS
    is_free_in_both = is_free & [not is_limited(real.find_first_gate_row(name)) for name in real.deciding_rows]
    return {"all": compute_quantiles(real_ms), "no_simulated_limit": compute_quantiles(real_ms[is_free]), "no_limit": compute_quantiles(real_ms[is_free_in_both]),
            "simulated": compute_quantiles(simulated_ms), "above_simulated": compute_quantiles(real_ms - simulated_ms)}


def describe_link(timeline: Timeline, row: int) -> Json:
    gate_ms, launch_ms, ready_ms = (float(times[row]) for times in (timeline.gate_ms, timeline.launch_ms, timeline.ready_ms))
    return {"gate": to_seconds(gate_ms), "delay": to_seconds(launch_ms - gate_ms), "start": to_seconds(ready_ms - launch_ms), "ready": to_seconds(ready_ms)}


def describe_critical_chain(real: Timeline, simulated: Timeline, last_row: int) -> list[Json]:
    """Follows the gates back from last_row. An instance that brought its service to min_ready is compared with the one that did so in the simulation."""
    region, links, row = real.region, {}, last_row
    while row != NO_ROW and row not in links:  # Only records with a violation can have a cycle.
        name = region.service_names[region.service_of[row]]
        simulated_row = simulated.deciding_rows[name] if row == real.deciding_rows[name] else row
        links[row] = {"instance": region.get_instance_name(row), "machine": region.machines[region.machine_of[row]]["name"],
                      "min_ready": region.get_min_ready(name), "instance_count": region.rows[name].stop - region.rows[name].start,
                      "real": describe_link(real, row), "simulated": describe_link(simulated, simulated_row)}
        row = int(real.opening_rows[row])
    return list(links.values())[::-1]


def describe_launch_rate(launch_ms: numpy.ndarray, startable_count: int) -> Json:
    """launch_ms has each row's first launch. The rate is None if fewer than 90% of the startable instances were launched."""
    times = numpy.sort(launch_ms)
    first, last = (math.ceil(share * startable_count) - 1 for share in (0.1, 0.9))
    counts = numpy.bincount((numpy.maximum(0, times[numpy.isfinite(times)]) // 1000).astype(int))
    return {"from_10_to_90_percent": round((last - first) * 1000 / max(1, times[last] - times[first])) if math.isfinite(times[last]) else None,
            "peak": int(counts.max()), "each_second": counts.tolist()}
