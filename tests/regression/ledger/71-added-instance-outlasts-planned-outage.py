#!/usr/bin/env python3
"""HA7, AP5, CT4: an instance that a plan adds under a stop must start after the power cycle, and at once on a new machine.

apply_in_outage: after `lumen stop region` and the power cut, the operator applies a plan while only the ledger nodes run.
new_machine: after `lumen stop domain/rack`, a plan adds a machine to rack. Then rack is power cycled.
The controls apply the plan before the power cut, and before the stop.
"""
from functools import partial

from ledger_cases import *

MACHINE_NAMES = list_machine_names(5)
DOMAINS = [{"name": "site", "budget_watts": 10000}, {"name": "rack", "budget_watts": 10000}]


def apply_manifest(cluster):
    cluster.run_control("apply", cluster.manifest_path)


def check_planned_outage(cluster, applies_in_outage):
    db, api = {"name": "db", "machines": ["m1"]}, {"name": "api", "machines": ["m3"], "depends_on": ["db"]}
    cluster.start([db, api], MACHINE_NAMES)
    cluster.wait_for_ready_count(2)
    cluster.run_control("stop", "region")
    cluster.wait_for_ready_count(0)
    cluster.write_manifest([db | {"machines": ["m1", "m2"], "min_ready": 2}, api], MACHINE_NAMES)
    if not applies_in_outage:
        apply_manifest(cluster)
    cluster.cut_power()
    cut_seconds = read_clock()
    cluster.restore_power(excluded_machines=MACHINE_NAMES)
    wait_until(cluster.get_progress, 30, "no leader with current data")
    if applies_in_outage:
        apply_manifest(cluster)
    for machine in cluster.machines.values():
        machine.boot()
    has_started = poll_until(lambda: cluster.list_events("api", since_seconds=cut_seconds), 30)
    require(has_started, f"api is down 30 s after the power cycle: {cluster.get_explanation('api')}")
    return "the region started unattended"


def write_rack_manifest(cluster, rack_names):
    services = [{"name": "db", "machines": rack_names, "min_ready": len(rack_names)}, {"name": "api", "machines": ["m1", "m2", "m3", "m4"]}]
    cluster.write_manifest(services, MACHINE_NAMES[:4] + rack_names, domains=DOMAINS)
    for machine in cluster.manifest["machines"][4:]:
        machine["domain"] = "rack"
    cluster.save_manifest()


def check_new_machine(cluster, applies_after_stop):
    write_rack_manifest(cluster, ["m5"])
    cluster.initialize()
    cluster.restore_power()
    cluster.wait_for_ready_count(5)
    write_rack_manifest(cluster, ["m5", "m6"])
    if applies_after_stop:
        cluster.run_control("stop", "domain/rack")
    apply_manifest(cluster)
    if not applies_after_stop:
        cluster.run_control("stop", "machine/m5")
    cluster.wait_for_ready_count(4)
    cluster.machines["m5"].cut_power()
    cut_seconds = read_clock()
    cluster.machines["m6"] = Machine(cluster, "m6", "127.25.1.6", cluster.cluster_directory / "machines" / "m6")
    for name in ("m5", "m6"):
        cluster.machines[name].boot()
    has_started = poll_until(lambda: len(cluster.list_events("db", since_seconds=cut_seconds)) == 2, 30)
    require(has_started, f"db lacks an instance 30 s after the first boot of m6: {cluster.get_explanation('db')}")
    return "db started on m5 and m6"


run_cases({
    "apply_in_outage": partial(check_planned_outage, applies_in_outage=True),
    "new_machine": partial(check_new_machine, applies_after_stop=True),
    "control_apply_before_outage": partial(check_planned_outage, applies_in_outage=False),
    "control_apply_before_stop": partial(check_new_machine, applies_after_stop=False),
})
