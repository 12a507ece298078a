#!/usr/bin/env python3
"""G5, LR5: after lumen recover, an after_fence instance starts once every machine has registered or is fenced.

Trigger: its machine has rebooted, and registers before the last other machine does.
"""
from functools import partial

from repair_cases import *


def check_start(cluster, boot_order, fences_last=False):
    cluster.start([{"name": "db", "replace": "after_fence"}, {"name": "api", "machines": ["m2"]}], MACHINE_NAMES)
    cluster.wait_for_ready_count(2)
    cluster.cut_power()
    recover_ledger(cluster)
    for index, name in enumerate(boot_order):
        if fences_last and name == boot_order[-1]:
            wait_until(lambda: cluster.run_lumen("fence", name, "--reason", "test").returncode == 0, 30, f"the fence of {name}")
        else:
            cluster.machines[name].boot()
        wait_until(lambda: list_unaccounted_machines(cluster) == sorted(boot_order[index + 1:]), 30, f"{name} is accounted for")
        time.sleep(6)
    has_started = poll_until(lambda: len(cluster.list_events("db")) == 2, 30)
    require(has_started, f"db has not started, although every machine is accounted for: {cluster.get_explanation('db')}")
    return "db starts"


run_cases({
    "trigger": partial(check_start, boot_order=("m1", "m2", "m3")),
    "trigger-fence": partial(check_start, boot_order=("m1", "m2", "m3"), fences_last=True),
    "control": partial(check_start, boot_order=("m3", "m2", "m1")),
})
