#!/usr/bin/env python3
"""GA3, BR1: `lumen wait --exited` exits 0, so the grant must close, also if the agent is restarting at that moment.

db has the default probe of a service without a port. It exits, and its supervisor runs --exited. Later api calls.
restart: the agent is down for about 1 s around the exit. paused: the agent is paused, and then killed with the notice unread.
control: the agent restarts just after the notice.
"""
from gated_cases import *


def check_notice(cluster, mode):
    os.setpgid(0, 0)  # the kernel sends SIGHUP and SIGCONT to an orphaned process group with a stopped member
    cluster.start([build_gated_service("db", ["m1"]), build_gated_service("api", ["m2"], port=8000, depends_on=["db"])], ("m1", "m2", "m3"))
    machine = cluster.machines["m1"]
    process = machine.start_pod("db", "db-0", machine.address, 5432)
    prepare_ready_count(cluster, 1)
    if mode == "restart":
        machine.signal_agent(signal.SIGTERM)
        machine.agent_process.wait()
    elif mode == "paused":
        machine.signal_agent(signal.SIGSTOP)
    kill_process(process)
    notice = machine.start_process(cluster.binary, "wait", "db", "--id", "db-0", "--exited")
    time.sleep(1)
    if mode != "restart":
        machine.signal_agent(signal.SIGKILL)
        machine.agent_process.send_signal(signal.SIGCONT)
        machine.agent_process.wait()
    machine.start_agent()
    if notice.wait(30) != 0:
        return "lumen wait --exited reports the failure in its exit status"
    time.sleep(30)
    listed = cluster.look_up("db", wait="3s")
    cluster.machines["m2"].start_task("api", "api-0", 8000)
    has_started = bool(poll_until(lambda: cluster.list_events("api"), 8))
    require(not listed and not has_started, f"30 s after --exited returned 0, the answer for db is {listed}; its hard dependent has started: {has_started}")
    return "db is not listed, and api waits"


run_cases({mode: lambda cluster, mode=mode: check_notice(cluster, mode) for mode in ("restart", "paused", "control")})
