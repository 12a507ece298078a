#!/usr/bin/env python3
"""IN2, docs/instances.md: after an ordinary history, a cold start needs no decision about a data directory, or lumen doctor has asked for it.

duplicates: three workers without a port on m1 are scaled to one, and to two after the reuse of their rows.
returns: db leaves m1, and returns after the reuse of its row. A pause prevents its start, as standby does, while it leaves and returns again.
upgrade: b72c9077 removes db from m1:5000. After the upgrade a manifest adds it at m1:5001.
doctor: b72c9077 also reuses that row, and adds the instance during a pause. Its launch is refused, which lumen doctor must say beforehand.
"""
from functools import partial

from repair_cases import *

COMMAND = build_python_command("""directory_name = os.path.basename(os.path.dirname(os.getcwd()))
open("rows", "w").close()
record_event("found-" + directory_name + "-on-" + environment["LUMEN_MACHINE"])
time.sleep(1000)
""")


def write_instances(cluster, placements):
    rows = ["db,{},{}\n".format(*text.partition(":")[::2]) for text in placements.split()]
    (cluster.directory / "instances.csv").write_text("service,machine,port\n" + "".join(rows))


def start_cluster(cluster, placements):
    write_instances(cluster, placements)
    services = [{"name": "db", "command": COMMAND, "probe": {"running": "100ms"}, "machines": []}, build_web_service("web", 7000, ["m2"])]
    cluster.start(services, MACHINE_NAMES, instances_file="instances.csv")
    cluster.wait_for_ready_count(len(placements.split()) + 1, 90)


def place_instances(cluster, *versions):
    """Adding instances on m3 reuses the rows that db has left on m1."""
    for placements in versions:
        write_instances(cluster, placements)
        apply_manifest(cluster, "--stop-removed", "--allow-removal")
        wait_until(lambda: read_json(cluster, "plans")["running_removed_count"] == 0, 30, "the removed instances end")


def require_cold_start(cluster, expected):
    cluster.cut_power()
    boot_seconds = read_clock()
    cluster.restore_power()
    cluster.wait_for_leader()
    cluster.run_lumen("resume", "--reason", "test")
    require_launches(cluster, boot_seconds, [f"found-{name}" for name in expected])
    return "each instance started"


def check_duplicates(cluster):
    start_cluster(cluster, "m1 m1 m1")
    place_instances(cluster, "m1", "m1 m3 m3", "m1 m1 m3 m3")
    return require_cold_start(cluster, ["db-0-0-on-m1", "db-0-0-on-m3", "db-0-1-on-m1", "db-0-1-on-m3"])


def check_returns(cluster):
    start_cluster(cluster, "m1:5000 m2:5000")
    place_instances(cluster, "m2:5000", "m2:5000 m3:5000")
    cluster.run_control("pause")
    place_instances(cluster, "m1:5000 m2:5000 m3:5000", "m2:5000 m3:5000", "m1:5000 m2:5000 m3:5000")
    return require_cold_start(cluster, [f"db-5000-0-on-{name}" for name in MACHINE_NAMES])


def check_upgrade(cluster):
    present_binary, cluster.binary = cluster.binary, RELEASE
    start_cluster(cluster, "m1:5000 m2:5000")
    place_instances(cluster, "m2:5000")
    upgrade_cluster(cluster, present_binary)
    place_instances(cluster, "m1:5001 m2:5000")
    return require_cold_start(cluster, ["db-5000-0-on-m2", "db-5001-0-on-m1"])


def check_doctor(cluster):
    present_binary, cluster.binary = cluster.binary, RELEASE
    start_cluster(cluster, "m1:5000 m2:5000")
    place_instances(cluster, "m2:5000", "m2:5000 m3:5000")
    cluster.run_control("pause")
    place_instances(cluster, "m1:5001 m2:5000 m3:5000")
    upgrade_cluster(cluster, present_binary)
    wait_until(lambda: "db-5000-0 may be its own" in " ".join(cluster.run_lumen("doctor").stdout.split()), 30, "lumen doctor names db-5000-0")
    cluster.run_control("resume")
    wait_until(lambda: "db-5000-0 may be its own" in cluster.get_explanation("db/0"), 30, "the launch of db/0 is refused")
    return "lumen doctor named the directory"


RELEASE = build_third_release(SCRATCH)
run_cases({"duplicates": check_duplicates, "returns": check_returns, "upgrade": check_upgrade, "doctor": check_doctor})
