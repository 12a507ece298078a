#!/usr/bin/env python3
"""AP12, AP7: a move yields no second process while the instance still runs at its former port."""
from functools import partial

from repair_cases import *


def check_move(cluster, changes_port, is_silent):
    command = build_shell_command("trap '' TERM; while :; do sleep 1; done")  # A shutdown that needs all of stop_timeout.
    cluster.start([{"name": "db", "port": 5000, "machines": ["m1", "m2"], "command": command, "stop_timeout": "5m",
                    "probe": {"exec": ["true"]}}], MACHINE_NAMES)
    cluster.wait_for_ready_count(2)
    if is_silent:
        cluster.machines["m1"].kill_agent()
        time.sleep(6)
    if changes_port:
        get_service(cluster, "db")["port"] = 6000
        apply_manifest(cluster, "--stop-removed")
    else:
        cluster.run_control("stop", "db/0")
    result = cluster.run_lumen("move", "db/0", "m3", "--reason", "test")
    poll_until(lambda: len(cluster.list_events("db")) > 2, 10)
    running = sorted(event["machine"] for event in cluster.list_events("db")
                     if cluster.machines[event["machine"]].get_process_directory(event["pid"]).exists())
    require(not {"m1", "m3"} <= set(running), f"db/0 runs on m1 and m3 without a fence (processes: {running}); move exited {result.returncode}: {format_output(result)}")
    return f"processes: {running}; move exited {result.returncode}: {format_output(result, 130)}"


run_cases({
    f"{kind}-{state}": partial(check_move, changes_port=kind == "trigger", is_silent=state == "silent")
    for state in ("silent", "stopping") for kind in ("trigger", "control")
})
