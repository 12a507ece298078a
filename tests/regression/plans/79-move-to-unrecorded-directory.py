#!/usr/bin/env python3
"""IN2: a move, or once the plan has UIDs its launch, is refused if the destination may have data whose owner the plan does not record.

$LUMEN_SECOND_RELEASE removes db/1 from m2 and reuses its row. The nodes are then upgraded, and the agents after them.
"""
from plan_cases import *

DB = {"name": "db", "port": 5000, "machines": ["m1", "m2"]}
MACHINE_NAMES = ("m1", "m2", "m3", "m4")


def require_refusal(cluster, expected):
    result = stop_and_move(cluster, "db/0", "m2")
    require(result.returncode != 0 and expected in result.stdout, f"the move to the data of db/1 printed {result.stdout!r}, expected {expected!r}")


def check_upgraded_cluster(cluster):
    present_binary, cluster.binary = cluster.binary, os.environ["LUMEN_SECOND_RELEASE"]
    start_plan(cluster, [DB], MACHINE_NAMES)
    wait_for_endpoints(cluster, "db", ["m1:5000", "m2:5000"])
    shard = get_latest_launch(cluster, "db", "m2")["data_directory"] / "shard"
    shard.write_text("db/1")
    for machines in (["m1"], ["m1", "m3"]):
        require_success(apply_plan(cluster, [DB | {"machines": machines}], "--stop-removed", machine_names=MACHINE_NAMES))
        wait_for_endpoints(cluster, "db", [f"{name}:5000" for name in machines])
        time.sleep(2)
    cluster.binary = present_binary
    for name in NODE_NAMES:
        cluster.kill_node(name)
        cluster.start_node(name)
        time.sleep(2)
    wait_for_endpoints(cluster, "db", ["m1:5000", "m3:5000"])
    require_refusal(cluster, "db/0 gets db-5000-0 on m2")
    for machine in cluster.machines.values():
        machine.kill_agent()
        machine.start_agent()
    time.sleep(5)
    require_success(stop_and_move(cluster, "db/0", "m4"))
    wait_for_endpoints(cluster, "db", ["m4:5000", "m3:5000"])
    launch_count = len(list_launches(cluster, "db"))
    require_success(stop_and_move(cluster, "db/0", "m2"))
    wait_until(lambda: "the data in db-5000-0 may be its own" in cluster.get_explanation("db/0"), 30, "lumen explain names the directory")
    require(len(list_launches(cluster, "db")) == launch_count, "db/0 has started on m2 without a decision")
    run_change(cluster, "move", "db/0", "m2", "--new-data")
    wait_for_endpoints(cluster, "db", ["m2:5000", "m3:5000"])
    require(get_latest_launch(cluster, "db", "m2")["data_directory"] != shard.parent, "db/0 has the data of db/1")
    return "only the move to m2 needed --new-data"


run_cases({"upgrade": check_upgraded_cluster} if os.environ.get("LUMEN_SECOND_RELEASE") else {})
