#!/usr/bin/env python3
"""IN2, UP3: each instance finds its own data while the rolling upgrade from b72c9077 is interrupted by plan changes, failovers and power cuts.

$LUMEN_THIRD_RELEASE is the `lumen` of that commit. Without it the script builds one.
After each step db/0 moves between m1 and m3, beside the directory that db/1 has left on m3, and the port of db changes.
"""
import tempfile

from repair_cases import *

# Records the event "INDEX-found-OWNER" or "INDEX-empty".
COMMAND = build_python_command("""if os.path.exists("owner"):
    record_event(environment["LUMEN_INDEX"] + "-found-" + open("owner").read())
else:
    record_event(environment["LUMEN_INDEX"] + "-empty")
    with open("owner", "w") as file:
        file.write(environment["LUMEN_INDEX"])
serve_http(open_listener())
""")


class Upgrade:
    def __init__(self, cluster, release):
        self.cluster, self.present_binary, cluster.binary = cluster, cluster.binary, release
        self.release, self.binaries = release, dict.fromkeys([*NODE_NAMES, *MACHINE_NAMES], release)
        cluster.write_manifest([build_web_service("db", 5000, ["m1", "m2"], command=COMMAND)], MACHINE_NAMES)
        self.service = get_service(cluster, "db")
        cluster.initialize()
        self.restore_power()

    def restore_power(self):
        for name in NODE_NAMES:
            start_supervised_node(self.cluster, name, self.binaries[name])
        for name, machine in self.cluster.machines.items():
            machine.boot(start_agent=False)
            machine.start_agent(self.binaries[name])
        self.wait_for_placement()

    def wait_for_placement(self):
        expected = sorted((machine, self.service["port"]) for machine in self.service["machines"])
        def list_placements():
            return sorted((instance["machine"], instance["port"]) for instance in self.cluster.look_up("db") or [])
        require(poll_until(lambda: list_placements() == expected, 90), f"db lists {list_placements()}, expected {expected}: {self.cluster.get_explanation('db')}")

    def upgrade_host(self, name):
        self.binaries[name] = self.present_binary
        if name in NODE_NAMES:
            self.restart_node(name)
        else:
            upgrade_agent(self.cluster.machines[name], self.present_binary)

    def restart_node(self, name):
        self.cluster.kill_node(name)
        time.sleep(2)
        start_supervised_node(self.cluster, name, self.binaries[name])
        wait_for_all_nodes(self.cluster)

    def move_instance(self, index, machine_name):
        self.cluster.run_control("stop", f"db/{index}")
        arguments = ("move", f"db/{index}", machine_name, "--reason", "test")
        if self.binaries[machine_name] != self.binaries[self.cluster.wait_for_leader()] == self.release:  # that leader cannot ask an upgraded agent
            arguments += ("--directories-checked",)
        if not poll_until(lambda: self.cluster.run_lumen(*arguments).returncode == 0, 30, 1):
            run_checked(self.cluster, *arguments)
        self.service["machines"][index] = machine_name
        self.wait_for_placement()
        apply_manifest(self.cluster)

    def change_port(self):
        self.service["port"] += 1
        apply_manifest(self.cluster, "--stop-removed")
        self.wait_for_placement()

    def check_data(self, step):
        has_data = set()
        for event in self.cluster.list_events("db", None):
            index, _, result = event["event"].partition("-")
            if result:
                expected = f"found-{index}" if (index, event["machine"]) in has_data else "empty"
                require(result == expected, f"by {step}, db/{index} has recorded {result} on {event['machine']}, expected {expected}")
                has_data.add((index, event["machine"]))

    def count_identities(self):
        return sum(len(list(machine.directory.glob("instances/instances/db-*/identity"))) for machine in self.cluster.machines.values())


def check_upgrade(cluster, release, host_names):
    upgrade = Upgrade(cluster, release)
    for machine_name in ("m3", "m2"):
        upgrade.move_instance(1, machine_name)
    for name in host_names:
        require(upgrade.count_identities() == 0, f"an identity is written before the upgrade of {name}")
        upgrade.upgrade_host(name)
        upgrade.move_instance(0, "m3" if upgrade.service["machines"][0] == "m1" else "m1")
        upgrade.restart_node(cluster.wait_for_leader())
        upgrade.change_port()
        cluster.cut_power()
        upgrade.restore_power()
        upgrade.check_data(f"the upgrade of {name}")
    require(upgrade.count_identities() == 4, f"{upgrade.count_identities()} directories have an identity, expected 4")
    cluster.binary = upgrade.present_binary
    for index, machine_name in ((1, "m3"), (0, "m2"), (1, "m1")):
        upgrade.move_instance(index, machine_name)
    upgrade.check_data("the moves after the upgrade")
    return "each launch found its own data"


with tempfile.TemporaryDirectory() as build_directory:
    third_release = os.environ.get("LUMEN_THIRD_RELEASE") or build_third_release(build_directory)
    run_cases({
        "nodes-first": lambda cluster: check_upgrade(cluster, third_release, [*NODE_NAMES, *MACHINE_NAMES]),
        "agents-first": lambda cluster: check_upgrade(cluster, third_release, [*MACHINE_NAMES, *NODE_NAMES]),
    })
