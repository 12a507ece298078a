"""Seeded mixes of overlapping faults."""

import concurrent.futures
import time

import region
from scenarios import lost_machines, steps
from testbed import faults

_MIX_SECONDS = 45
_MAX_CONCURRENT_FAULTS = 4
_HOST_FAULTS = (faults.kill_daemon, faults.pause_daemon, faults.cut_power, faults.isolate_host, faults.drop_inbound_packets, faults.fill_link,
                faults.freeze_disk, faults.throttle_disk, faults.fill_disk, faults.fail_disk)


def _hold_fault(cluster, fault, host, seconds):
    with fault(cluster, host):
        time.sleep(seconds)


def _hang_temporarily(cluster, process, seconds):
    faults.hang_processes(cluster, [process])
    time.sleep(seconds)
    faults.crash_processes(cluster, [process])


def _inject_mix(cluster, random_source):
    deadline = time.monotonic() + _MIX_SECONDS
    tasks, tasks_by_host = [], {}
    with concurrent.futures.ThreadPoolExecutor(32) as executor:
        while time.monotonic() < deadline:
            time.sleep(random_source.uniform(0.3, 2))
            seconds = random_source.uniform(1, 16)
            host = random_source.choice(region.NODES if random_source.random() < 0.3 else region.MACHINES)
            busy_hosts = [name for name, task in tasks_by_host.items() if not task.done()]
            if host not in busy_hosts and len(busy_hosts) < _MAX_CONCURRENT_FAULTS:
                tasks_by_host[host] = executor.submit(_hold_fault, cluster, random_source.choice(_HOST_FAULTS), host, seconds)
                tasks.append(tasks_by_host[host])
            processes = cluster.list_processes()
            choice = random_source.random()
            if processes and choice < 0.4:
                faults.crash_processes(cluster, [random_source.choice(processes)])
            elif processes and choice < 0.5:
                tasks.append(executor.submit(_hang_temporarily, cluster, random_source.choice(processes), seconds))
    for task in tasks:
        task.result()


def run_mix(cluster, random_source):
    """Faults of hosts and instances overlap, in a serving region and then during a cold start."""
    steps.start_region(cluster)
    _inject_mix(cluster, random_source)
    steps.expect_recovery(cluster, "after faults in a serving region")
    steps.cycle_region_power(cluster)
    _inject_mix(cluster, random_source)
    steps.expect_recovery(cluster, "after faults during a cold start")


def run_mix_with_replacements(cluster, random_source):
    """The same while machines are fenced and instances replaced."""
    lost_machines.permit_replacements(cluster)
    lost_machines.install_fence_agent(cluster)
    cluster.region.orchestrator_options["replace_after"] = "2s"
    cluster.create_hosts()
    for _ in range(2):
        steps.cycle_region_power(cluster)
        _inject_mix(cluster, random_source)
        steps.expect_recovery(cluster, "after faults with replacements", excluded_services=["locker"])
        steps.wait_until(cluster, "locker serves", lambda: steps.list_serving_machines(cluster, "locker"))


def run_mix_with_plan_changes(cluster, random_source):
    """The same while the plan keeps changing."""
    steps.start_region(cluster)
    for has_power_cut in (False, True):
        with steps.change_plan_repeatedly(cluster):
            if has_power_cut:
                steps.cycle_region_power(cluster)
            _inject_mix(cluster, random_source)
        steps.expect_recovery(cluster, "after faults with plan changes")
