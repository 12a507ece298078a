#!/usr/bin/env python3
"""HA2: the failing stop_command of an external instance must not stop the process that the normal scheduler starts after a handover.

second: the gate is open before the stop. control: without a handover, the command is repeated behind an open gate until it succeeds.
"""
from functools import partial

from agent_cases import *


def check_successor(is_gate_open, hands_over, cluster):
    up_path, outage_path = cluster.directory / "up", cluster.directory / "api-down"
    cluster.start([{
        "name": "db", "type": "external", "command": ["touch", str(up_path)], "probe": {"exec": ["test", "-e", str(up_path)], "interval": "500ms"},
        "stop_command": build_shell_command(f"record_event stop_attempt; test ! -e {outage_path} && rm -f {up_path}"),
    }])
    wait_until_listed(cluster, "db")
    if is_gate_open:
        cluster.run_control("handover")
    outage_path.touch()
    cluster.run_control("stop", "region")
    require_setup(poll_until(lambda: len(cluster.list_events("db", "stop_attempt")) >= 3, 30), "stop_command was not repeated")
    if hands_over:
        cluster.run_control("handover", "--force")
        time.sleep(1)
    outage_path.unlink()
    is_stopped = bool(poll_until(lambda: not up_path.exists(), 15))
    require(is_stopped != hands_over, f"stop_command has stopped db: {is_stopped}")
    require(is_stopped or cluster.look_up("db"), "db runs, and is not listed")
    if hands_over:
        cluster.run_control("stop", "region")
        require(poll_until(lambda: not up_path.exists(), 15), "a stop after the handover did not run stop_command")
    return "db is stopped" if is_stopped else "db was listed until the next stop"


run_cases({"first": partial(check_successor, False, True), "second": partial(check_successor, True, True), "control": partial(check_successor, True, False)})
