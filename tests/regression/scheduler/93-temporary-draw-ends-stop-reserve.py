#!/usr/bin/env python3
"""CT4: the run_watts of a stopped instance stay reserved across a plan change during a preparation, or the start of a replacement.

As in scheduler/52, db runs with 20 W and api with 60 W of 100 W, so batch (70 W) is left out, and the operator stops api. db's machine then loses power.
preparation: it reboots, and db's prepare draws 70 W. replacement: it is fenced, and db's replacement starts with 70 W.
Meanwhile the operator applies a manifest with one more service of 0 W. The controls omit that.
"""
from functools import partial

from cases import *

SURGE_SECONDS = 10
MACHINE_NAMES = ["m1", "m2", "m3"]
DB = {"name": "db", "machines": ["m3"], "priority": 0, "start_watts": 70, "run_watts": 20, "start_estimate": "20s"}
PREPARED_DB = DB | {"depends_on": ["disk"], "prepare": {"command": build_shell_command(f"record_event surge; sleep {SURGE_SECONDS}"), "timeout": "1m"}}
REPLACED_DB = DB | {"replace": "always", "probe": {"running": f"{SURGE_SECONDS}s"}, "command": build_shell_command("record_event surge; exec sleep 1000")}
DISK = {"name": "disk", "machines": ["m3"], "start_estimate": "20s", "probe": {"running": "5s"}}  # db is prepared while it waits for this
API = {"name": "api", "priority": 1, "start_watts": 60, "run_watts": 60}
BATCH = {"name": "batch", "priority": 1, "start_watts": 75, "run_watts": 70, "start_estimate": "1m"}
TOPOLOGY = {"domains": [{"name": "site", "budget_watts": 200}],
            "machines": [{"name": name, "address": f"127.25.1.{index + 1}", "domain": "site", "spare_slots": 1} for index, name in enumerate(MACHINE_NAMES)]}


def apply_services(cluster, services):
    cluster.write_manifest(services, MACHINE_NAMES, **TOPOLOGY)
    cluster.run_control("apply", cluster.manifest_path)


def check_reserve(cluster, db, has_plan_change):
    cluster.start([DISK, db, API], MACHINE_NAMES, **TOPOLOGY)
    cluster.wait_for_ready_count(3, 90)
    cluster.run_control("budget", "set", "site", 100)
    apply_services(cluster, [DISK, db, API, BATCH])
    cluster.run_control("stop", "api")
    cluster.wait_for_ready_count(2)
    cut_seconds = read_clock()
    cluster.machines["m3"].cut_power()
    if "prepare" in db:
        cluster.machines["m3"].boot()
    else:
        wait_until(lambda: cluster.run_lumen("fence", "m3", "--reason", "test").returncode == 0, 30, "the fence is refused")
    wait_until(lambda: cluster.list_events("db", "surge", cut_seconds), 40, "db draws no 70 W")
    if has_plan_change:
        apply_services(cluster, [DISK, db, API, BATCH, {"name": "extra"}])
    poll_until(lambda: cluster.list_events("batch"), SURGE_SECONDS + 8)
    cluster.run_control("start", "api")
    require(poll_until(lambda: len(cluster.list_events("api")) == 2, 15),
            f"api stays down, and batch has {len(cluster.list_events('batch'))} launches: {cluster.get_explanation('api')}")
    return "api started again"


run_cases({name + suffix: partial(check_reserve, db=db, has_plan_change=not suffix)
           for name, db in (("preparation", PREPARED_DB), ("replacement", REPLACED_DB)) for suffix in ("", "_control")})
