#!/usr/bin/env python3
"""LM1, LM5, G5: a replacement that was stopped for the move of its original frees its spare slot and port.

m1 is fenced, and web/0 is replaced. The operator stops web/0 and moves it to m3, which ends the stop. Then m3 is fenced.
m2 is the only other machine of the pool with a spare slot. The control also runs lumen start web after the move.
"""
from functools import partial

from plan_cases import *

MACHINE_NAMES = ("m1", "m2", "m3", "m4", "m5")


def check_second_replacement(cluster, is_triggered):
    write_plan(cluster, [{"name": "web", "port": 5000, "machines": ["m1"], "replace": "after_fence"}], MACHINE_NAMES)
    for machine in cluster.manifest["machines"]:
        machine["spare_slots"] = int(machine["name"] == "m2")
    cluster.save_manifest()
    cluster.initialize()
    cluster.restore_power()
    wait_for_endpoints(cluster, "web", ["m1:5000"], 60, "m5")
    cluster.machines["m1"].cut_power()
    fence_machine(cluster, "m1")
    wait_for_endpoints(cluster, "web", ["m2:5000"], 60, "m5")
    run_change(cluster, "stop", "web")
    wait_until(lambda: not list_live_launches(cluster, "web"), 20, "the replacement has not exited")
    run_change(cluster, "move", "web/0", "m3")
    wait_for_endpoints(cluster, "web", ["m3:5000"], 60, "m5")
    if not is_triggered:
        run_change(cluster, "start", "web")
    time.sleep(5)
    cluster.machines["m3"].cut_power()
    fence_machine(cluster, "m3")
    is_replaced = poll_until(lambda: list_endpoints(cluster, "web", "m5") == ["m2:5000"], 45, 1)
    require(is_replaced, f"web has no instance 45 s after the fence, although nothing runs on m2: {cluster.get_explanation('web')}")
    return "web was replaced on m2 again"


run_cases({"trigger": partial(check_second_replacement, is_triggered=True), "control": partial(check_second_replacement, is_triggered=False)})
