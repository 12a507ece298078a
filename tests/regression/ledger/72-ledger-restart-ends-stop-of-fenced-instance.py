#!/usr/bin/env python3
"""CT1, CT4: `lumen stop SERVICE` and `lumen waive` must outlast a restart of the ledger in which one unrelated machine reboots.

db/0 is on m1, which is dead and fenced, and its replacement runs on m2. Six of the seven live machines keep their power.
In the controls m8 does not reboot.
"""
from functools import partial

from ledger_cases import *


def restart_ledger(cluster, reboots_machine):
    for name in NODE_NAMES:
        cluster.kill_node(name)
    if reboots_machine:
        cluster.machines["m8"].cut_power()
        cluster.machines["m8"].boot()
    time.sleep(2)
    for name in NODE_NAMES:
        cluster.start_node(name)
    wait_until(cluster.get_progress, 30, "no leader with current data")


def check_stop(cluster, reboots_machine):
    cluster.write_manifest([{"name": "db", "replace": "after_fence"}, {"name": "other", "machines": ["m8"]}], list_machine_names(8))
    cluster.manifest["machines"][7]["spare_slots"] = 0
    cluster.save_manifest()
    cluster.initialize()
    cluster.restore_power()
    cluster.wait_for_ready_count(2)
    cluster.machines["m1"].cut_power()
    time.sleep(6)
    cluster.run_control("fence", "m1")
    wait_until(lambda: len(cluster.list_events("db")) == 2 and cluster.look_up("db"), 30, "db was not replaced")
    cluster.run_control("stop", "db")
    wait_until(lambda: cluster.look_up("db") == [], 30, "db did not stop")
    stop_seconds = read_clock()
    time.sleep(2)
    restart_ledger(cluster, reboots_machine)
    starts = poll_until(lambda: cluster.list_events("db", since_seconds=stop_seconds), 25)
    require(not starts, f"db started on {starts and starts[0]['machine']} without lumen start, although only m8 has rebooted")
    return "db stayed stopped"


def check_waiver(cluster, reboots_machine):
    """m2 and m3 have not booted. The operator waives cache while api still waits for db."""
    cluster.start([{"name": "db", "machines": ["m2"]}, {"name": "cache", "machines": ["m3"]}, {"name": "other", "machines": ["m8"]},
                   {"name": "api", "depends_on": ["db", {"service": "cache", "kind": "soft"}], "soft_timeout": "10m"}], list_machine_names(8), ["m2", "m3"])
    wait_until(lambda: cluster.get_progress().get("machines", {}).get("confirmed") == 6, 30, "6 machines are not confirmed")
    cluster.run_control("waive", "api", "cache")
    restart_ledger(cluster, reboots_machine)
    cluster.machines["m2"].boot()
    require(poll_until(lambda: cluster.list_events("api"), 25), f"the waiver is lost, although only m8 has rebooted: {cluster.get_explanation('api')}")
    return "api started"


run_cases({
    "stop": partial(check_stop, reboots_machine=True), "waiver": partial(check_waiver, reboots_machine=True),
    "control_stop": partial(check_stop, reboots_machine=False), "control_waiver": partial(check_waiver, reboots_machine=False),
})
