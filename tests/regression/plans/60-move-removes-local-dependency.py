#!/usr/bin/env python3
"""BR1, CT2: no move lets an instance start without the hard dependency that the manifest declares on its machine.

The manifest has disks and db on m1, and db needs disks with scope: machine. disks takes 4 s to start.
named: lumen move disks/0 m2, and a power cut. The control lets Lumen choose the machine, which it refuses.
kept: disks/0 is moved before a manifest adds db on m1. The control has no move.
"""
from functools import partial

from plan_cases import *

DISKS = {"name": "disks", "port": 5000, "machines": ["m1"], "command": build_python_command("time.sleep(4)\nrecord_event('ready')\nserve_http(open_listener())")}
DB = {"name": "db", "port": 5001, "machines": ["m1"], "depends_on": [{"service": "disks", "scope": "machine"}]}


def require_order(cluster, since_seconds, result):
    start = wait_until(lambda: cluster.list_events("db", since_seconds=since_seconds), 40, "db has not started")[0]
    ready_events = [event for event in cluster.list_events("disks", "ready", since_seconds) if event["seconds"] < start["seconds"] and event["machine"] == "m1"]
    require(ready_events, f"db started on m1 without disks there; discovery lists disks at {list_endpoints(cluster, 'disks')}; the change printed: {' '.join(result.stdout.split())}")
    return "db started after disks"


def restart_region(cluster):
    cluster.cut_power()
    cut_seconds = read_clock()
    cluster.restore_power()
    return cut_seconds


def check_named_move(cluster, is_triggered):
    start_plan(cluster, [DISKS, DB])
    wait_for_endpoints(cluster, "db", ["m1:5001"], 60)
    result = stop_and_move(cluster, "disks/0", "m2" if is_triggered else "site")
    return require_order(cluster, restart_region(cluster), result)


def check_kept_move(cluster, is_triggered):
    start_plan(cluster, [DISKS])
    wait_for_endpoints(cluster, "disks", ["m1:5000"], 60)
    if is_triggered:
        require_success(stop_and_move(cluster, "disks/0", "m2"))
    result = apply_plan(cluster, [DISKS, DB])
    if is_triggered and result.returncode == 2 and "disks" in result.stdout:
        return "the manifest was refused"
    return require_order(cluster, restart_region(cluster), require_success(result))


run_cases({prefix + name: partial(function, is_triggered=not prefix)
           for prefix in ("", "control_") for name, function in {"named": check_named_move, "kept": check_kept_move}.items()})
