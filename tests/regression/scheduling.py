"""Decides which scripts run, and when, from the costs in durations.csv."""

import csv
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, TypeVar

Result = TypeVar("Result")
# A script uses its CPU time in bursts, mostly at its start, so even one that mostly waits counts as this many cores.
MIN_CORE_COUNT = 0.3
# This keeps those first bursts apart.
START_INTERVAL_SECONDS = 1.5


class Cost(NamedTuple):
    seconds: float
    cpu_seconds: float

    def get_core_count(self) -> float:
        return max(MIN_CORE_COUNT, self.cpu_seconds / max(1, self.seconds))


UNRECORDED_COST = Cost(120, 120)


def read_costs(path: Path) -> dict[str, Cost]:
    with open(path, newline="") as file:
        return {row["id"]: Cost(float(row["seconds"]), float(row["cpu_seconds"])) for row in csv.DictReader(file)}


def write_costs(path: Path, costs: dict[str, Cost]) -> None:
    rows = [f"{script_id},{math.ceil(cost.seconds)},{math.ceil(cost.cpu_seconds)}\n" for script_id, cost in sorted(costs.items())]
    path.write_text("id,seconds,cpu_seconds\n" + "".join(rows))


def select_shard(costs: dict[str, Cost], shard_index: int, shard_count: int) -> list[str]:
    """Returns the IDs of one shard, longest first. Each script goes to the shard with the least time so far; shard_index counts from 0."""
    shards, totals = [[] for _ in range(shard_count)], [0.0] * shard_count
    for script_id in sorted(costs, key=lambda script_id: (-costs[script_id].seconds, script_id)):
        index = totals.index(min(totals))
        shards[index].append(script_id)
        totals[index] += costs[script_id].seconds
    return shards[shard_index]


def run_within_capacity(weights: dict[str, float], capacity: float, function: Callable[[str], Result]) -> dict[str, Result]:
    """Calls function for each key in order, while the weights of the calls in progress fit capacity. A heavier call runs alone."""
    running, condition = {}, threading.Condition()

    def call(key: str) -> Result:
        try:
            return function(key)
        finally:
            with condition:
                del running[key]
                condition.notify()

    futures = {}
    with ThreadPoolExecutor(max(1, len(weights))) as executor:
        for key, weight in weights.items():
            with condition:
                condition.wait_for(lambda: not running or sum(running.values()) + weight <= capacity)
                running[key] = weight
            futures[key] = executor.submit(call, key)
            time.sleep(START_INTERVAL_SECONDS)
    return {key: future.result() for key, future in futures.items()}
