#!/usr/bin/env python3
"""HA6: after lumen recover from write-ahead logs with a flipped bit, no instance that was held as retired starts by itself."""
from repair_cases import *


def flip_log_bit(directory):
    path = max((directory / "raft/store/log").glob("*.log"), key=lambda path: len(path.read_bytes().rstrip(b"\0")))
    content = bytearray(path.read_bytes())
    content[len(content.rstrip(b"\0")) // 4] ^= 1
    path.write_bytes(content)


def check_hold(cluster, has_damage):
    cluster.start([build_web_service("db", 8080, ["m1", "m2"])], MACHINE_NAMES)
    cluster.wait_for_ready_count(2, 90)
    cluster.run_control("handover")
    machine = cluster.machines["m1"]
    list_starts = lambda: [event for event in cluster.list_events("db") if event["machine"] == "m1"]
    run_system_command(*machine.build_namespace_command("kill", list_starts()[0]["pid"]))
    if not poll_until(lambda: "no recovery starts it" in cluster.get_explanation("db/0"), 120, 3):
        raise RuntimeError("db/0 is not held")
    time.sleep(1)

    commit_index = max(node["commit_index"] for node in cluster.get_status()["nodes"])
    kill_nodes(cluster)
    for name in NODE_NAMES if has_damage else ():
        flip_log_bit(get_node_directory(cluster, name))
    output = recover_ledger(cluster)
    print(f"commit index {commit_index};", *(line for line in output.splitlines() if "read up to" in line or "damaged:" in line or "PAUSED" in line), flush=True)
    reboot_machine(machine)
    subprocess.Popen(machine.build_namespace_command(cluster.binary, "gate", machine.directory), stderr=subprocess.DEVNULL)
    wait_until(lambda: list_unaccounted_machines(cluster) == [], 60, "all agents register")
    require(not poll_until(lambda: len(list_starts()) > 1, 15), "the retired db/0 started after lumen recover from damaged logs")
    return "db/0 stays down"


run_cases({"trigger": lambda cluster: check_hold(cluster, True), "control": lambda cluster: check_hold(cluster, False)})
