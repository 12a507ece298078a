"""Plan changes that meet running replacements."""

import time

import region
from scenarios import lost_machines, steps
from testbed import faults


def _find_replacement(cluster, service):
    def list_replacements():
        return [process for process in cluster.list_processes(service) if process.machine not in cluster.region.services[service].machines]
    lost_machines.expect_replacement(cluster, service, [])
    return steps.wait_until(cluster, f"a replacement of {service}", list_replacements)[0]


def _start_region_and_lose(cluster, machines):
    lost_machines.permit_replacements(cluster)
    cluster.region.spare_watts = 40
    steps.start_region(cluster)
    cluster.cut_power(machines)


def run_evictions(cluster, random_source):
    """Plans declare instances on the ports of replacements, while the leader or the replacement's machine hangs or restarts."""
    _start_region_and_lose(cluster, ["m10", "m11"])
    cluster.operator.run_control("fence", "m11")
    cases = [(faults.kill_daemon, True), (faults.pause_daemon, False), (faults.freeze_disk, False), (faults.kill_daemon, False)]
    for service in ("auth", "locker"):
        for case_index, (fault, hits_leader) in enumerate(random_source.sample(cases, len(cases))):
            replacement = _find_replacement(cluster, service)
            cluster.region.add_services(region.Service(f"{service}-rival-{case_index}", replacement.port, [replacement.machine]))
            leader = steps.find_leader(cluster)
            cluster.operator.apply_plan(cluster.region)
            with fault(cluster, leader if hits_leader else replacement.machine):
                time.sleep(random_source.uniform(1, 7))
            steps.expect_recovery(cluster, f"of a rival of {service} after {fault.__name__}")
            if service == "auth":
                serving_count = sum(process.service == service and process.ready_time <= replacement.sigterm_time < process.failure_time
                                    for process in cluster.read_history().processes)
                steps.expect_condition(cluster, f"min_ready of auth at the eviction of {replacement}", serving_count >= 2)
    _find_replacement(cluster, "locker")
    cluster.region.services["auth"].machines.append(_find_replacement(cluster, "auth").machine)
    cluster.operator.apply_plan(cluster.region)
    steps.wait_until(cluster, "auth/2 starts on the port of a replacement of auth",
                     lambda: any(process.index == 2 for process in cluster.list_processes("auth")))
    steps.cycle_region_power(cluster)
    steps.expect_recovery(cluster, "of the declared placement")


def run_replacement_indexes(cluster, _):
    """While a replacement runs, its service grows, and another instance takes the index of its original. That instance is lost too."""
    _start_region_and_lose(cluster, ["m10"])
    auth = cluster.region.services["auth"]
    added_machine = region.exclude_hosts(["m3", "m9"], [_find_replacement(cluster, "auth").machine])[0]
    auth.machines, auth.min_ready = [added_machine, "m4", "m10"], 3
    cluster.operator.apply_plan(cluster.region)
    steps.expect_recovery(cluster, "of an added instance")
    cluster.cut_power(["m4"])
    _find_replacement(cluster, "auth")
    time.sleep(steps.OBSERVATION_SECONDS / 2)
