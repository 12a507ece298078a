#!/usr/bin/env python3
"""IN7, CT5: with hidepid=2, an agent without root sends SIGTERM to all processes of a daemon that is not dumpable.

The daemon waits for its worker, which saves the data on SIGTERM. adopted: the agent restarts before the stop.
The control has the default options of /proc.
"""
from functools import partial

from agent_cases import *

AGENT_PREFIX = ["setpriv", "--reuid", 65534, "--regid", 65534, "--clear-groups"]
DAEMON_SCRIPT = """import ctypes, signal
PR_SET_DUMPABLE = 4
ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
signal.signal(signal.SIGTERM, lambda *_: None)
if os.fork():
    os.wait()
else:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(record_event("saved")))
    serve_http(open_listener())
"""


def check_final_save(cluster, hides_processes, restarts_agent):
    cluster.write_manifest([{"name": "db", "port": 5000, "stop_timeout": "5s", "command": ["python3", *build_python_command(DAEMON_SCRIPT)[1:]]}])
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
    if restarts_agent:
        stop_agent(machine)
        machine.start_agent(binary, AGENT_PREFIX)
        wait_until_listed(cluster, "db", "m1")
    cluster.run_control("stop", "db")
    require(poll_until(lambda: cluster.list_events("db", "saved"), 15), f"the worker saved nothing: {cluster.get_explanation('db/0')}")
    return "the worker saved its data"


run_cases({
    "launched": partial(check_final_save, hides_processes=True, restarts_agent=False),
    "adopted": partial(check_final_save, hides_processes=True, restarts_agent=True),
    "control": partial(check_final_save, hides_processes=False, restarts_agent=False),
})
