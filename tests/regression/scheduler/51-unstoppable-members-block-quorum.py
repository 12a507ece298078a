#!/usr/bin/env python3
"""G5, CT4: a member of a start_together group starts after a reboot, also if the running members once had a stop order.

lock is external, has 3 members and no stop_command, so `lumen stop` ends none. `lumen start` follows, and then m1 reboots.
control: no stop and no start.
"""
from functools import partial

from cases import *

MACHINE_NAMES = ["m1", "m2", "m3"]
LOCK = {"name": "lock", "type": "external", "machines": MACHINE_NAMES, "start_together": True, "port": 5000, "probe": {"tcp": True},
        "command": build_python_command("listener = open_listener()\nos.fork() or serve_http(listener)")}


def check_reboot(cluster, has_stop):
    cluster.start([LOCK], MACHINE_NAMES)
    cluster.wait_for_ready_count(3, 60)
    for action in ("stop", "start") if has_stop else ():
        cluster.run_control(action, "lock")
        time.sleep(3)
    cluster.machines["m1"].cut_power()
    cluster.machines["m1"].boot()
    has_started = poll_until(lambda: len(cluster.list_events("lock")) == 4, 40)
    require(has_started, f"the member on m1 stays down beside {len(cluster.look_up('lock') or [])} listed ones: {cluster.get_explanation('lock')}")
    return "the member on m1 started again"


run_cases({"trigger": partial(check_reboot, has_stop=True), "control": partial(check_reboot, has_stop=False)})
