#!/usr/bin/env python3
"""CT7, HA7, G5: a power cut must begin a recovery, also if the ledger elects a second leader before the machines register.

After a total power cut the ledger nodes boot first. The leader then crashes and restarts, before any agent runs.
The controls omit that crash.
"""
from functools import partial

from ledger_cases import *

MACHINE_NAMES = list_machine_names(4)


def restore_ledger(cluster, restarts_leader):
    cluster.restore_power(excluded_machines=MACHINE_NAMES)
    wait_until(cluster.get_progress, 30, "no leader with current data")
    if restarts_leader:
        leader = find_leader(cluster)
        cluster.kill_node(leader)
        time.sleep(6)
        cluster.start_node(leader)
        wait_until(cluster.get_progress, 30, "no leader with current data after the restart")


def boot_machines(cluster, names):
    for name in names:
        cluster.machines[name].boot()


def check_min_ready(cluster, restarts_leader):
    cluster.start([{"name": "db", "machines": ["m1", "m2", "m3"], "min_ready": 3}, {"name": "api", "depends_on": ["db"]}], MACHINE_NAMES)
    cluster.wait_for_ready_count(4)
    cluster.run_control("min-ready", "db", 1)
    cluster.cut_power()
    cut_seconds = read_clock()
    restore_ledger(cluster, restarts_leader)
    boot_machines(cluster, ["m1", "m4"])
    wait_until(lambda: cluster.list_events("db", since_seconds=cut_seconds), 30, "db did not restart on m1")
    require(not poll_until(lambda: cluster.list_events("api", since_seconds=cut_seconds), 10),
            "after a total power cut api started with 1 ready instance of db, whose declared min_ready is 3")
    return "api waits for the declared min_ready"


def check_waiver(cluster, restarts_leader):
    services = [{"name": "cache", "machines": ["m3"]}, {"name": "marker"}, {"name": "api", "depends_on": [{"service": "cache", "kind": "soft"}], "soft_timeout": "10m"}]
    cluster.start(services, MACHINE_NAMES, excluded_machines=["m3"])
    cluster.wait_for_ready_count(1)
    cluster.run_control("waive", "api", "cache")
    cluster.wait_for_ready_count(2)
    cluster.cut_power()
    cut_seconds = read_clock()
    restore_ledger(cluster, restarts_leader)
    boot_machines(cluster, ["m1", "m2", "m4"])
    wait_until(lambda: cluster.list_events("marker", since_seconds=cut_seconds), 30, "marker did not restart on m1")
    require(not poll_until(lambda: cluster.list_events("api", since_seconds=cut_seconds), 10),
            "after a total power cut api started without cache, under the waiver of the previous recovery")
    return "api waits for cache"


def check_planned_outage(cluster, restarts_leader):
    """m4 is off at `lumen stop region`, and returns with the others."""
    cluster.start([{"name": "db", "machines": ["m4"]}, {"name": "api", "depends_on": ["db"]}], MACHINE_NAMES)
    cluster.wait_for_ready_count(2)
    cluster.machines["m4"].cut_power()
    cluster.wait_for_ready_count(1)
    cluster.run_control("stop", "region")
    cluster.wait_for_ready_count(0)
    cluster.cut_power()
    cut_seconds = read_clock()
    restore_ledger(cluster, restarts_leader)
    boot_machines(cluster, MACHINE_NAMES)
    has_started = poll_until(lambda: cluster.list_events("api", since_seconds=cut_seconds), 30)
    require(has_started, f"the region is down 30 s after the power cycle: {cluster.get_explanation('db')}")
    return "the region started unattended"


checks = {"min_ready": check_min_ready, "waiver": check_waiver, "planned_outage": check_planned_outage}
run_cases({name: partial(check, restarts_leader=True) for name, check in checks.items()}
          | {f"control_{name}": partial(check, restarts_leader=False) for name, check in checks.items()})
