#!/usr/bin/env python3
"""CT4: a stop must end at the machine's next boot, also if the machine was off when the stop was acknowledged.

The operator stops m1 after its power cut, and powers it on 10 s later. In the control the stop precedes the power cut.
"""
from functools import partial

from ledger_cases import *


def check_boot(cluster, stops_after_cut):
    cluster.start([{"name": "db"}, {"name": "other", "machines": ["m2"]}], list_machine_names(5))
    cluster.wait_for_ready_count(2)
    if not stops_after_cut:
        cluster.run_control("stop", "machine/m1")
    cluster.machines["m1"].cut_power()
    time.sleep(6)
    if stops_after_cut:
        result = cluster.run_lumen("stop", "machine/m1", "--reason", "repair")
        if result.returncode != 0:
            return "the stop was refused"
    time.sleep(10)
    boot_seconds = read_clock()
    cluster.machines["m1"].boot()
    has_started = poll_until(lambda: cluster.list_events("db", since_seconds=boot_seconds), 20)
    require(has_started, f"db is down 20 s after the next boot of m1: {cluster.get_explanation('db')}")
    return "db started after the boot"


run_cases({"machine_is_off": partial(check_boot, stops_after_cut=True), "control": partial(check_boot, stops_after_cut=False)})
