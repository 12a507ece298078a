#!/usr/bin/env python3
"""IN2: an instance keeps its data directory when its agent rejoins after lumen recover has lost plan versions."""
from repair_cases import *

# Records the name of its data directory as an event.
COMMAND = build_python_command('open("rows", "a").close()\nrecord_event(environment["LUMEN_DATA_DIRECTORY"].split("/")[-2])\nserve_http(open_listener())')


def write_ports(cluster, *ports):
    (cluster.directory / "instances.csv").write_text("service,machine,port\n" + "".join(f"db,m1,{port}\n" for port in ports))


def list_directories(cluster, since_seconds=0):
    return [event["event"] for event in cluster.list_events("db", None, since_seconds) if event["event"] != "start"]


def check_directory(cluster, is_plan_lost):
    write_ports(cluster, 5000)
    cluster.write_manifest([{"name": "db", "command": COMMAND, "machines": []}], MACHINE_NAMES, instances_file="instances.csv")
    cluster.initialize()
    backup_directory = cluster.directory / "backup"
    shutil.copytree(get_node_directory(cluster, "ledger-1"), backup_directory)
    cluster.restore_power()
    cluster.wait_for_ready_count(1, 90)
    # A second instance, with a directory of its own, takes over from the first.
    write_ports(cluster, 5000, 5001)
    apply_manifest(cluster)
    cluster.wait_for_ready_count(2, 60)
    write_ports(cluster, 5001)
    apply_manifest(cluster, "--stop-removed")
    time.sleep(3)
    expected_directory = list_directories(cluster)[-1]

    recover_ledger(cluster, [backup_directory] if is_plan_lost else None)
    cluster.wait_for_leader()
    for _ in range(3):  # lumen recover says to apply changes until the version is above that of the agents.
        cluster.manifest["domains"][0]["budget_watts"] += 1
        apply_manifest(cluster, "--stop-removed")
    cluster.run_lumen("resume", "--reason", "test")
    if not poll_until(lambda: list_unaccounted_machines(cluster) == [], 60):
        require(is_plan_lost, "the agents did not register")
        machine = cluster.machines["m1"]  # docs/ledger-repair.md, "Lost plan versions"
        machine.cut_power()
        provision_directory(cluster, machine)
        provision_seconds = read_clock()
        reboot_machine(machine)
        wait_until(lambda: list_directories(cluster, provision_seconds) or expected_directory in cluster.run_lumen("explain", "db/0").stdout, 60, "db is launched")
        require(not list_directories(cluster, provision_seconds), "the newly provisioned machine started db in the directory of the retired instance")
        cluster.run_control("move", "db/0", "m1", "--directory", expected_directory)
        wait_until(lambda: list_directories(cluster, provision_seconds), 60, "db starts in the chosen directory")
    reboot_seconds = read_clock()
    reboot_machine(cluster.machines["m1"])
    directories = wait_until(lambda: list_directories(cluster, reboot_seconds), 60, "db starts after the reboot")
    require(directories == [expected_directory], f"db on port 5001 ran in {expected_directory}, and after the reboot in {directories}, that of the retired instance")
    return f"db keeps {expected_directory}"


run_cases({"trigger": lambda cluster: check_directory(cluster, True), "control": lambda cluster: check_directory(cluster, False)})
