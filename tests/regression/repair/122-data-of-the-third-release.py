#!/usr/bin/env python3
"""IN2, UP3: instances find the data that they wrote under b72c9077, after a rollback across the upgrade and on a machine that has missed it.

$LUMEN_THIRD_RELEASE is the `lumen` of that commit. Without it the script builds one.
"""
import tempfile

from repair_cases import *

# Records the event "PORT-found-OWNER", for the machine and port that created its data.
COMMAND = build_python_command("""if not os.path.exists("owner"):
    with open("owner", "w") as file:
        file.write(environment["LUMEN_MACHINE"] + ":" + environment["LUMEN_PORT"])
record_event(environment["LUMEN_PORT"] + "-found-" + open("owner").read())
serve_http(open_listener())
""")


def start_release(cluster, release, machines):
    """Returns the path of the present build."""
    present_binary, cluster.binary = cluster.binary, release
    cluster.start([build_web_service("db", 5000, machines, command=COMMAND), build_web_service("web", 7000, MACHINE_NAMES)], MACHINE_NAMES)
    require_launches(cluster, 0, [f"5000-found-{name}:5000" for name in machines])
    return present_binary


def check_rollback(cluster, release):
    present_binary, service = start_release(cluster, release, ["m1"]), get_service(cluster, "db")
    for service["port"] in (5001, 5002):
        change_seconds = read_clock()
        apply_manifest(cluster, "--stop-removed")
        require_launches(cluster, change_seconds, [f"{service['port']}-found-m1:5000"])
    service["machines"], change_seconds = ["m1", "m2"], read_clock()
    apply_manifest(cluster)  # reuses the row of m1:5001
    require_launches(cluster, change_seconds, ["5002-found-m2:5002"])
    upgrade_cluster(cluster, present_binary)
    get_service(cluster, "web")["start_estimate"] = "2s"
    apply_manifest(cluster)
    wait_until(lambda: (cluster.machines["m1"].directory / "instances/instances/db-5000-0/identity").exists(), 30, "the plan has UIDs")
    change_seconds = read_clock()
    run_checked(cluster, "rollback", 2, "--stop-removed", "--reason", "test")
    require_launches(cluster, change_seconds, ["5001-found-m1:5000"])
    return "db/0 found its data"


def check_absent_machine(cluster, release):
    present_binary, service, machine = start_release(cluster, release, ["m1"]), get_service(cluster, "db"), cluster.machines["m1"]
    cluster.run_control("stop", "db/0")
    wait_until(lambda: cluster.run_lumen("move", "db/0", "m2", "--dry-run").returncode == 0, 30, "db/0 has exited")
    machine.cut_power()
    machine.agent_process = None
    upgrade_cluster(cluster, present_binary)
    entries = service["machines"] = [{"machine": "m1", "port": 5000, "id": "first"}]
    cluster.save_manifest()
    wait_until(lambda: cluster.run_lumen("apply", cluster.manifest_path, "--reason", "test").returncode == 0, 60, "the plan has UIDs")
    entries[0]["port"] = 5001
    apply_manifest(cluster)
    cluster.run_control("start", "service/db")
    entries += [{"machine": "m2", "port": 5002}]
    apply_manifest(cluster)  # could reuse the row of m1:5000
    require_launches(cluster, 0, ["5000-found-m1:5000", "5002-found-m2:5002"])
    entries += [{"machine": "m1", "port": 5000, "id": "third"}]
    apply_manifest(cluster)
    boot_seconds = read_clock()
    machine.boot()
    def list_owners():
        return {event["event"][:4]: event for event in cluster.list_events("db", None, boot_seconds) if "found" in event["event"]}
    wait_until(lambda: len(list_owners()) == 2, 60, "both instances of m1 start")
    owner = list_owners()["5001"]["event"]
    require(owner == "5001-found-m1:5000", f"the instance with the id first has recorded {owner}, expected 5001-found-m1:5000")
    return "the instance with the id first found its data"


with tempfile.TemporaryDirectory() as build_directory:
    third_release = os.environ.get("LUMEN_THIRD_RELEASE") or build_third_release(build_directory)
    run_cases({"rollback": lambda cluster: check_rollback(cluster, third_release), "absent": lambda cluster: check_absent_machine(cluster, third_release)})
