#!/usr/bin/env python3
"""IN2: lumen move to a machine on which the instance has never run does not give it the data directory of a sibling.

Trigger: the sibling has left that machine before the upgrade from $LUMEN_SECOND_RELEASE, or a manifest has removed it there.
"""
from functools import partial

from plan_cases import *

DB = {"name": "db", "port": 5000, "machines": ["m1", "m2"]}


def move_instance(cluster, index, machines):
    require_success(stop_and_move(cluster, f"db/{index}", machines[index]))
    wait_for_endpoints(cluster, "db", [f"{name}:5000" for name in machines])


def upgrade_cluster(cluster, binary):
    cluster.binary = binary
    for name in NODE_NAMES:
        cluster.kill_node(name)
        cluster.start_node(name)
        time.sleep(2)
    for machine in cluster.machines.values():
        machine.kill_agent()
        machine.start_agent()
    time.sleep(5)


def start_shards(cluster):
    start_plan(cluster, [DB])
    wait_for_endpoints(cluster, "db", ["m1:5000", "m2:5000"])
    (get_latest_launch(cluster, "db", "m2")["data_directory"] / "shard").write_text("db/1")


def require_own_directory(cluster):
    launch = get_latest_launch(cluster, "db", "m2")
    require(not (launch["data_directory"] / "shard").exists(), f"db/0 is ready on m2 in {launch['directory_name']}, which has the data of db/1")
    return f"db/0 has the new directory {launch['directory_name']}"


def check_moved_sibling(cluster, release=None):
    present_binary, cluster.binary = cluster.binary, release or cluster.binary
    start_shards(cluster)
    move_instance(cluster, 1, ["m1", "m3"])
    require_success(apply_plan(cluster, [DB | {"machines": ["m1", "m3"]}]))
    upgrade_cluster(cluster, present_binary)
    move_instance(cluster, 0, ["m2", "m3"])
    return require_own_directory(cluster)


def check_removed_sibling(cluster):
    start_shards(cluster)
    require_success(apply_plan(cluster, [DB | {"machines": ["m1"]}], "--stop-removed"))
    wait_until(lambda: len(list_live_launches(cluster, "db")) == 1, 30, "db/1 exits")
    time.sleep(1)
    move_instance(cluster, 0, ["m2"])
    return require_own_directory(cluster)


cases = {"trigger-removal": check_removed_sibling, "control": check_moved_sibling}
if second_release := os.environ.get("LUMEN_SECOND_RELEASE"):
    cases["trigger-upgrade"] = partial(check_moved_sibling, release=second_release)
run_cases(cases)
