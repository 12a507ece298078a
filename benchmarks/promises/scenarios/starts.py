"""Faults during the starts of daemons, preparations, and gated and external instances; controls."""

import time

import region
from scenarios import steps
from testbed import faults


def _restart_daemons(cluster, hosts):
    with faults.inject_on_hosts(cluster, faults.kill_daemon, sorted(set(hosts))):
        time.sleep(1)


def run_dead_dependency(cluster, random_source):
    """A dependency dies while its dependents' starts hold the power that its restart needs."""
    cluster.region.spare_watts = 0
    cluster.region.add_services(
        region.Service("store", 8020, ["m1"], start_watts=205),
        region.Service("reader", 8021, region.MACHINES[1:9], hard_dependencies=["store", "web"], start_watts=55, start_seconds=4))
    cluster.create_hosts()
    for has_failover in (False, True):
        steps.cycle_region_power(cluster)
        readers = steps.wait_for_starts(cluster, "reader")
        time.sleep(1)
        faults.crash_processes(cluster, cluster.list_processes("store"))
        if has_failover:
            _restart_daemons(cluster, [steps.find_leader(cluster), random_source.choice(readers).machine])
        steps.expect_recovery(cluster, "after the death of a dependency")


def run_preparations(cluster, random_source):
    """Preparations meet agent restarts, a failover, a frozen disk, crashes and a power cut. One hangs until its timeout."""
    cluster.region.spare_watts = 200
    cluster.region.services["dns"].start_seconds = 8
    cluster.region.services["database"].prepare_seconds = 12
    cluster.region.services["web"].prepare_seconds = 3
    cluster.region.services["primary"].prepare_seconds = 3600
    cluster.create_hosts()
    cluster.restore_power(region.HOSTS)
    preparations = steps.wait_for_starts(cluster, "database", "prepare") + steps.wait_for_starts(cluster, "primary", "prepare")
    _restart_daemons(cluster, [steps.find_leader(cluster), *(process.machine for process in preparations)])
    steps.expect_recovery(cluster, "with adopted preparations")
    steps.cycle_region_power(cluster)
    steps.wait_for_starts(cluster, "database", "prepare")
    steps.cycle_region_power(cluster)
    preparation = random_source.choice(steps.wait_for_starts(cluster, "web", "prepare"))
    with faults.kill_daemon(cluster, preparation.machine):
        faults.crash_processes(cluster, [preparation])
    with faults.freeze_disk(cluster, steps.wait_for_starts(cluster, "database", "prepare")[0].machine):
        cluster.region.services["database"].start_seconds += 0.1
        cluster.operator.apply_plan(cluster.region)
        time.sleep(steps.OBSERVATION_SECONDS)
    steps.expect_recovery(cluster, "with failed preparations")


def run_other_supervisors(cluster, random_source):
    """Gated and external instances start, crash and hang across restarts and pauses of their agents. One has no caller."""
    roles = {"unit": "external", "pod": "gated", "task": "gated"}
    for service in roles:
        cluster.region.services[service].start_seconds = 2
    cluster.retired_instances.add(("pod", "m12"))
    steps.start_region(cluster)
    for service, role in roles.items():
        for fault in (faults.kill_daemon, faults.pause_daemon, faults.freeze_disk):
            machine = random_source.choice(cluster.list_processes(service)).machine
            if random_source.random() < 0.5:
                faults.crash_processes(cluster, cluster.list_processes(service, machine))
                steps.wait_for_starts(cluster, service, role)
            with fault(cluster, machine):
                time.sleep(3)
                if role == "gated":
                    faults.crash_processes(cluster, cluster.list_processes(service, machine))
                time.sleep(3)
            steps.expect_recovery(cluster, f"of {service} after {fault.__name__}")
    faults.hang_processes(cluster, cluster.list_processes("unit"))
    faults.crash_processes(cluster, cluster.list_processes("database") + cluster.list_processes("pod") + cluster.list_processes("task"))
    cluster.retired_instances.clear()
    steps.expect_recovery(cluster, "of all gated and external instances")


def run_controls(cluster, random_source):
    """A stop outlasts a failover and agent restarts, and a pause outlasts a power cut."""
    steps.start_region(cluster)
    stopped_services = ["auth", "web"]
    with steps.record_interval(cluster, "stop", services=stopped_services):
        with faults.pause_daemon(cluster, random_source.choice(region.MACHINES)):
            cluster.operator.run_control("stop", "auth")
            _restart_daemons(cluster, [steps.find_leader(cluster)])
        with steps.prohibit_starts(cluster, stopped_services, "stopped"):
            steps.wait_until(cluster, "the end of the stopped instances", lambda: not any(map(cluster.list_processes, stopped_services)))
            _restart_daemons(cluster, [steps.find_leader(cluster), *cluster.region.services["auth"].machines])
            time.sleep(steps.OBSERVATION_SECONDS)
    cluster.operator.run_control("start", "auth")
    steps.expect_recovery(cluster, "after a stop")
    cluster.operator.run_control("pause")
    with steps.prohibit_starts(cluster, cluster.region.services, "paused"):
        steps.cycle_region_power(cluster)
        time.sleep(steps.OBSERVATION_SECONDS)
    cluster.operator.run_control("resume")
    steps.expect_recovery(cluster, "after a pause")
