"""Machines that join through an issuer while the CA is offline."""

import dataclasses
import time

import region
from scenarios import steps
from testbed import faults

_NEW_MACHINES = ["m7", "m9", "m12"]


def _declare_machines(cluster, services, absent_machines):
    cluster.region.machines = region.exclude_hosts(region.MACHINES, absent_machines)
    cluster.region.add_services(*(dataclasses.replace(service, machines=region.exclude_hosts(service.machines, absent_machines))
                                  for service in services))


def run_joining_machines(cluster, random_source):
    """A directory without a plan first boots beside a paused leader, with a full disk, or in a cold start without a ledger node. An issuer is revoked."""
    services, machines = list(cluster.region.services.values()), random_source.sample(_NEW_MACHINES, len(_NEW_MACHINES))
    _declare_machines(cluster, services, machines)
    cluster.create_hosts()
    steps.cycle_region_power(cluster, machines)
    steps.expect_recovery(cluster, "from new disks")
    ca_directory = cluster.operator.cluster_directory / "ca"
    issuers = {machine: str(ca_directory.with_name(f"issuer-{machine}")) for machine in machines}
    with faults.cut_power(cluster, steps.list_followers(cluster)[0]):
        for machine, issuer in issuers.items():
            cluster.operator.run_control("certificate", "issue", f"issuer/{machine}", "--ca", str(ca_directory), "--output", issuer)
    offline_directory = ca_directory.rename(ca_directory.with_name("offline"))

    def add_machine(machine):
        _declare_machines(cluster, services, machines[machines.index(machine) + 1:])
        cluster.operator.apply_plan(cluster.region, "--ca", issuers[machine])
        cluster.install_disk(machine)

    add_machine(machines[0])
    with faults.pause_daemon(cluster, steps.find_leader(cluster)):
        cluster.restore_power(machines[:1])
        steps.expect_recovery(cluster, "of a new machine beside a paused leader")
    add_machine(machines[1])
    with faults.isolate_host(cluster, machines[1]):
        cluster.restore_power(machines[1:2])
        time.sleep(2)
    with faults.fill_disk(cluster, machines[1]):
        time.sleep(steps.OBSERVATION_SECONDS / 2)
        add_machine(machines[2])
    steps.expect_recovery(cluster, "of a new machine whose disk was full")
    dark_nodes = [random_source.choice(region.NODES)]
    steps.cycle_region_power(cluster, dark_nodes)
    steps.expect_recovery(cluster, "of a new machine in a cold start")
    cluster.restore_power(dark_nodes)
    offline_directory.rename(ca_directory)
    with faults.revoke_issuer(cluster, machines[0]), faults.kill_daemon(cluster, steps.find_leader(cluster)):
        time.sleep(steps.OBSERVATION_SECONDS)
        steps.expect_recovery(cluster, "beside a revoked machine", excluded_machines=machines[:1])
        steps.expect_condition(cluster, "the machine of a revoked issuer is in no answer", not any(
            machines[0] in client.latest_lookups.get("web", {}).get("machines", ()) for client in cluster.lookup_clients.values()))
    steps.expect_recovery(cluster, "of a revoked machine with a new directory")
