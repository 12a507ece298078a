#!/usr/bin/env python3
"""UP3, UP2, IN2, CO1: the rolling upgrade from each release survives a failover and a power cut at every step.

$LUMEN_RELEASE is the executable of c7effc4. The cases of fef1084 run if $LUMEN_SECOND_RELEASE names its executable.
$LUMEN_THIRD_RELEASE is that of b72c9077. Without it the script builds one.
A step restarts one node or agent with the present build. The operator keeps the release's `lumen`, as in docs/deployment.md.
"""
from functools import partial

from repair_cases import *

# Appends "SERVICE MACHINE DIRECTORY" to $CASE_DIRECTORY/directories.
RECORD_DIRECTORY = """with open(environment["CASE_DIRECTORY"] + "/directories", "a") as file:
    print(environment["LUMEN_SERVICE"], environment["LUMEN_MACHINE"], environment["LUMEN_DATA_DIRECTORY"], file=file)
"""
SERVER_COMMAND = build_python_command(RECORD_DIRECTORY + "serve_http(open_listener())")
SERVICES = [
    {"name": "schema", "type": "oneshot", "command": build_python_command(RECORD_DIRECTORY), "machines": ["m1"]},
    {"name": "db", "port": 5000, "command": SERVER_COMMAND, "machines": ["m1", "m2"], "min_ready": 2, "depends_on": ["schema"]},
    {"name": "web", "port": 6000, "command": SERVER_COMMAND, "machines": ["m2", "m3"], "depends_on": ["db"]},
    {"name": "canary", "machines": ["m3"]},
]
INSTANCE_COUNT = 6
EXPECTED_ANSWERS = {"db": ["m1", "m2"], "web": ["m2", "m3"]}
LOWERED_BUDGET_WATTS = 7777


class Upgrade:
    """A cluster whose hosts each run the release or the present build."""

    def __init__(self, cluster, release):
        self.cluster, self.present_binary, cluster.binary = cluster, cluster.binary, release
        self.binaries = dict.fromkeys([*NODE_NAMES, *MACHINE_NAMES], release)
        cluster.write_manifest(SERVICES, MACHINE_NAMES)
        cluster.initialize()
        self.restore_power()
        self.check_serving("the first start")
        cluster.run_control("budget", "set", "site", LOWERED_BUDGET_WATTS)
        self.directories = self.read_directories()

    def read_directories(self):
        return set((self.cluster.directory / "directories").read_text().splitlines())

    def count_launches(self):
        return sum(event["service"] != "canary" for event in self.cluster.list_events())

    def restore_power(self):
        for name in NODE_NAMES:
            start_supervised_node(self.cluster, name, self.binaries[name])
        for name, machine in self.cluster.machines.items():
            machine.boot(start_agent=False)
            machine.start_agent(self.binaries[name])

    def upgrade_host(self, name):
        self.binaries[name] = self.present_binary
        if name in NODE_NAMES:
            self.cluster.kill_node(name)
            time.sleep(0.2)
            start_supervised_node(self.cluster, name, self.present_binary)
        else:
            upgrade_agent(self.cluster.machines[name], self.present_binary)
        time.sleep(2)

    def check_serving(self, step):
        def get_answers(machine):
            return {service: list_answer_machines(self.cluster, service, machine) for service in EXPECTED_ANSWERS}
        wait_until(lambda: self.cluster.get_ready_count() == INSTANCE_COUNT, 40, f"all instances are ready after {step}")
        for machine in MACHINE_NAMES:
            wait_until(lambda: get_answers(machine) == EXPECTED_ANSWERS, 15, f"{machine} lists all instances after {step}")

    def check_new_grant(self, step):
        """Ends the canary, whose restart needs a commit."""
        launches = self.cluster.list_events("canary")
        self.cluster.run_control("stop", "canary")
        wait_until(lambda: self.cluster.get_ready_count() == INSTANCE_COUNT - 1, 30, f"the canary stops after {step}")
        self.cluster.run_control("start", "canary")
        wait_until(lambda: len(self.cluster.list_events("canary")) == len(launches) + 1, 30, f"the canary starts after {step}")

    def fail_over(self, step):
        """Keeps the leader down until another node has committed, unless a node of c7effc4 cannot follow that one."""
        cluster, launch_count = self.cluster, self.count_launches()
        leader = cluster.wait_for_leader()
        upgraded_count = sum(self.binaries[name] == self.present_binary for name in NODE_NAMES)
        cluster.kill_node(leader)
        if upgraded_count == 2 and cluster.binary == os.environ["LUMEN_RELEASE"]:
            time.sleep(3)
        else:
            self.check_new_grant(step)
        start_supervised_node(cluster, leader, self.binaries[leader])
        self.check_serving(step)
        self.check_new_grant(step)
        require(self.count_launches() == launch_count, f"{self.count_launches() - launch_count} instances restarted in {step}")

    def cut_power(self, step):
        self.cluster.cut_power()
        boot_seconds = read_clock()
        self.restore_power()
        wait_until(lambda: len(self.cluster.list_events(since_seconds=boot_seconds)) >= INSTANCE_COUNT, 40, f"all instances start after {step}")
        self.check_serving(step)
        order = [event["service"] for event in self.cluster.list_events(since_seconds=boot_seconds) if event["service"] != "canary"]
        require(order == ["schema", "db", "db", "web", "web"], f"the launches after {step} are {order}")

    def check_records(self, step):
        require(self.read_directories() == self.directories, f"new data directories after {step}: {self.read_directories() - self.directories}")
        def has_budget():
            return str(LOWERED_BUDGET_WATTS) in json.dumps(self.cluster.get_progress())
        wait_until(has_budget, 10, f"lumen status shows the lowered budget after {step}")


def check_upgrade(release, faults, cluster, is_upgraded=True):
    upgrade = Upgrade(cluster, release)
    if not is_upgraded:
        upgrade.present_binary = release
    remaining_nodes, remaining_machines = list(NODE_NAMES), list(MACHINE_NAMES)
    while remaining_machines:
        leader = cluster.wait_for_leader()
        remaining_nodes.sort(key=lambda name: name == leader)
        name, launch_count = (remaining_nodes or remaining_machines).pop(0), upgrade.count_launches()
        upgrade.upgrade_host(name)
        upgrade.check_serving(f"the upgrade of {name}")
        require(upgrade.count_launches() == launch_count, f"the upgrade of {name} restarted {upgrade.count_launches() - launch_count} instances")
        for fault in faults:
            step = f"{fault.__name__} after the upgrade of {name}"
            fault(upgrade, step)
            upgrade.check_records(step)
    cluster.binary = upgrade.present_binary
    add_service(cluster, {"name": "added", "machines": ["m1"]})
    apply_manifest(cluster)
    cluster.wait_for_ready_count(INSTANCE_COUNT + 1)
    return f"the region served after {len(faults)} faults at each of 6 steps"


releases = {"first": os.environ["LUMEN_RELEASE"], "second": os.environ.get("LUMEN_SECOND_RELEASE")}
releases["third"] = os.environ.get("LUMEN_THIRD_RELEASE") or build_third_release(SCRATCH)
fault_lists = {"failover": [Upgrade.fail_over], "power-cut": [Upgrade.cut_power], "both": [Upgrade.cut_power, Upgrade.fail_over]}
run_cases({
    f"{release_name}-release-{fault_name}": partial(check_upgrade, release, faults)
    for release_name, release in releases.items() if release for fault_name, faults in fault_lists.items()
} | {"control": partial(check_upgrade, releases["second"] or releases["first"], fault_lists["both"], is_upgraded=False)})
