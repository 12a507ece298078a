#!/usr/bin/env python3
"""HA1: Lumen keeps probing in standby, also an external instance that has sent STOPPING=1 during a stop that a handover withdraws.

db starts as pg_ctl does. Its stop_command signals it, and fails because it still runs. After the handover db exits, and the normal scheduler starts it again.
control: db sends no STOPPING=1.
"""
import socket
from functools import partial

from agent_cases import *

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
    with socket.create_server((cluster.machines["m1"].address, 5000), backlog=1024):
        require(poll_until(lambda: cluster.look_up("db"), 25, 1), f"the successor listens, and is not listed: {' '.join(cluster.get_explanation('db/0').split())[:500]}")
    return "the successor is listed"


run_cases({"trigger": partial(check_successor, b"STOPPING=1"), "control": partial(check_successor, b"STATUS=saving")})
