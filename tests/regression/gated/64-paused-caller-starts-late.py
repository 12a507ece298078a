#!/usr/bin/env python3
"""G1: `lumen wait -- COMMAND` must not run COMMAND long after the check of its hard dependencies.

The caller of api is paused while it waits. db becomes ready, and exits. The caller resumes 12 s after db has left discovery.
In the control db never becomes ready during the pause.
"""
from gated_cases import *


def check_release(cluster, has_ready_interval):
    os.setpgid(0, 0)  # the kernel sends SIGHUP and SIGCONT to an orphaned process group with a stopped member
    cluster.start([build_gated_service("db", ["m1"], port=5432), build_gated_service("api", ["m2"], port=8000, depends_on=["db"])], ("m1", "m2", "m3"))
    caller = cluster.machines["m2"].start_task("api", "api-0", 8000)
    prepare_until(lambda: "waiting for a grant" in (cluster.directory / "m2-scheduler.txt").read_text(), 60, "api has not called")
    caller_pid = list_child_pids(caller.pid)[0]
    os.kill(caller_pid, signal.SIGSTOP)
    if has_ready_interval:
        database = cluster.machines["m1"].start_task("db", "db-0", 5432)
        prepare_until(lambda: cluster.look_up("db"), 60, "db is not listed")
        time.sleep(3)
        kill_process(database)
    prepare_until(lambda: cluster.look_up("db") == [], 60, "db is still listed")
    time.sleep(12)
    os.kill(caller_pid, signal.SIGCONT)
    caller.send_signal(signal.SIGCONT)  # nsenter stops itself when its child stops
    require(not poll_until(lambda: cluster.list_events("api"), 8), "api started 12 s after the ledger had recorded the exit of its hard dependency")
    return "api waits"


run_cases({"trigger": lambda cluster: check_release(cluster, True), "control": lambda cluster: check_release(cluster, False)})
