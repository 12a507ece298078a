#!/usr/bin/env python3
"""AP1: a new probe applies from the next start, also to an external instance that is still starting at a handover.

db loads its data during a handover and a plan change, and then passes the probe of its grant.
other: the new probe is that of the next release of db. timeout: db also has a start_timeout. weaker: the new probe passes during the load.
control: the plan keeps the probe.
"""
from functools import partial

from agent_cases import *


def check_start(new_file_name, cluster, **settings):
    build_probe = lambda file_name: {"exec": ["test", "-e", str(cluster.directory / file_name)], "interval": "500ms", "timeout": "10s"}
    db = {"name": "db", "type": "external", "probe": build_probe("loaded"), "command": ["touch", str(cluster.directory / "started")],
          "stop_command": build_shell_command("record_event stop_attempt")} | settings
    cluster.start([db])
    require_setup(poll_until((cluster.directory / "started").exists, 60), "db has not started")
    cluster.run_control("handover", "--force")
    cluster.write_manifest([db | {"probe": build_probe(new_file_name), "stop_timeout": "7s"}])
    cluster.run_control("apply", cluster.manifest_path)
    require(not poll_until(lambda: cluster.look_up("db"), 5, 1), "db is listed before it has loaded its data")
    require_setup(not cluster.list_events("db", "stop_attempt"), "start_timeout passed during the setup")
    (cluster.directory / "loaded").touch()
    if settings:
        require(not poll_until(lambda: cluster.list_events("db", "stop_attempt"), 30, 1), "db passes the probe of its grant, and was stopped at start_timeout")
    require(poll_until(lambda: cluster.look_up("db"), 15, 1), "db passes the probe of its grant, and is not listed")
    return "db is listed once it has loaded its data"


run_cases({
    "other": partial(check_start, "loaded-v2"),
    "timeout": partial(check_start, "loaded-v2", start_timeout="30s"),
    "weaker": partial(check_start, "started"),
    "control": partial(check_start, "loaded"),
})
