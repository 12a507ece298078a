#!/usr/bin/env python3
"""AP12, AP13, G3: a rollback returns a moved instance under the rule of a move, so it never has two processes.

db is on m1 and m2, and takes 8 s to exit. db/0 moves to m3, and `lumen rollback 1 --stop-removed` follows while it runs there.
trigger: a manifest has changed the port from 5000 to 5001 before the move. isolated: as trigger, and the agent of m3 is paused.
control: the port has always been 5000.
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


def build_services(port):
    return [{"name": "db", "port": port, "machines": ["m1", "m2"], "command": COMMAND, "stop_timeout": "30s"}]


def check_rollback(cluster, second_port, pauses_agent=False):
    start_plan(cluster, build_services(5000))
    wait_for_endpoints(cluster, "db", ["m1:5000", "m2:5000"], 90)
    require_success(apply_plan(cluster, build_services(second_port), "--stop-removed"))
    wait_for_endpoints(cluster, "db", [f"m1:{second_port}", f"m2:{second_port}"])
    require_success(stop_and_move(cluster, "db/0", "m3"))
    wait_for_endpoints(cluster, "db", [f"m2:{second_port}", f"m3:{second_port}"])
    if pauses_agent:
        cluster.machines["m3"].signal_agent(signal.SIGSTOP)
        wait_for_endpoints(cluster, "db", [f"m2:{second_port}"], machine_name="m2")

    rollback_seconds = read_clock()
    result = cluster.run_lumen("rollback", 1, "--stop-removed", "--reason", "test")
    if result.returncode == 2 and "db/0" in result.stdout:
        return f"lumen rollback is refused: {' '.join(result.stdout.split())}"
    require_success(result)
    def list_seconds(event, machine_name):
        return [found["seconds"] for found in cluster.list_events("db", event, rollback_seconds) if found["machine"] == machine_name]
    poll_until(lambda: list_seconds("start", "m1"), 25)
    for start_seconds in list_seconds("start", "m1"):
        require(any(seconds < start_seconds for seconds in list_seconds("exit", "m3")), "db/0 has started on m1 while it still runs on m3")
    return "db/0 has one process"


run_cases({
    "trigger": partial(check_rollback, second_port=5001),
    "isolated": partial(check_rollback, second_port=5001, pauses_agent=True),
    "control": partial(check_rollback, second_port=5000),
})
