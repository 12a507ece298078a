#!/usr/bin/env python3
"""CT5: `lumen stop` sends SIGTERM before SIGKILL, also to an instance that an earlier preemption did not end.

api ignores SIGTERM while it replays its log, and then installs a handler that saves its data.
preempted: db exits during the replay, under a budget that preempts api. control: the budget is ample.
"""
from functools import partial

from agent_cases import *

EXIT_COMMAND = build_shell_command('until test -e "$CASE_DIRECTORY/exit"; do sleep 0.1; done')
API_SCRIPT = """import signal
signal.signal(signal.SIGTERM, lambda *_: record_event("ignored"))
record_event("replaying")
while not os.path.exists(environment["CASE_DIRECTORY"] + "/replayed"):
    time.sleep(0.1)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(record_event("saved")))
record_event("replayed")
time.sleep(1000)
"""


def check_final_save(cluster, budget_watts):
    cluster.start([
        {"name": "db", "machines": ["m1", "m1"], "min_ready": 1, "start_watts": 70, "run_watts": 20, "command": EXIT_COMMAND},
        {"name": "api", "machines": ["m2"], "depends_on": ["db"], "start_watts": 20, "run_watts": 20, "probe": {"running": "5m"},
         "start_estimate": "5m", "stop_timeout": "5s", "command": build_python_command(API_SCRIPT)},
    ], domains=[{"name": "site", "budget_watts": budget_watts}])
    cluster.wait_for_ready_count(2)
    require_setup(poll_until(lambda: cluster.list_events("api", "replaying"), 30), "api did not start")
    (cluster.directory / "exit").touch()
    is_preempted = bool(poll_until(lambda: cluster.list_events("api", "ignored"), 20))
    require_setup(is_preempted == (budget_watts < 110), f"is_preempted is {is_preempted} with budget_watts={budget_watts}: {cluster.get_explanation('db')}")
    (cluster.directory / "replayed").touch()
    require_setup(poll_until(lambda: cluster.list_events("api", "replayed"), 10), "api did not finish its replay")
    cluster.run_control("stop", "api")
    require(poll_until(lambda: cluster.list_events("api", "saved"), 15), f"api saved nothing: {cluster.get_explanation('api/0')}")
    return "api saved its data"


run_cases({"preempted": partial(check_final_save, budget_watts=100), "control": partial(check_final_save, budget_watts=200)})
