#!/usr/bin/env python3
"""OP3, HA1: the shutdown of a drained machine does not run the stop_command of a caller that has reported its exit there.

In standby, db-0 restarts on m1, exits, and starts on m2. Its stop_command asks the scheduler to stop $LUMEN_CALLER_ID.
trigger: db depends on runtime, which also runs on m1. control: it has no dependency.
"""
from gated_cases import *


def check_stop_command(cluster, dependencies):
    stop_command = ["sh", "-c", 'echo "$LUMEN_CALLER_ID" >>"$CASE_DIRECTORY/stop-requests"']
    cluster.start([{"name": "runtime", "machines": ["m1", "m2"]},
                   build_gated_service("db", ["m1"], port=5432, depends_on=dependencies, probe={"tcp": True} | FAST_PROBE, stop_command=stop_command)])
    source, destination = cluster.machines["m1"], cluster.machines["m2"]
    pod = source.start_pod("db", "db-0", source.address, 5432)
    prepare_ready_count(cluster, 3)
    hand_over(cluster)
    kill_process(pod)
    pod = source.start_pod("db", "db-0", source.address, 5432)
    time.sleep(4)
    kill_process(pod)
    source.start_process(cluster.binary, "wait", "db", "--id", "db-0", "--exited").wait()
    destination.start_server("db", 5432)
    time.sleep(4)
    source.signal_agent(signal.SIGTERM)
    source.agent_process.wait(15)
    source.start_process(cluster.binary, "shutdown", source.directory).wait(30)
    require(not (cluster.directory / "stop-requests").exists(), "the shutdown of m1 ran the stop_command of db-0, which has exited there and runs on m2")
    return "no stop_command ran"


run_cases({"trigger": lambda cluster: check_stop_command(cluster, [{"service": "runtime", "scope": "machine"}]), "control": lambda cluster: check_stop_command(cluster, [])})
