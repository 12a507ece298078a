#!/usr/bin/env python3
"""HA1: a task behind the open gate exists until its last thread exits, although /proc shows it as a zombie once its first one has."""
from gated_cases import *

PORT = 8080


def check_task(cluster):
    cluster.start([build_gated_service("web", ["m1"], port=PORT, probe={"http": "/ready"} | FAST_PROBE)])
    prepare_until(lambda: cluster.get_progress().get("machines", {}).get("confirmed") == 2, 60, "the machines are not confirmed")
    hand_over(cluster, "--force")
    machine = cluster.machines["m1"]
    command = machine.build_server_command("web", PORT)
    command[3] = f"import ctypes, threading; threading.Thread(target=exec, args=({SERVER_SCRIPT!r}, {{}})).start(); ctypes.CDLL(None).pthread_exit(0)"
    task = machine.start_process(cluster.binary, "wait", "web", "--id", "web-0", "--", *command)
    prepare_until(lambda: is_listening(machine.address, PORT), 60, "the task has not started")
    time.sleep(4)
    wait_until(lambda: cluster.look_up("web"), 15, "the running task is not listed")
    kill_process(task)
    machine.start_server("unrelated", PORT)
    wait_until(lambda: cluster.look_up("web", wait="1s") == [], 15, "the task is listed after its exit")
    return "the task is listed until its last thread exits"


run_cases({"trigger": check_task})
