"""Collects every figure of one run. Times are seconds from the return of power, or with instant services from the operator's resume."""

import math
from pathlib import Path

import numpy

from analysis import schedule
from analysis.checks import Checker, check_records
from analysis.ledger import count_events, describe_failover
from analysis.region import load_region
from analysis.resources import describe_period, sum_counts
from analysis.results import LAUNCH, Results, get_real_times, load_results, load_simulated_times
from analysis.timeline import Timeline
from common import Json, read_json

DEFAULT_CLOCK_TOLERANCE_MS = 150
PERIOD_COUNT = 12


def divide(numerator: float | None, denominator: float | None) -> float | None:
    return round(numerator / denominator, 5) if numerator is not None and denominator else None


def describe_lookups(results: Results, origin_seconds: float) -> Json:
    attempts = results.records[results.records["listed_row"] >= 0]
    statuses = [status for summary in results.list_summaries("machines") for seconds, status in summary["lookup_samples"] if seconds >= origin_seconds]
    return {"sample_count": len(statuses), "fresh_share": divide(statuses.count(200), len(statuses)), "refused_count": statuses.count(503), "unanswered_count": statuses.count(0),
            "one_instance": schedule.compute_quantiles(attempts["lookup_us"] / 1000), "instance_retry_count": int(attempts["failed_lookup_count"].sum())}


def describe_grants(results: Results, origin_seconds: float) -> Json:
    nodes, launch_ms = results.list_summaries("ledger"), results.records["start_ms"][results.records["kind"] == LAUNCH]
    # Until the first agent has started, a counter can only rise by the replay of an earlier run.
    first_agent_seconds = min(seconds for summary in results.list_summaries("machines") for seconds in summary["agent_start_seconds"].values())
    begin_seconds = max(origin_seconds, first_agent_seconds)
    grant_count = count_events(nodes, "grants_total", begin_seconds)
    return {"grant_count": grant_count, "launch_count": len(launch_ms), "returned_share": grant_count and divide(max(0, grant_count - len(launch_ms)), grant_count),
            "suspension_count": count_events(nodes, "suspensions_total", begin_seconds), "failover": describe_failover(nodes, launch_ms)}


def describe_hosts(summaries: list[Json], origin_seconds: float, tail_seconds: float, end_seconds: float) -> Json:
    bounds = numpy.linspace(0, end_seconds, PERIOD_COUNT + 1).tolist()
    return {"host_count": len(summaries), "cpu_count": sum(summary["cpu_count"] for summary in summaries),
            "until_90_percent": describe_period(summaries, origin_seconds, 0, tail_seconds),
            "periods": [describe_period(summaries, origin_seconds, begin, end) for begin, end in zip(bounds, bounds[1:])],
            "cpu_seconds": sum_counts(summaries, "cpu_seconds"), "message_counts": sum_counts(summaries, "message_counts")}


def compute_figures(work: Path, results_directory: Path, clock_tolerance_ms: int | None) -> Json:
    results, region, settings, check = load_results(work, results_directory), load_region(work), read_json(work / "bundle/settings.json"), read_json(work / "check.json")
    machine_hosts, summaries = results.list_summaries("machines"), results.summaries.values()
    if clock_tolerance_ms is None:
        clock_tolerance_ms = DEFAULT_CLOCK_TOLERANCE_MS if len({summary["boot_id"] for summary in summaries}) > 1 else 0
    disk_state = "used" if any(summary["has_used_disk"] for summary in summaries) else "empty"
    simulation = read_json(work / f"simulation-{disk_state}.json")
    origin_seconds = results.operator["resume_seconds"] or 0
    end_seconds = max(summary["end_seconds"] for summary in machine_hosts) - origin_seconds

    ignored_edges = {(edge["from"], edge["to"]) for edge in check["broken_edges"] + check["waived_edges"]}
    real = Timeline(region, *(times - 1000 * origin_seconds for times in get_real_times(region, results.records)), ignored_edges)
    simulated = Timeline(region, *load_simulated_times(region, work / f"trace-{disk_state}.csv"), ignored_edges)
    # What the simulation starts is what must start.
    rows = numpy.flatnonzero(numpy.isfinite(simulated.ready_ms))
    service_names = [name for name in region.services if math.isfinite(simulated.get_service_ready_ms(name))]
    serving_row = real.find_serving_row(service_names, min(len(rows), simulation["instances_startable"]))
    real_seconds = schedule.to_seconds(real.ready_ms[serving_row])
    if real_seconds is None:
        serving_row = int(numpy.argmax(numpy.where(numpy.isfinite(real.ready_ms), real.ready_ms, -numpy.inf)))
    phases = {"real": schedule.describe_phases(real, rows), "simulated": schedule.describe_phases(simulated, rows)}
    real_p90, simulated_p90 = (phases[run]["last_instance_ready"]["p90"] for run in phases)
    tail_seconds = real_p90 or end_seconds
    phases["real"]["agent_started"] = schedule.compute_quantiles(
        [1000 * (seconds - origin_seconds) for summary in machine_hosts for seconds in summary["agent_start_seconds"].values()])
    phases["simulated"]["agent_started"] = schedule.compute_quantiles(region.boot_ms[numpy.isfinite(region.boot_ms)])
    hosts = {role: describe_hosts(results.list_summaries(role), origin_seconds, tail_seconds, end_seconds) for role in ("machines", "ledger")}

    checker = Checker(region, results.records, clock_tolerance_ms)
    return check_records(checker) | describe_grants(results, origin_seconds) | {
        "run": settings | {"disk_state": disk_state, "origin_seconds": round(origin_seconds, 3), "end_seconds": round(end_seconds, 1),
                           "real_ready_count": int(numpy.isfinite(real.ready_ms).sum())},
        "serving": {"real_seconds": real_seconds, "simulated_seconds": simulation["settled_seconds"], "ratio": divide(real_seconds, simulation["settled_seconds"]),
                    "tight_bound_seconds": simulation["tight_bound_seconds"], "reported_seconds": results.operator["serving_seconds"],
                    "cpu_bound_seconds": divide(sum(hosts["machines"]["cpu_seconds"].values()), hosts["machines"]["cpu_count"])},
        "status_calls": {"count": results.operator["status_call_count"], "current_count": results.operator["current_status_count"]},
        "phases": phases, "hosts": hosts, "lookups": describe_lookups(results, origin_seconds),
        "first_launch": schedule.describe_first_launches(real, simulated, lambda row: checker.is_limited(row, real.gate_ms[row] + 1000 * origin_seconds)),
        "launch_rate": schedule.describe_launch_rate(real.launch_ms, len(rows)),
        "waits": {"real": schedule.describe_waits(real, rows, 1000 * tail_seconds), "simulated": schedule.describe_waits(simulated, rows, 1000 * simulated_p90)},
        "tail": schedule.describe_tail(real, simulated, rows, 1000 * real_p90 - 1 if real_p90 else math.inf, 1000 * end_seconds),
        "critical_chain": schedule.describe_critical_chain(real, simulated, serving_row)}
