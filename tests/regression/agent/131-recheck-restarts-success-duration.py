#!/usr/bin/env python3
"""A healthy instance with success_duration is listed again as soon as its agent returns from a suspension.

db answers each probe after 1 s, so the recheck of the new agent cancels a probe in progress. The control has no success_duration.
"""
from functools import partial

from agent_cases import *


def check_answers(probe_options, cluster):
    probe = {"http": "/", "interval": "200ms", "timeout": "3s", "failure_threshold": 1} | probe_options
    cluster.start([{"name": "db", "port": 5000, "probe": probe, "command": build_python_command("serve_http(open_listener(), lambda: not time.sleep(1))")}])
    wait_until_listed(cluster, "db")
    machine = cluster.machines["m1"]
    stop_agent(machine)
    require_setup(poll_until(lambda: not cluster.look_up("db"), 15), "m1 was not suspended")
    machine.start_agent()
    wait_until_listed(cluster, "db")
    require("instance fails its probe" not in machine.log_path.read_text(), "db was withdrawn although it passed every probe")
    return "db was not withdrawn"


run_cases({"success_duration": partial(check_answers, {"success_duration": "15s"}), "control": partial(check_answers, {})})
