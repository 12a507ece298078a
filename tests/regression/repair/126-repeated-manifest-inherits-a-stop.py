#!/usr/bin/env python3
"""docs/ledger-repair.md: an instance that a lost manifest has placed elsewhere runs there once that manifest is applied again.

The only instance of db goes from m1 to m3. The ledger is recovered from an earlier backup, and the leader finds the later plan.
running: db keeps its process on m3. outage: all machines have lost power.
"""
from functools import partial

from repair_cases import *


def check_manifest(cluster, loses_power):
    cluster.start([build_web_service("db", 5000, ["m1"]), build_web_service("web", 6000, MACHINE_NAMES)], MACHINE_NAMES)
    cluster.wait_for_ready_count(4, 90)
    cluster.kill_node("ledger-1")
    shutil.copytree(get_node_directory(cluster, "ledger-1"), cluster.directory / "backup")
    cluster.start_node("ledger-1")
    get_service(cluster, "db")["machines"] = ["m3"]
    apply_manifest(cluster, "--stop-removed")
    wait_until(lambda: list_answer_machines(cluster, "db") == ["m3"], 30, "db is listed on m3")

    recover_seconds = read_clock()
    if loses_power:
        cluster.cut_power()
    recover_ledger(cluster, [cluster.directory / "backup"])
    for machine in cluster.machines.values() if loses_power else ():
        machine.boot()
    cluster.wait_for_leader()
    wait_until(lambda: "places it on m3" in cluster.run_lumen("events").stdout, 30, "lumen events names the lost move")
    cluster.run_lumen("resume", "--reason", "no instance is retired")
    apply_manifest(cluster, "--stop-removed")
    cluster.manifest["domains"][0]["budget_watts"] += 1
    apply_manifest(cluster)
    wait_until(lambda: list_unaccounted_machines(cluster) == [], 60, "all machines register")
    time.sleep(5)  # for a wrong stop order
    require(poll_until(lambda: list_answer_machines(cluster, "db") == ["m3"], 30), f"db is not listed on m3: {cluster.get_explanation('db')}")
    starts = [event["machine"] for event in cluster.list_events("db", since_seconds=recover_seconds)]
    require(starts == ["m3"] * loses_power, f"db/0 has started on {starts} since the recovery")
    return "db/0 runs on m3"


run_cases({"running": partial(check_manifest, loses_power=False), "outage": partial(check_manifest, loses_power=True)})
