#!/usr/bin/env python3
"""HA1: a live caller without an identity must be listed again after its probe has failed for some time.

trigger: a later caller of its service has ended without --exited, as a failed canary does. control: that one has run --exited.
"""
from functools import partial

from gated_cases import *

PORT, ADDRESS = 8080, "127.30.1.1"


def check_recovery(cluster, reports_exit):
    cluster.start([build_gated_service("web", ["m1"], probe={"http": "/ready", "port": PORT} | FAST_PROBE)])
    prepare_until(lambda: cluster.get_progress().get("machines", {}).get("confirmed") == 2, 60, "the machines are not confirmed")
    hand_over(cluster, "--force")
    machine = cluster.machines["m1"]

    def run_wait(*flags):
        machine.start_process(cluster.binary, "wait", "web", *flags).wait(60)

    run_wait("--id", "live", "--address", ADDRESS)
    server = machine.start_server("web", PORT, ADDRESS)
    prepare_until(lambda: cluster.look_up("web"), 30, "the live caller is not listed")
    run_wait("--id", "canary", "--address", "127.30.1.2")
    if reports_exit:
        run_wait("--id", "canary", "--exited")
    kill_process(server)
    prepare_until(lambda: cluster.look_up("web", wait="1s") == [], 30, "the failing caller is still listed")
    machine.start_server("web", PORT, ADDRESS)
    wait_until(lambda: cluster.look_up("web"), 15, "the live caller is not listed again")
    return "the live caller is listed again"


run_cases({"trigger": partial(check_recovery, reports_exit=False), "control": partial(check_recovery, reports_exit=True)})
