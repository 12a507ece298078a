#!/usr/bin/env python3
"""Every instance keeps its data directory across an upgrade (IN2, LM6).

$LUMEN_RELEASE is the executable of c7effc4. The cases of fef1084 run if $LUMEN_SECOND_RELEASE names its executable.
"""
from functools import partial

from plan_cases import *

DB = {"name": "db", "port": 5000, "machines": ["m1", "m2"]}
KV = {"name": "kv", "port": 7000, "machines": ["m1", "m2"]}


def upgrade_nodes(cluster, binary):
    cluster.binary = binary
    leader = cluster.wait_for_leader()
    for name in sorted(NODE_NAMES, key=lambda name: name in str(leader)):
        cluster.kill_node(name)
        cluster.start_node(name)
        time.sleep(2)
    cluster.wait_for_leader()
    time.sleep(3)


def restart_agents(cluster):
    for machine in cluster.machines.values():
        if machine.init_pid:
            machine.kill_agent()
            machine.start_agent()
    time.sleep(3)


def move_instance(cluster, index, machines):
    require_success(stop_and_move(cluster, f"db/{index}", machines[index]))
    wait_for_endpoints(cluster, "db", [f"{name}:5000" for name in machines])


def get_directories(cluster, service, machines):
    return [get_latest_launch(cluster, service, name)["directory_name"] for name in machines]


def check_declared(release, cluster):
    binary, cluster.binary = cluster.binary, release
    start_plan(cluster, [DB, KV])
    wait_for_endpoints(cluster, "db", ["m1:5000", "m2:5000"])
    wait_for_endpoints(cluster, "kv", ["m1:7000", "m2:7000"])
    for machines in (["m3", "m2"], ["m1", "m2"]):  # leaves db/0 in the second directory of m1:5000
        move_instance(cluster, 0, machines)
        require_success(apply_plan(cluster, [DB | {"machines": machines}, KV | {"port": 7001}], "--stop-removed"))
    wait_for_endpoints(cluster, "kv", ["m1:7001", "m2:7001"])
    def get_all_directories():
        return get_directories(cluster, "db", ["m1", "m2", "m3"]) + get_directories(cluster, "kv", ["m1", "m2"])
    expected = get_all_directories()
    upgrade_nodes(cluster, binary)
    for port in (7002, 7003):
        if port == 7003 or release == os.environ["LUMEN_RELEASE"]:  # agents of c7effc4 read no later plan format
            restart_agents(cluster)
        for machines in (["m3", "m2"], ["m1", "m2"]):
            move_instance(cluster, 0, machines)
            require_success(apply_plan(cluster, [DB | {"machines": machines}, KV | {"port": port}], "--stop-removed"))
        require_success(apply_plan(cluster, [KV | {"port": port}], "--stop-removed"))
        require_success(apply_plan(cluster, [DB, KV | {"port": port}]))
        if port == 7003:
            cluster.cut_power()
            cluster.restore_power()
        wait_for_endpoints(cluster, "db", ["m1:5000", "m2:5000"])
        wait_for_endpoints(cluster, "kv", [f"m1:{port}", f"m2:{port}"])
        require(get_all_directories() == expected, f"the directories are {get_all_directories()}, expected {expected}")
    require(not cluster.list_events(event="shared_directory"), "two live processes had one data directory")
    return f"the directories stay {expected}"


def check_replacements(release, lost_machines, cluster):
    binary, cluster.binary = cluster.binary, release
    names = ["m1", "m2", "m3", "m4", "m5"]
    machines = [{"name": name, "address": f"127.25.1.{name[1]}", "domain": "site", "spare_slots": 2 * (name == "m3")} for name in names]
    probe = {"exec": ["test", "-e", "lock"], "interval": "200ms"}
    start_plan(cluster, [DB | {"port": 0, "replace": "after_fence", "min_ready": 2, "probe": probe}], names, machines=machines)
    endpoints = ["m1:0", "m2:0"]
    wait_for_endpoints(cluster, "db", endpoints)
    for name in lost_machines:
        cluster.machines[name].cut_power()
        fence_machine(cluster, name)
        endpoints[endpoints.index(f"{name}:0")] = "m3:0"
        wait_for_endpoints(cluster, "db", endpoints)
    launches = list_live_launches(cluster, "db")
    upgrade_nodes(cluster, binary)
    for _ in range(2):
        restart_agents(cluster)
        require(poll_until(lambda: list_endpoints(cluster, "db") == endpoints, 10), "the adopted replacements fail their probes")
    for launch_count, launch in enumerate(launches, len(list_launches(cluster, "db")) + 1):
        run_system_command(*cluster.machines["m3"].build_namespace_command("kill", launch["pid"]))
        wait_until(lambda: len(list_launches(cluster, "db")) == launch_count, 30, "the replacement was not started again")
    former, actual = ({launch["directory_name"] for launch in group} for group in (launches, list_live_launches(cluster, "db")))
    require(len(actual) == 2 and former <= actual, f"the directories were {former}, and are {actual}")
    return f"the directories are {sorted(actual)}"


cases = {"first_release": partial(check_declared, os.environ["LUMEN_RELEASE"])}
if second_release := os.environ.get("LUMEN_SECOND_RELEASE"):
    cases |= {
        "second_release": partial(check_declared, second_release),
        "replacements": partial(check_replacements, second_release, ["m1", "m2"]),
        "replacements_in_one_directory": partial(check_replacements, second_release, ["m2", "m1"]),
    }
run_cases(cases)
