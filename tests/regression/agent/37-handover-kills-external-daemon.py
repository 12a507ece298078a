#!/usr/bin/env python3
"""HA2: a handover ends stop orders and leaves processes running, also the daemon that the command of an external instance has forked.

db starts as an init script does, and its stop_command refuses while a backup runs. The operator calls the stop off with a handover.
control: no handover, so the daemon runs until stop_command succeeds.
"""
from functools import partial

from agent_cases import *

DAEMON_SCRIPT = """import signal
if os.fork():
    sys.exit()
os.setsid()
signal.signal(signal.SIGTERM, lambda *_: record_event("sigterm"))
record_event("daemon")
serve_http(open_listener())
"""
DB = {"name": "db", "type": "external", "port": 5000, "probe": {"tcp": True, "interval": "500ms"}, "stop_timeout": "3s",
      "command": build_python_command(DAEMON_SCRIPT), "stop_command": build_shell_command("record_event stop_attempt; exit 1")}


def check_daemon_survives(cluster, hands_over):
    cluster.start([DB])
    wait_until_listed(cluster, "db")
    process_directory = cluster.machines["m1"].get_process_directory(cluster.list_events("db", "daemon")[0]["pid"])
    cluster.run_control("stop", "region")
    require_setup(poll_until(lambda: len(cluster.list_events("db", "stop_attempt")) >= 2, 30), "stop_command was not repeated")
    if hands_over:
        cluster.run_control("handover", "--force")
    has_exited = poll_until(lambda: not (process_directory / "cwd").exists(), 20)
    require(not has_exited, f"the daemon was killed, although stop_command never succeeded; SIGTERM count: {len(cluster.list_events('db', 'sigterm'))}")
    require(not hands_over or cluster.look_up("db"), "db runs, and is not listed")
    return "the daemon runs"


run_cases({"handover": partial(check_daemon_survives, hands_over=True), "control": partial(check_daemon_survives, hands_over=False)})
