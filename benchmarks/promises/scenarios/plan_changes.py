"""Plan changes that meet restarts, hangs and machines that miss them."""

import contextlib
import itertools
import re
import time

import region
from scenarios import lost_machines, standby, steps
from testbed import faults

_ABSENT_MACHINES = ["m3", "m5", "m7", "m12"]
_PLAN_FILES = ("applied-plan.bin", "plan-differences.bin", "staged-plan.bin")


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


def _prepare_absences(cluster, random_source):
    """Declares the first jobs, and returns a context in which each of _ABSENT_MACHINES is silent for another cause."""
    for version in (0, 1):
        _replace_jobs(cluster, random_source, version, _ABSENT_MACHINES)
    causes = random_source.sample([faults.pause_daemon, faults.isolate_host, faults.kill_daemon, faults.cut_power], len(_ABSENT_MACHINES))
    return faults.inject_on_hosts(cluster, lambda _, machine: causes.pop()(cluster, machine), _ABSENT_MACHINES)


def _apply_until_rows_are_reused(cluster, random_source):
    """Applies 40 changes, which remove at least 240 instances. Returns the services that now hold some of their rows."""
    for version in range(2, 42):
        _replace_jobs(cluster, random_source, version)
        cluster.operator.apply_plan(cluster.region, "--stop-removed")
        time.sleep(0.5)
        faults.crash_processes(cluster, [process for process in cluster.list_processes(f"job-{version - 2}")
                                         if process.role == "scheduled" and process.machine not in _ABSENT_MACHINES])
    steps.expect_recovery(cluster, "after 40 plan changes", excluded_machines=_ABSENT_MACHINES)
    summary = next(check["summary"] for check in cluster.operator.read_json("doctor")["checks"] if check["name"] == "plan_rows")
    steps.expect_condition(cluster, f"rows are reused: {summary}", all(int(row_count) < 240 for row_count in re.findall(r"\d+", summary)))
    return ["job-40", "job-41"]


def run_reclaimed_ids(cluster, random_source):
    """Machines miss the changes that remove their running and their stopped instances. Nothing of those may pass to the new holders of the IDs."""
    absences = _prepare_absences(cluster, random_source)
    first_services = dict(cluster.region.services)
    steps.start_region(cluster)
    with steps.record_interval(cluster, "stop", services=["job-1"]):
        cluster.operator.run_control("stop", "job-1")
        time.sleep(2)
    with absences:
        new_holders = _apply_until_rows_are_reused(cluster, random_source)
        # While the new holders are down, a report that is taken for theirs shows in answers.
        cluster.operator.run_control("pause")
        faults.crash_processes(cluster, [process for process in cluster.list_processes() if process.service in new_holders])
    time.sleep(steps.OBSERVATION_SECONDS)
    cluster.operator.run_control("resume")
    steps.expect_recovery(cluster, "of the late machines")
    cluster.region.services = first_services
    cluster.operator.roll_back_plan(cluster.region, 1, "--stop-removed")
    # An instance whose row was not reused keeps its hold.
    cluster.operator.run_control("start", "job-1")
    steps.expect_recovery(cluster, "after a rollback")
    steps.wait_until(cluster, "the end of the removed instances",
                     lambda: all(process.service in cluster.region.services for process in cluster.list_processes()))
    steps.cycle_region_power(cluster)
    steps.expect_recovery(cluster, "with the last plan")


def run_reclaimed_ids_in_standby(cluster, random_source):
    """The same for instances of the normal scheduler. They have no grant, so their IDs are reused while they still pass their probes."""
    absences = _prepare_absences(cluster, random_source)
    standby.enter_standby(cluster)
    faults.crash_processes(cluster, cluster.list_processes("job-0") + cluster.list_processes("job-1"))
    steps.expect_recovery(cluster, "by the normal scheduler")
    with absences:
        new_holders = _apply_until_rows_are_reused(cluster, random_source)
        cluster.retired_instances.update(itertools.product(new_holders, region.MACHINES))
        faults.crash_processes(cluster, [process for process in cluster.list_processes() if process.service in new_holders])
    time.sleep(steps.OBSERVATION_SECONDS)
    cluster.retired_instances.clear()
    steps.expect_recovery(cluster, "of the late machines")


def _create_changer(cluster, random_source):
    """Returns a function that applies the next change of the jobs."""
    # An agent stores a change as a difference only if the plan is much larger, so the domains are many and stay unchanged.
    cluster.region.empty_domains += [f"empty-{random_source.randbytes(24).hex()}" for _ in range(1500)]
    cluster.region.spare_watts = 50
    cluster.region.budget_overrides = cluster.region.compute_budgets()
    versions = itertools.count()

    def apply_change():
        _replace_jobs(cluster, random_source, next(versions))
        cluster.operator.apply_plan(cluster.region, "--stop-removed")
    return apply_change


def run_missed_differences(cluster, random_source):
    """Machines miss one, two or three changes, or cannot store them. Then their agents restart, or the region loses power."""
    apply_change = _create_changer(cluster, random_source)
    steps.start_region(cluster)
    apply_change()
    for change_count, disk_fault in zip((1, 2, 3), random_source.sample([faults.freeze_disk, faults.fill_disk, faults.throttle_disk], 3)):
        machines = random_source.sample(region.exclude_hosts(region.MACHINES, ["m6", "m11"]), 4)
        with faults.inject_on_hosts(cluster, disk_fault, machines[1:]), faults.pause_daemon(cluster, machines[0]):
            time.sleep(5)
            with steps.require_answers(cluster, region.exclude_hosts(region.MACHINES, machines[:1])):
                for _ in range(change_count):
                    apply_change()
                time.sleep(steps.OBSERVATION_SECONDS / 2)
                steps.expect_recovery(cluster, f"beside {disk_fault.__name__}", excluded_machines=machines)
        apply_change()
        if change_count == 2:
            steps.cycle_region_power(cluster)
        with faults.inject_on_hosts(cluster, faults.kill_daemon, machines):
            apply_change()
        steps.expect_recovery(cluster, f"after {change_count} missed changes")


def _damage_plan_file(path, earlier_content, random_source):
    """Deletes or truncates the file, inverts a byte of it, or restores `earlier_content`. Returns which of those it did."""
    content = bytearray(path.read_bytes())
    offset = random_source.randrange(len(content))
    damage = random_source.choice(["deleted", "truncated", "inverted", "restored"])
    path.unlink()
    content[offset] ^= 0xFF
    if damage != "deleted":
        path.write_bytes({"truncated": content[:offset], "inverted": content, "restored": earlier_content}[damage])
    return damage


def _list_plan_files(cluster, machine):
    paths = [cluster.boots[machine].run_directory / "disk" / "lumen" / name for name in _PLAN_FILES]
    return [path for path in paths if path.exists() and path.stat().st_size]


def run_damaged_plans(cluster, random_source):
    """A plan file is damaged or old on every machine at once, the relays and witnesses included. The agents restart, or the region does."""
    apply_change = _create_changer(cluster, random_source)
    steps.start_region(cluster)
    for has_power_cut in (False, True, False, True):
        earlier_contents = {}
        for _ in range(3):
            apply_change()
            steps.expect_recovery(cluster, "after a change")
            earlier_contents = {path: path.read_bytes() for machine in region.MACHINES for path in _list_plan_files(cluster, machine)} | earlier_contents
        steps.expect_condition(cluster, "agents store differences", any(path.name == "plan-differences.bin" for path in earlier_contents))
        with faults.inject_on_hosts(cluster, faults.kill_daemon, region.NODES * has_power_cut + region.MACHINES):
            for machine in region.MACHINES:
                path = random_source.choice(_list_plan_files(cluster, machine))
                damage = _damage_plan_file(path, earlier_contents.get(path, b""), random_source)
                cluster.boots[machine].start_process(["sync", "--file-system", "/run/disk"]).wait()
                cluster.record.write_event("damage", machine=machine, file=path.name, damage=damage)
            if has_power_cut:
                cluster.cut_power(region.HOSTS)
        dark_nodes = random_source.sample(region.NODES, has_power_cut)
        if has_power_cut:
            steps.cycle_region_power(cluster, dark_nodes)
        faults.crash_processes(cluster, cluster.list_processes("worker"))
        steps.expect_recovery(cluster, "with damaged plans")
        if has_power_cut:
            cluster.restore_power(dark_nodes)


def run_interrupted_changes(cluster, random_source):
    """The leader fails, or the region loses power, during a change. A slow disk of one machine prolongs the time for which the plan is staged."""
    apply_change = _create_changer(cluster, random_source)
    steps.start_region(cluster)
    apply_change()
    for fault in (faults.kill_daemon, faults.pause_daemon, faults.cut_power, faults.freeze_disk, faults.isolate_from_nodes, faults.isolate_from_machines):
        leader = steps.find_leader(cluster)
        with faults.throttle_disk(cluster, random_source.choice(region.MACHINES)), contextlib.ExitStack() as leader_fault:
            with steps.run_concurrently(apply_change):
                time.sleep(random_source.uniform(0, 1))
                leader_fault.enter_context(fault(cluster, leader))
            apply_change()
            steps.expect_recovery(cluster, f"of a change during {fault.__name__} of the leader")
        time.sleep(5)
    for _ in range(3):
        with steps.run_concurrently(apply_change):
            time.sleep(random_source.uniform(0, 0.5))
            steps.cycle_region_power(cluster)
        steps.expect_recovery(cluster, "of a change during a power cut")


def run_power_cuts_after_activations(cluster, random_source):
    """In standby, the region or half of its machines lose power just after a change is activated."""
    apply_change = _create_changer(cluster, random_source)
    standby.enter_standby(cluster)
    for hosts in (region.HOSTS, region.MACHINES, region.list_machines("hall-a"), region.NODES + region.list_machines("hall-b"), region.HOSTS):
        for _ in range(random_source.randint(1, 3)):
            apply_change()
        cluster.cut_power(hosts)
        steps.record_owner(cluster, "lumen", hosts)
        plan = cluster.read_history().plans[-1]
        faults.crash_processes(cluster, [process for process in cluster.list_processes() if not plan.has_instance(process.service, process.machine)])
        cluster.restore_power(hosts)
        steps.expect_recovery(cluster, f"of {len(hosts)} hosts after an activation")
        standby.hand_over_region(cluster)


def run_timers_during_changes(cluster, _):
    """While the plan keeps changing, a dead machine's instance is replaced, and one that has failed five starts is retried."""
    lost_machines.permit_replacements(cluster)
    cluster.region.services["metrics"].start_seconds = 2
    steps.start_region(cluster)
    with steps.change_plan_repeatedly(cluster):
        cluster.cut_power(["m10"])
        lost_machines.expect_replacement(cluster, "auth", ["m10"])
    faults.crash_processes(cluster, cluster.list_processes("metrics", "m12"))
    for _ in range(5):
        faults.crash_processes(cluster, steps.wait_for_starts(cluster, "metrics"))
    with steps.change_plan_repeatedly(cluster):
        steps.expect_recovery(cluster, "after a backoff")
