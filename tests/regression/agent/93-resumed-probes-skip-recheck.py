#!/usr/bin/env python3
"""IN17: after a suspension, an instance is checked before it is listed again, also if its probes have resumed after STOPPING=1.

As in agent/40, a handover withdraws db's stop, and the normal scheduler starts a successor. That exits while the agent is paused and suspended.
The defect needs a random choice of the agent, so the pause is repeated. control: db sends no STOPPING=1.
"""
import socket
from functools import partial

from agent_cases import *

ROUND_COUNT = 6
DAEMON_SCRIPT = DEFINE_NOTIFY + """
if os.fork():
    sys.exit()
def wait_for_file(name):
    while not os.path.exists(environment["CASE_DIRECTORY"] + "/" + name):
        time.sleep(0.2)
listener = open_listener()
notify(b"READY=1")
wait_for_file("stop")
notify(MESSAGE)
wait_for_file("saved")
listener.close()
record_event("exit")
"""


def check_successor(message, cluster):
    cluster.start([{
        "name": "db", "type": "external", "port": 5000, "probe": {"notify": True}, "stop_timeout": "3s",
        "command": build_python_command(DAEMON_SCRIPT.replace("MESSAGE", repr(message))),
        "stop_command": build_shell_command('record_event stop_attempt; touch "$CASE_DIRECTORY/stop"; exit 1'),
    }])
    wait_until_listed(cluster, "db")
    cluster.run_control("stop", "region")
    require_setup(poll_until(lambda: len(cluster.list_events("db", "stop_attempt")) >= 2, 30), "stop_command was not repeated")
    cluster.run_control("handover", "--force")
    (cluster.directory / "saved").touch()
    require_setup(poll_until(lambda: cluster.list_events("db", "exit"), 30), "db has not exited")
    time.sleep(2)
    machine = cluster.machines["m1"]
    for round_index in range(ROUND_COUNT):
        with socket.create_server((machine.address, 5000), backlog=1024):
            require_setup(poll_until(lambda: cluster.look_up("db"), 25), "the successor is not listed")
            machine.signal_agent(signal.SIGSTOP)
        exit_seconds = read_clock()
        require_setup(poll_until(lambda: not cluster.look_up("db"), 20), "m1 is not suspended")
        time.sleep(2)
        machine.signal_agent(signal.SIGCONT)
        if poll_until(lambda: cluster.look_up("db"), 4):
            listing_seconds = read_clock()
            poll_until(lambda: not cluster.look_up("db"), 30)
            raise CaseFailure(f"round {round_index}: db was listed again from {listing_seconds - exit_seconds:.1f} s to {read_clock() - exit_seconds:.1f} s after its exit")
    return f"db was not listed again in {ROUND_COUNT} rounds"


run_cases({"trigger": partial(check_successor, b"STOPPING=1"), "control": partial(check_successor, b"STATUS=saving")})
