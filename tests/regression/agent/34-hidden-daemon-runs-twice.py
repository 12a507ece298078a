#!/usr/bin/env python3
"""G3, IN7, IN19: an agent without root supervises a daemon of its own user that hidepid=2 hides from /proc.

The daemon disables its core dumps with PR_SET_DUMPABLE, as a program that holds keys does.
restart: the agent is restarted. stop: `lumen stop` and `lumen start`. The controls have the default options of /proc.
"""
from functools import partial

from agent_cases import *

AGENT_PREFIX = ["setpriv", "--reuid", 65534, "--regid", 65534, "--clear-groups"]
DAEMON_SCRIPT = "import ctypes\nPR_SET_DUMPABLE = 4\nctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)\nrecord_event('hidden')\ntime.sleep(1000)"


def list_live_pids(cluster):
    return [event["pid"] for event in cluster.list_events("db") if event["pid"] in find_pids(cluster.machines["m1"], "python3")]


def check_single_process(cluster, hides_processes, restarts_agent):
    cluster.write_manifest([{"name": "db", "stop_timeout": "2s", "command": ["python3", *build_python_command(DAEMON_SCRIPT)[1:]]}])
    cluster.initialize()
    permit_other_users(cluster)
    cluster.restore_power(excluded_machines=["m1"])
    machine, binary = cluster.machines["m1"], shutil.copy(cluster.binary, cluster.directory)
    run_system_command("chown", "-R", "65534:65534", machine.directory)
    machine.boot(start_agent=False)
    if hides_processes:
        run_system_command(*machine.build_namespace_command("mount", "-n", "-t", "proc", "-o", "hidepid=2", "proc", "/proc"))
    machine.start_agent(binary, AGENT_PREFIX)
    wait_until_listed(cluster, "db")
    wait_until(lambda: cluster.list_events("db", "hidden"), 30, "db did not call prctl")
    if restarts_agent:
        stop_agent(machine)
        machine.start_agent(binary, AGENT_PREFIX)
    else:
        cluster.run_control("stop", "db")
        wait_until(lambda: cluster.look_up("db") == [], 30, "db is still listed after lumen stop")
        cluster.run_control("start", "db")
    has_duplicate = poll_until(lambda: len(list_live_pids(cluster)) > 1, 20)
    require(not has_duplicate, f"db runs as PIDs {list_live_pids(cluster)} in one data directory")
    wait_until_listed(cluster, "db")
    return "db has one process"


run_cases({
    "restart": partial(check_single_process, hides_processes=True, restarts_agent=True),
    "stop": partial(check_single_process, hides_processes=True, restarts_agent=False),
    "restart_control": partial(check_single_process, hides_processes=False, restarts_agent=True),
    "stop_control": partial(check_single_process, hides_processes=False, restarts_agent=False),
})
