"""Checks order, uniqueness, answers, budgets and start limits, from the manifest and the processes' own records alone.

Each check gives the run the benefit of every doubt, so a violation is certain. An attempt that was killed has no end record, and is charged nothing.
"""

import collections
import re
from collections.abc import Iterator

import numpy

from analysis.region import Region
from analysis.results import LAUNCH, SUCCESS, find_earliest, get_real_times
from analysis.timeline import Timeline
from common import Json

# A grant leaves the start limits after 30 s of suspension, which can begin a few seconds before its launch.
START_LIMIT_MS = 20_000
EXAMPLE_COUNT = 3
# The records lack the grants that are on their way, so a limit can bind before the processes fill it.
LIMITED_SHARE, LIMITED_SPAN_MS = 0.95, 1000


class Usage:
    """The use of one budget or limit over time: base, and the amounts of intervals that include their beginning and exclude their end."""

    def __init__(self, capacity: float, begin_ms: numpy.ndarray, end_ms: numpy.ndarray, amounts: numpy.ndarray, base: float = 0) -> None:
        is_used = begin_ms < end_ms
        times_ms = numpy.concatenate([[-numpy.inf], end_ms[is_used], begin_ms[is_used]])
        order = numpy.argsort(times_ms, kind="stable")
        self.capacity, self.times_ms = capacity, times_ms[order]
        self.levels = numpy.cumsum(numpy.concatenate([[base], -amounts[is_used], amounts[is_used]])[order])

    def find_peak(self, begin_ms: float = -numpy.inf, end_ms: float = numpy.inf) -> float:
        first, last = numpy.searchsorted(self.times_ms, [begin_ms, end_ms], side="right")
        return float(self.levels[first - 1:last].max())


def group_positions(keys: numpy.ndarray, key_count: int) -> list[numpy.ndarray]:
    """Returns, for each key, the positions at which it occurs."""
    return numpy.split(numpy.argsort(keys), numpy.cumsum(numpy.bincount(keys, minlength=key_count))[:-1])


class Checker:
    def __init__(self, region: Region, records: numpy.ndarray, tolerance_ms: int) -> None:
        self.region, self.tolerance_ms = region, tolerance_ms
        self.timeline = Timeline(region, *get_real_times(region, records))
        records = records[numpy.lexsort((records["start_ms"], records["row"]))]
        self.launches, self.attempts = records[records["kind"] == LAUNCH], records[records["kind"] != LAUNCH]
        self.attempts_by_machine = group_positions(region.machine_of[self.attempts["row"]], len(region.machines))
        self.domain_shares: dict[str, float] = {}
        # The budgets and limits that the checks have found, by what they restrict.
        self.machine_usages: list[list[Usage]] = [[] for _ in region.machines]
        self.service_usages: dict[str, list[Usage]] = {name: [] for name in region.services}

    def check_order(self) -> Iterator[str]:
        gate_ms = self.timeline.hard_gate_ms
        for row in numpy.flatnonzero(self.timeline.launch_ms < gate_ms - self.tolerance_ms):
            yield f"{self.region.get_instance_name(row)} was launched at {self.timeline.launch_ms[row]:.0f} ms, and its hard dependencies were ready at {gate_ms[row]:.0f} ms"

    def check_uniqueness(self) -> Iterator[str]:
        keys, counts = numpy.unique(self.launches["row"].astype(numpy.int64) << 32 | self.launches["generation"], return_counts=True)
        for key, count in zip(keys[counts > 1], counts[counts > 1]):
            yield f"{self.region.get_instance_name(key >> 32)} was launched {count} times in generation {key & 0xFFFFFFFF}"
        # An instance's attempts share a host, and so a clock.
        launch_keys, rows = self.launches["row"].astype(numpy.int64) << 32 | self.launches["start_ms"], self.attempts["row"].astype(numpy.int64) << 32
        launch_counts = numpy.searchsorted(launch_keys, rows | self.attempts["end_ms"]) - numpy.searchsorted(launch_keys, rows | self.attempts["start_ms"])
        for attempt in self.attempts[launch_counts > 1]:
            yield f"{self.region.get_instance_name(attempt['row'])} was launched again during its attempt from {attempt['start_ms']} to {attempt['end_ms']} ms"

    def check_answers(self) -> Iterator[str]:
        attempts = self.attempts[self.attempts["listed_row"] >= 0]
        for attempt in attempts[self.timeline.ready_ms[attempts["listed_row"]] > attempts["start_ms"] + attempts["lookup_us"] / 1000 + 1 + self.tolerance_ms]:
            yield f"{self.region.get_instance_name(attempt['row'])} got the unready {self.region.get_instance_name(attempt['listed_row'])} in an answer after {attempt['start_ms']} ms"

    def check_budgets(self) -> Iterator[str]:
        region, attempts = self.region, self.attempts
        table = numpy.array([(service.get("start_watts", max(1, service.get("run_watts", 0))), service.get("run_watts", 0),
                              1000 * float(re.fullmatch(r"([0-9.]+)s", service.get("warmup", "0s"))[1]), service.get("type") == "oneshot")
                             for service in region.services.values()])
        start_watts, run_watts, warmup_ms, is_oneshot = table[region.service_of[attempts["row"]]].T
        last_launch_ms = -find_earliest(region.row_count, self.launches["row"], -self.launches["start_ms"])
        # A daemon that was launched again ended at an unknown time.
        is_running = (attempts["kind"] == SUCCESS) & (is_oneshot == 0) & (attempts["start_ms"] >= last_launch_ms[attempts["row"]])
        begin_ms, warm_ms = attempts["start_ms"] + float(self.tolerance_ms), attempts["end_ms"] + warmup_ms * is_running
        exit_ms = numpy.where(is_running, numpy.inf, warm_ms)
        members = region.list_domain_machines()
        for domain in region.domains:
            if not (machines := members[domain["name"]]):
                continue
            selected = numpy.concatenate([self.attempts_by_machine[machine] for machine in machines])
            usage = Usage(domain["budget_watts"], numpy.tile(begin_ms[selected], 2), numpy.concatenate([warm_ms[selected], exit_ms[selected]]),
                          numpy.concatenate([start_watts[selected] - run_watts[selected], run_watts[selected]]),
                          sum(float(region.machines[machine].get("idle_watts") or 0) for machine in machines))
            for machine in machines:
                self.machine_usages[machine].append(usage)
            watts = usage.find_peak()
            self.domain_shares[domain["name"]] = watts / domain["budget_watts"]
            if round(watts, 3) > domain["budget_watts"]:
                yield f"domain {domain['name']} drew {watts:.3f} W, above its budget_watts {domain['budget_watts']}"

    def check_start_limits(self) -> Iterator[str]:
        region, attempts = self.region, self.attempts
        by_service = dict(zip(region.services, group_positions(region.service_of[attempts["row"]], len(region.services))))
        dependents = collections.defaultdict(list)
        for name, edges in region.edges.items():
            for dependency in {edge["service"] for edge in edges if edge["kind"] == "hard"}:
                dependents[dependency].append(name)
        limits = [(f"max_starts of machine {machine['name']}", machine.get("max_starts"), [selected], [usages])
                  for machine, selected, usages in zip(region.machines, self.attempts_by_machine, self.machine_usages)]
        for name, service in region.services.items():
            for key, limited in (("max_starts", [name]), ("max_dependent_starts", dependents[name])):
                limits.append((f"{key} of {name}", service.get(key), [by_service[other] for other in limited], [self.service_usages[other] for other in limited]))
        for description, limit, selections, usage_lists in limits:
            if int(limit or 0) and selections:
                selected = attempts[numpy.concatenate(selections)]
                begin_ms, ones = selected["start_ms"] + self.tolerance_ms, numpy.ones(len(selected))
                usage = Usage(int(limit), begin_ms, selected["end_ms"], ones)
                for usages in usage_lists:
                    usages.append(usage)
                count = Usage(int(limit), begin_ms, numpy.minimum(selected["end_ms"], selected["start_ms"] + START_LIMIT_MS), ones).find_peak()
                if count > int(limit):
                    yield f"{count:.0f} instances were starting at once, above {description}, {limit}"

    def is_limited(self, row: int, time_ms: float) -> bool:
        """Reports whether a budget or limit of row was nearly full just after time_ms. check_records must have run."""
        usages = self.machine_usages[self.region.machine_of[row]] + self.service_usages[self.region.service_names[self.region.service_of[row]]]
        return any(usage.find_peak(time_ms, time_ms + LIMITED_SPAN_MS) >= LIMITED_SHARE * usage.capacity for usage in usages)


def check_records(checker: Checker) -> Json:
    region, tolerance_ms = checker.region, checker.tolerance_ms
    checks = {"order": checker.check_order, "uniqueness": checker.check_uniqueness, "answer": checker.check_answers,
              "budget": checker.check_budgets, "start_limit": checker.check_start_limits}
    violations = {rule: list(check()) for rule, check in checks.items()}
    fullest_domain = max(checker.domain_shares, key=checker.domain_shares.get)
    # Any launch but an instance's first, or the one after a failed attempt, repeats a start that was running or done.
    launch_counts = numpy.bincount(checker.launches["row"], minlength=region.row_count)
    failure_counts = numpy.bincount(checker.attempts["row"][checker.attempts["kind"] != SUCCESS], minlength=region.row_count)
    return {"violation_count": sum(map(len, violations.values())), "violations_by_rule": {rule: len(found) for rule, found in violations.items()},
            "first_violations": [message for found in violations.values() for message in found[:EXAMPLE_COUNT]],
            "duplicate_start_count": int(numpy.maximum(0, launch_counts - failure_counts - 1).sum()),
            "checked_answer_count": int((checker.attempts["listed_row"] >= 0).sum()), "clock_tolerance_ms": tolerance_ms,
            "fullest_domain": {"name": fullest_domain, "share": round(checker.domain_shares[fullest_domain], 5)}}
