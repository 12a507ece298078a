#!/usr/bin/env python3
"""G3, IN7: after a plan has made a gated service a daemon, a call of its former caller must not close the daemon's grant.

The gated unit of db exits, and a plan gives db a command. The daemon must then have exactly one process.
waiting: the unit is started again, so it calls lumen wait. exited: its ExecStopPost= calls lumen wait --exited.
control: both calls have an ID that never had a grant.
"""
from gated_cases import *


def count_live_processes(cluster):
    machine = cluster.machines["m1"]
    return sum((machine.get_process_directory(event["pid"]) / "exe").exists() for event in cluster.list_events("db"))


def check_daemon(cluster, caller_id, *call_flags):
    cluster.start([build_gated_service("db", ["m1"])])
    machine = cluster.machines["m1"]
    start_call = lambda *flags: machine.start_process(cluster.binary, "wait", "db", "--id", *flags)
    start_call("db.service").wait(90)
    prepare_ready_count(cluster, 1)
    start_call("db.service", "--exited").wait(30)
    prepare_ready_count(cluster, 0)
    get_service(cluster, "db").update(type="daemon", command=build_shell_command())
    apply_manifest(cluster)
    prepare_ready_count(cluster, 1)
    for flags in call_flags:
        start_call(caller_id, *flags)
    peak_count = 0
    for _ in range(30):
        time.sleep(0.5)
        peak_count = max(peak_count, count_live_processes(cluster))
    start_count = len(cluster.list_events("db"))
    require(start_count == peak_count == 1, f"db/0 was started {start_count} times, and had {peak_count} live processes at once")
    return "db/0 has one process"


run_cases({
    "waiting": lambda cluster: check_daemon(cluster, "db.service", []),
    "exited": lambda cluster: check_daemon(cluster, "db.service", ["--exited"]),
    "control": lambda cluster: check_daemon(cluster, "other.service", ["--exited"], []),
})
