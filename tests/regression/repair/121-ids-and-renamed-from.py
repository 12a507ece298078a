#!/usr/bin/env python3
"""IN2, docs/apply.md: with `id` and `renamed_from`, instances keep their data while they exchange ports and their machine gets a new name."""
from repair_cases import *

# Records the event "PORT-found-INDEX", for the index that created its data.
COMMAND = build_python_command("""if not os.path.exists("owner"):
    with open("owner", "w") as file:
        file.write(environment["LUMEN_INDEX"])
record_event(environment["LUMEN_PORT"] + "-found-" + open("owner").read())
serve_http(open_listener())
""")


def check_identities(cluster):
    entries = [{"machine": "m1", "port": 5000}, {"machine": "m1", "port": 5001}]
    cluster.start([build_web_service("db", 5000, entries, command=COMMAND), build_web_service("web", 7000, MACHINE_NAMES[1:])], (*MACHINE_NAMES, "m4"))
    require_launches(cluster, 0, ["5000-found-0", "5001-found-1"])

    entries = get_service(cluster, "db")["machines"] = [{"machine": "m1", "port": 6000}, {"machine": "m1", "port": 6001}]
    cluster.save_manifest()
    result = cluster.run_lumen("apply", cluster.manifest_path, "--stop-removed", "--reason", "test")
    require(result.returncode == 2 and "id: u0-1 for db/1" in result.stdout, f"the ambiguous manifest gives {format_output(result)}")
    entries[0]["id"], change_seconds = "u0-1", read_clock()
    apply_manifest(cluster, "--stop-removed")
    require_launches(cluster, change_seconds, ["6000-found-1", "6001-found-0"])

    entries[0]["id"], entries[1]["id"] = "second", "first"
    apply_manifest(cluster)
    cluster.run_control("stop", "service/db")
    machine, output_directory = cluster.machines["m1"], cluster.directory / "provisioned"
    cluster.manifest["machines"][0] |= {"name": "m1-new", "renamed_from": "m1"}
    for entry, port in zip(entries, (6001, 6000)):
        entry |= {"machine": "m1-new", "port": port}
    cluster.save_manifest()
    arguments = ("apply", cluster.manifest_path, "--output", output_directory, "--reason", "test")
    if not poll_until(lambda: cluster.run_lumen(*arguments).returncode == 0, 30, 1):  # until the instances have exited
        run_checked(cluster, *arguments)
    machine.cut_power()
    former_directory, boot_seconds = machine.directory.rename(cluster.directory / "former"), read_clock()
    (output_directory / "m1-new").rename(machine.directory)
    (machine.directory / "instances").mkdir()
    (former_directory / "instances/instances").rename(machine.directory / "instances/instances")
    machine.boot()
    cluster.run_control("start", "service/db")
    require_launches(cluster, boot_seconds, ["6000-found-0", "6001-found-1"])
    return "each instance found its own data"


run_cases({"trigger": check_identities})
