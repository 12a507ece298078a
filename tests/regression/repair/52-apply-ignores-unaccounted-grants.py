#!/usr/bin/env python3
"""LR5, AP8, AP9: after lumen recover, apply treats the instances of an unregistered machine as open grants."""
from functools import partial

from repair_cases import *


def silence_machine(cluster, recovers):
    cluster.wait_for_ready_count(1)
    cluster.machines["m1"].kill_agent()
    if recovers:
        recover_ledger(cluster)
        wait_until(lambda: list_unaccounted_machines(cluster) == ["m1"], 30, "only m1 is unaccounted")
    time.sleep(5)


def run_apply(cluster):
    cluster.save_manifest()
    return cluster.run_lumen("apply", cluster.manifest_path, "--reason", "test")


def check_type(cluster, recovers):
    cluster.start([{"name": "db"}], MACHINE_NAMES)
    silence_machine(cluster, recovers)
    get_service(cluster, "db")["type"] = "oneshot"
    result = run_apply(cluster)
    require(result.returncode == 2, f"the type change of a running service exited {result.returncode}: {format_output(result)}")
    return format_output(result, 160)


def check_watts(cluster, recovers):
    cluster.start([{"name": "db", "start_watts": 600, "run_watts": 600}], MACHINE_NAMES, domains=[{"name": "site", "budget_watts": 1000}])
    silence_machine(cluster, recovers)
    get_service(cluster, "db").update(start_watts=100, run_watts=100)
    add_service(cluster, {"name": "web", "machines": ["m2"], "start_watts": 600, "run_watts": 600})
    result = run_apply(cluster)
    require(not poll_until(lambda: cluster.list_events("web"), 12), "web (600 W) started beside the old db (600 W) under a budget of 1,000 W")
    return f"web waits; apply exited {result.returncode}"


run_cases({
    f"{kind}-{name}": partial(function, recovers=kind == "trigger")
    for name, function in (("type", check_type), ("watts", check_watts)) for kind in ("trigger", "control")
})
