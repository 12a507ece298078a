#!/usr/bin/env python3
"""HA7, LM2: after `lumen stop region` and a power cycle, the instances of a machine that does not return must be replaced.

The ledger nodes keep their power. The machines are power cycled in three groups, one after another, and m1 stays dead and
is fenced. In the control all machines are power cycled together.
"""
from functools import partial

from ledger_cases import *


def check_replacement(cluster, groups):
    cluster.write_manifest([{"name": "auth", "replace": "always"}, {"name": "api", "machines": ["m2"], "depends_on": ["auth"]}], list_machine_names(9))
    cluster.manifest["orchestrator"]["replace_after"] = "2s"
    cluster.save_manifest()
    cluster.initialize()
    cluster.restore_power()
    cluster.wait_for_ready_count(2)
    cluster.run_control("stop", "region")
    cluster.wait_for_ready_count(0)
    cut_seconds = read_clock()
    for group in groups:
        for name in group:
            cluster.machines[name].cut_power()
        time.sleep(6)
        for name in set(group) - {"m1"}:
            cluster.machines[name].boot()
        wait_until(lambda: cluster.get_progress().get("machines", {}).get("confirmed") == 8, 30, "8 machines are not confirmed")
        time.sleep(3)
    cluster.run_control("fence", "m1")
    has_started = poll_until(lambda: cluster.list_events("api", since_seconds=cut_seconds), 30)
    require(has_started, f"auth has no replacement 30 s after the fence, although 8 of 9 machines have rebooted: {cluster.get_explanation('auth')}")
    return "auth was replaced, and api started"


names = list_machine_names(9)
run_cases({"three_groups": partial(check_replacement, groups=[names[:3], names[3:6], names[6:]]), "control": partial(check_replacement, groups=[names])})
