#!/usr/bin/env python3
"""G4, AP7: the only instance of a service starts on a new machine only after the old processes have ended.

db takes 8 s to exit. A manifest places it on m3 alone, first without and then with --stop-removed.
trigger: it ran on m1 and m2. control: it did too, but an earlier manifest has removed the instance of m2.
"""
from functools import partial

from plan_cases import *

COMMAND = build_python_command("""import signal
def exit_slowly(*_):
    time.sleep(8)
    record_event("exit")
    os._exit(0)
signal.signal(signal.SIGTERM, exit_slowly)
serve_http(open_listener())
""")


def build_services(machine_names):
    return [{"name": "db", "port": 5000, "machines": machine_names, "command": COMMAND, "stop_timeout": "30s"}]


def check_wait(cluster, shrinks_first, flags):
    start_plan(cluster, build_services(["m1", "m2"]))
    wait_for_endpoints(cluster, "db", ["m1:5000", "m2:5000"], 90)
    if shrinks_first:
        require_success(apply_plan(cluster, build_services(["m1"])))
    result = apply_plan(cluster, build_services(["m3"]), *flags)
    if not flags and "pass --stop-removed, which starts it" in result.stdout:
        return "lumen apply is refused"
    require_success(result)
    wait_for_endpoints(cluster, "db", ["m3:5000"])
    start_seconds = cluster.list_events("db")[-1]["seconds"]
    exited_machines = [event["machine"] for event in cluster.list_events("db", "exit") if event["seconds"] < start_seconds]
    require(len(exited_machines) == 2, f"db started on m3 after {len(exited_machines)} of its 2 old processes had exited")
    return "db waited for both old processes"


run_cases({
    "trigger": partial(check_wait, shrinks_first=False, flags=["--stop-removed"]),
    "trigger-without-stop": partial(check_wait, shrinks_first=False, flags=[]),
    "control": partial(check_wait, shrinks_first=True, flags=["--stop-removed"]),
    "control-without-stop": partial(check_wait, shrinks_first=True, flags=[]),
})
