"""The steps that scenarios share, and their expectations."""

import concurrent.futures
import contextlib
import itertools
import threading
import time

import record
import region
from history import NEVER

RECOVERY_TIMEOUT_SECONDS = 90
# Longer than every bound on how long a failure stays in answers without a failover.
OBSERVATION_SECONDS = 14
_CHANGE_INTERVAL_SECONDS = 3


class ExpectationError(Exception):
    """An expectation was not met, so the rest of the scenario cannot run."""


def expect_condition(cluster, description, is_met):
    """Records an expectation, with the cluster's status if it is not met."""
    cluster.record.write_event("expectation", description=description, is_met=is_met, status="" if is_met else cluster.operator.describe_status())


def wait_until(cluster, description, get_result, timeout_seconds=RECOVERY_TIMEOUT_SECONDS, describe_failure=str):
    """Returns the first true result of `get_result`, and ends the scenario if there is none before the timeout."""
    deadline = time.monotonic() + timeout_seconds
    result = get_result()
    while not result and time.monotonic() < deadline:
        time.sleep(0.1)
        result = get_result()
    expect_condition(cluster, description if result else f"{description} {describe_failure()}", bool(result))
    if not result:
        raise ExpectationError(description)
    return result


def list_serving_machines(cluster, service):
    """Returns the machines on which a process of `service` is ready and healthy."""
    return {process.machine for process in cluster.list_processes(service)
            if process.role != "prepare" and process.ready_time < NEVER and process.failure_time == NEVER}


def _list_missing_instances(cluster, machines, excluded_services):
    missing = []
    for service in cluster.region.list_servers():
        if service.name in excluded_services:
            continue
        available = list_serving_machines(cluster, service.name)
        for client in machines:
            available &= set(cluster.lookup_clients[client].latest_lookups.get(service.name, {}).get("machines", ()))
        missing += [f"{service.name} on {machine}" for machine in service.machines
                    if machine in machines and machine not in available and (service.name, machine) not in cluster.retired_instances]
    return missing


def expect_recovery(cluster, description, excluded_machines=(), excluded_services=()):
    """Waits until each declared instance on the machines with power serves, and all of those machines list it."""
    machines = [machine for machine in region.exclude_hosts(region.MACHINES, excluded_machines) if machine in cluster.boots]
    for machine in machines:
        cluster.lookup_clients[machine].latest_lookups.clear()
    wait_until(cluster, f"recovery {description}", lambda: not _list_missing_instances(cluster, machines, excluded_services),
               describe_failure=lambda: f"lacks {_list_missing_instances(cluster, machines, excluded_services)}")


def wait_for_starts(cluster, service, role="daemon"):
    """Returns the processes of `service` with `role` that are not ready yet, once there is one."""
    return wait_until(cluster, f"a start of {service} ({role})",
                      lambda: [process for process in cluster.list_processes(service) if process.role == role and process.ready_time == NEVER])


def start_region(cluster):
    """Creates the cluster, and waits for its first cold start."""
    cluster.create_hosts()
    cluster.restore_power(region.HOSTS)
    expect_recovery(cluster, "from new disks")


def record_owner(cluster, owner, machines=region.MACHINES):
    """Records who may start instances on `machines` from now on; see History.get_owner."""
    cluster.record.write_event("ownership", owner=owner, machines=machines)


def cycle_region_power(cluster, dark_hosts=()):
    """Cuts the power of the region, and restores it except for `dark_hosts`."""
    cluster.cut_power(region.HOSTS)
    record_owner(cluster, "lumen")
    cluster.restore_power(region.exclude_hosts(region.HOSTS, dark_hosts))


def find_leader(cluster):
    """Returns the leader's name."""
    return cluster.operator.find_leader()["name"]


def list_followers(cluster):
    """Returns the ledger nodes that do not lead."""
    return region.exclude_hosts(region.NODES, [find_leader(cluster)])


@contextlib.contextmanager
def run_concurrently(function):
    """Runs `function` in a thread, for which the context's exit waits."""
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        task = executor.submit(function)
        yield
        task.result()


@contextlib.contextmanager
def change_plan_repeatedly(cluster):
    """Changes the budgets by 1 W every few seconds. That is more often than the scenarios' timers expire, as `lumen sync` is for the default ones."""
    stopped = threading.Event()

    def apply_changes():
        for watts in itertools.cycle((1, -1)):
            if stopped.wait(_CHANGE_INTERVAL_SECONDS):
                return
            cluster.region.spare_watts += watts
            cluster.operator.apply_plan(cluster.region)
    with run_concurrently(apply_changes):
        try:
            yield
        finally:
            stopped.set()


@contextlib.contextmanager
def record_interval(cluster, kind, **fields):
    """Records the context's interval as an event of `kind`, for a rule to judge."""
    begin_time = record.read_clock()
    try:
        yield
    finally:
        cluster.record.write_event(kind, begin_time=begin_time, **fields)


def prohibit_starts(cluster, services, cause):
    """Returns a context in which Lumen must start none of `services`."""
    return record_interval(cluster, "starts_prohibited", services=list(services), cause=cause)


def require_answers(cluster, clients=region.MACHINES):
    """Returns a context in which every lookup on `clients` must be answered at once."""
    return record_interval(cluster, "answers_required", clients=clients)
