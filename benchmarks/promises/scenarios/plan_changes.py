"""Plan changes that meet restarts, hangs and machines that miss them."""

import time

import region
from scenarios import steps
from testbed import faults


def run_plan_changes(cluster, random_source):
    """A single instance moves away from a machine that hangs. Watts change during starts, before agents restart and before a power cut."""
    steps.start_region(cluster)
    primary, web = cluster.region.services["primary"], cluster.region.services["web"]
    for fault in (faults.pause_daemon, faults.isolate_host, faults.freeze_disk):
        with fault(cluster, primary.machines[0]):
            primary.machines = [random_source.choice(region.exclude_hosts(region.MACHINES, primary.machines))]
            cluster.operator.apply_plan(cluster.region, "--stop-removed")
            time.sleep(8)
        steps.expect_recovery(cluster, f"after a move during {fault.__name__}")
    for warmup_seconds, start_watts in ((6, 40), (0, 10)):
        faults.crash_processes(cluster, cluster.list_processes("web"))
        machines = {process.machine for process in steps.wait_for_starts(cluster, "web")}
        web.warmup_seconds, web.start_watts = warmup_seconds, start_watts
        cluster.operator.apply_plan(cluster.region)
        with faults.inject_on_hosts(cluster, faults.kill_daemon, [steps.find_leader(cluster), *machines]):
            time.sleep(1)
        steps.expect_recovery(cluster, "after a change of watts")
    steps.cycle_region_power(cluster)
    steps.expect_recovery(cluster, "with the last plan")


def _replace_jobs(cluster, random_source, version, required_machines=()):
    """Declares the service job-VERSION in place of the oldest of two, and moves the instances of `worker`."""
    cluster.region.services.pop(f"job-{version - 2}", None)
    machines = sorted({*required_machines, *random_source.sample(region.MACHINES, 6)})
    cluster.region.add_services(region.Service(f"job-{version}", 9000 + version, machines, start_watts=2, run_watts=1, start_seconds=0.1),
                                region.Service("worker", 8020, machines[:4], start_watts=2, run_watts=1, start_seconds=0.1))


def run_reclaimed_ids(cluster, random_source):
    """Four machines miss 40 plan changes that remove their instances. What they then report must not count for the new holders of those IDs."""
    absences = dict(zip(("m3", "m5", "m7", "m12"), random_source.sample([faults.pause_daemon, faults.isolate_host, faults.kill_daemon, faults.cut_power], 4)))
    _replace_jobs(cluster, random_source, 0, absences)
    _replace_jobs(cluster, random_source, 1, absences)
    steps.start_region(cluster)
    with faults.inject_on_hosts(cluster, lambda _, machine: absences[machine](cluster, machine), absences):
        for version in range(2, 42):
            _replace_jobs(cluster, random_source, version)
            cluster.operator.apply_plan(cluster.region, "--stop-removed")
            time.sleep(1)
        steps.expect_recovery(cluster, "after 40 plan changes", excluded_machines=absences)
        # With the new holders down and paused, a report that is taken for theirs shows in answers.
        cluster.operator.run_control("pause")
        faults.crash_processes(cluster, cluster.list_processes("job-40") + cluster.list_processes("job-41"))
    time.sleep(steps.OBSERVATION_SECONDS)
    cluster.operator.run_control("resume")
    steps.expect_recovery(cluster, "of the late machines")
    steps.wait_until(cluster, "the end of the removed instances",
                     lambda: all(process.service in cluster.region.services for process in cluster.list_processes()))
    steps.cycle_region_power(cluster)
    steps.expect_recovery(cluster, "with the last plan")
