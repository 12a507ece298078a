"""P2: budgets and start limits, by what really runs at each start."""

import region
from history import NEVER

# A machine that has been silent for this long no longer counts toward the limits of services.
_ABSENCE_SECONDS = 30
# The mock of the normal scheduler starts all that is missing within this time after its gate has opened.
_SCHEDULER_DELAY_SECONDS = 2


def _is_budgeted(history, process):
    """Reports whether Lumen answers for the surge of `process`: it granted the start, or opened the gate by itself."""
    follows_gate = process.start_time < history.gate_times.get(process.boot_id, NEVER) + _SCHEDULER_DELAY_SECONDS
    return history.needs_grant(process) or follows_gate and history.get_owner(process.machine, process.start_time) == "gate"


def _compute_draw(history, process, time):
    is_surging = time < process.ready_time + process.warmup_seconds and _is_budgeted(history, process)
    return process.start_watts if is_surging else process.run_watts


def _list_starting_processes(history, time):
    return [process for process in history.processes if process.is_running(time) and time < process.ready_time and history.needs_grant(process)]


def _list_starting_services(history, time):
    """Returns the service of each start in progress on a machine that is not absent."""
    return [process.service for process in _list_starting_processes(history, time)
            if all(time - fault["begin_time"] < _ABSENCE_SECONDS for fault in history.list_faults([process.machine], time, time))]


def check_budgets(history):
    """The draw of each ancestor domain is within its budget, with the watts and warmup of each process's own launch."""
    for process in (process for process in history.processes if _is_budgeted(history, process)):
        time = process.start_time
        for domain in region.list_domains(process.machine):
            machines = region.list_machines(domain)
            watts = sum(_compute_draw(history, other, time) for other in history.processes if other.machine in machines and other.is_running(time))
            available_watts = max(plan.budgets[domain] - region.IDLE_WATTS * len(set(machines) & set(plan.machines))
                                  for plan in history.list_plans(time))
            yield watts <= available_watts, process, f"the instances of {domain} draw {watts} of {available_watts} W"


def check_machine_limits(history):
    """A machine's max_starts holds."""
    for process in history.list_granted_processes():
        start_count = sum(other.machine == process.machine for other in _list_starting_processes(history, process.start_time))
        yield start_count <= region.MACHINE_MAX_STARTS, process, f"{start_count} starts"


def check_service_limits(history):
    """A service's max_starts holds."""
    for process in history.list_granted_processes():
        limits = [service.max_starts for service in history.list_declarations(process)]
        if limits and all(limits):
            start_count = _list_starting_services(history, process.start_time).count(process.service)
            yield start_count <= max(limits), process, f"{start_count} starts"


def check_dependent_limits(history):
    """The max_dependent_starts of each hard dependency holds. No scenario changes that limit in a running cluster."""
    for process in history.list_granted_processes():
        services = history.list_plans(process.start_time)[-1].services
        for dependency in (service for service in services.values() if service.max_dependent_starts):
            dependents = {service.name for service in services.values() if dependency.name in service.hard_dependencies}
            if process.service in dependents:
                start_count = sum(name in dependents for name in _list_starting_services(history, process.start_time))
                yield start_count <= dependency.max_dependent_starts, process, f"{start_count} starts behind {dependency.name}"
