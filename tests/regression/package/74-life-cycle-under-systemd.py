#!/usr/bin/env python3
"""G5, GA1, GA2, AH3, OP4: with the package under systemd, each recovery of an imported region is unattended and in order.

Five hosts run the imported units db, api and web, and a normal scheduler behind the gate. m1 to m3 also run the ledger.
Only one start of api fits the budget of the rack of m4 and m5.
"""
from systemd_host import *

import cases

cases.CASE_TIMEOUT_SECONDS = 850
MACHINES_BY_SERVICE = {"db": ["m1"], "api": ["m2", "m4", "m5"], "web": ["m2", "m4", "m5"]}
RACK_MACHINES = ["m4", "m5"]
ALL_INSTANCES = {(service, machine) for service, machines in MACHINES_BY_SERVICE.items() for machine in machines}
SERVICE_SECTION = """[Service]
ExecStartPre=/root/record-event start %N
ExecStart=/bin/sleep infinity
ExecStartPost=/bin/sleep 1
ExecStartPost=/root/record-event ready %N
ExecStop=/root/record-event stop %N
Restart=always
"""
UNITS = {"db.service": SERVICE_SECTION, "api.service": SERVICE_SECTION, "web.service": "[Unit]\nRequires=api.service\nAfter=api.service\n" + SERVICE_SECTION}


def create_hosts(cluster):
    cluster.write_manifest([], [f"m{number}" for number in range(1, 6)], service_defaults={"start_watts": 100, "run_watts": 10, "start_estimate": "30s"})
    cluster.manifest["orchestrator"]["handover_after"] = "20s"
    cluster.manifest["domains"].append({"name": "rack", "parent": "site", "budget_watts": 290})
    for machine in cluster.manifest["machines"]:
        machine["domain"] = "rack" if machine["name"] in RACK_MACHINES else "site"
    cluster.manifest["services"] = [{"name": name, "machines": machines} | ({"depends_on": ["db"], "start_watts": 160} if name == "api" else {})
                                    for name, machines in MACHINES_BY_SERVICE.items()]
    cluster.save_manifest()
    import_units(cluster, UNITS)
    cluster.initialize()
    for name, node_name in zip(list(cluster.machines), [*NODE_NAMES, None, None]):
        host = SystemdHost(cluster, name, node_name)
        host.write_file("/root/record-event", f'#!/bin/sh\nread -r seconds _ </proc/uptime\necho "$seconds $1 $2 {name} 0 $$" >>{cluster.event_path}\n', 0o755)
        host.add_unit("scheduler.service", SCHEDULER_UNIT + "[Service]\nExecStartPre=/root/record-event open scheduler\n", "lumen-gate.conf")
        for service, machines in MACHINES_BY_SERVICE.items():
            if name in machines:
                host.add_unit(f"{service}.service", UNITS[f"{service}.service"], "lumen-wait.conf")


def wait_for_standby(cluster):
    for host in cluster.machines.values():
        require(poll_until(lambda: host.get_unit_state("scheduler") == "active", 150, 1), f"the gate of {host.name} is closed: {cluster.run_lumen('status').stdout}")
    cluster.wait_for_ready_count(len(ALL_INSTANCES), 60)
    require(cluster.get_progress()["state"] == "standby", f"the region is {cluster.get_progress()['state']}")


def check_starts(cluster, since_seconds, expected_instances):
    started = sorted((event["service"], event["machine"]) for event in cluster.list_events(since_seconds=since_seconds))
    require(started == sorted(expected_instances), f"{started} have started, expected {sorted(expected_instances)}")


def check_recovery(cluster, machine_names):
    """Boots the machines, with that of db last, and gives no command."""
    since_seconds = read_clock()
    for name in reversed(machine_names):
        cluster.machines[name].boot()
    wait_for_standby(cluster)
    instances = [instance for instance in ALL_INSTANCES if instance[1] in machine_names]
    check_starts(cluster, since_seconds, instances)
    ready, starting = ALL_INSTANCES - set(instances), set()
    for event in cluster.list_events(event=None, since_seconds=since_seconds):
        service, machine = instance = event["service"], event["machine"]
        if event["event"] == "start":
            dependency = {"api": ("db", "m1"), "web": ("api", machine)}.get(service)
            require(dependency is None or dependency in ready, f"{instance} started before {dependency} was ready")
            starting.add(instance)
            require(not all(("api", name) in starting - ready for name in RACK_MACHINES), "two starts of api exceeded the budget of the rack")
        elif event["event"] == "ready":
            ready.add(instance)
        elif event["event"] == "open":
            require(all(other in ready for other in instances if other[1] == machine), f"the gate of {machine} opened before its units were ready")


def check_restarts(cluster):
    since_seconds = read_clock()
    for unit in ["lumen-server", "lumen-agent"]:
        for host in cluster.machines.values():
            require(host.run_shell(f"systemctl restart {unit}; echo $?") == "0", f"{unit} did not restart on {host.name}")
            time.sleep(2)
            wait_for_standby(cluster)
    require(not cluster.list_events(event=None, since_seconds=since_seconds), "the rolling restart stopped or started a unit")
    cluster.machines["m4"].run_shell("systemctl restart web")
    wait_for_standby(cluster)
    check_starts(cluster, since_seconds, [("web", "m4")])


def check_outage(cluster, machine_names, end_boot=SystemdHost.cut_power):
    for name in machine_names:
        end_boot(cluster.machines[name])
    time.sleep(6)
    check_recovery(cluster, machine_names)


def check_life_cycle(cluster):
    create_hosts(cluster)
    for name, check_step in {
        "first recovery": lambda: check_recovery(cluster, list(cluster.machines)),
        "restarts in standby": lambda: check_restarts(cluster),
        "outage of the rack": lambda: check_outage(cluster, RACK_MACHINES),
        "second full outage": lambda: check_outage(cluster, list(cluster.machines)),
        "orderly shutdown of all hosts": lambda: check_outage(cluster, list(cluster.machines), SystemdHost.power_off),
    }.items():
        print(f"step: {name}", flush=True)
        check_step()
    return "each recovery was unattended and in order"


run_cases({"life-cycle": check_life_cycle})
