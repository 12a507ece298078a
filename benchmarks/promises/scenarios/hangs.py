"""Disks and ledger nodes that hang instead of dying, and repeated power cuts."""

import signal
import time

import region
from scenarios import steps
from testbed import faults


def run_power_cuts(cluster, random_source):
    """Shutdown signals; a second power cut during a recovery; a boot without a ledger node and with a late hall; a lost majority."""
    steps.start_region(cluster)
    for daemon in cluster.daemons.values():
        daemon.send_signal(signal.SIGHUP)
        daemon.send_signal(signal.SIGPWR)
    time.sleep(2)
    steps.cycle_region_power(cluster)
    steps.wait_for_starts(cluster, random_source.choice(["quorum", "database", "web"]))
    dead_node, late_machines = random_source.choice(region.NODES), region.list_machines("rack-4")
    steps.cycle_region_power(cluster, [dead_node, *late_machines])
    steps.expect_recovery(cluster, "without a ledger node and a rack", excluded_services=["web"])
    cluster.restore_power(late_machines)
    steps.expect_recovery(cluster, "with the late rack")
    cluster.restore_power([dead_node])
    with faults.inject_on_hosts(cluster, faults.pause_daemon, steps.list_followers(cluster)):
        faults.crash_processes(cluster, cluster.list_processes("primary"))
        time.sleep(steps.OBSERVATION_SECONDS)
    steps.expect_recovery(cluster, "after the loss of the majority")


def run_agent_disks(cluster, random_source):
    """Instances crash and hang on machines whose disks are frozen, slow, full or failing."""
    steps.start_region(cluster)
    for fault in (faults.freeze_disk, faults.throttle_disk, faults.fill_disk, faults.fail_disk):
        machines = random_source.sample(region.MACHINES, 4)
        with faults.inject_on_hosts(cluster, fault, machines[:3]), steps.require_answers(cluster):
            hung_processes = cluster.list_processes("web", machines[1])
            faults.hang_processes(cluster, hung_processes)
            faults.crash_processes(cluster, cluster.list_processes("web", machines[0]) + cluster.list_processes("web", machines[3]))
            time.sleep(steps.OBSERVATION_SECONDS)
            steps.expect_recovery(cluster, f"beside {fault.__name__}", excluded_machines=machines[:2])
        faults.crash_processes(cluster, hung_processes)
        steps.expect_recovery(cluster, f"after {fault.__name__}")


def _inject_leader_faults(cluster, random_source, leader_faults):
    steps.start_region(cluster)
    for fault in leader_faults:
        with fault(cluster, steps.find_leader(cluster)):
            faults.crash_processes(cluster, random_source.sample(cluster.list_processes("web"), 2))
            time.sleep(steps.OBSERVATION_SECONDS)
            steps.expect_recovery(cluster, f"during {fault.__name__} of the leader")
        time.sleep(5)


def run_leader_disks(cluster, random_source):
    """Instances restart while the leader's disk is frozen, slow, full or failing."""
    _inject_leader_faults(cluster, random_source, (faults.freeze_disk, faults.throttle_disk, faults.fill_disk, faults.fail_disk))


def run_leader_partitions(cluster, random_source):
    """Instances restart while the leader is paused, or cut off from the machines, the other nodes or all input."""
    _inject_leader_faults(cluster, random_source,
                          (faults.isolate_from_machines, faults.isolate_from_nodes, faults.drop_inbound_packets, faults.pause_daemon))
