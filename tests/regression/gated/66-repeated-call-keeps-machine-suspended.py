#!/usr/bin/env python3
"""G5, IN17: a machine must return to discovery after its agent was absent for 7 s.

web has an exec probe that takes 1 s. While the returning agent repeats it, a second task calls with the ID of the running one, as
a Nomad canary does (NOMAD_ALLOC_NAME). In the control it calls 5 s later. db is an unrelated daemon of that machine.
"""
from gated_cases import *


def check_return(cluster, call_delay_seconds):
    os.setpgid(0, 0)  # the kernel sends SIGHUP and SIGCONT to an orphaned process group with a stopped member
    probe = {"exec": ["sh", "-c", 'touch "$CASE_DIRECTORY/probed"; sleep 1'], "timeout": "2500ms", "interval": "20s"}
    cluster.start([build_gated_service("web", ["m1"], probe=probe), {"name": "db", "port": 5432, "command": build_python_command()}], ("m1", "m2", "m3"))
    machine, probe_path = cluster.machines["m1"], cluster.directory / "probed"
    machine.start_task("web", "web[0]", 8001)
    prepare_ready_count(cluster, 2)
    machine.signal_agent(signal.SIGSTOP)
    time.sleep(7)
    probe_path.unlink()
    machine.signal_agent(signal.SIGCONT)
    machine.agent_process.send_signal(signal.SIGCONT)
    prepare_until(probe_path.exists, 10, "the probe is not repeated")
    time.sleep(call_delay_seconds)
    canary = machine.start_task("web", "web[0]", 8002)
    time.sleep(3)
    kill_process(canary)
    is_listed = poll_until(lambda: cluster.look_up("db"), 60)
    require(is_listed, f"db is not listed 60 s after the agent resumed; machines: {cluster.get_progress().get('machines')}; {cluster.get_explanation('m1')[:300]}")
    return "db is listed again"


run_cases({"trigger": lambda cluster: check_return(cluster, 0), "control": lambda cluster: check_return(cluster, 5)})
