"""P1 and P4: what must be ready before a start, and what must never start."""

from history import NEVER
from rules import bounds


def _list_starts(history):
    return [process for process in history.list_granted_processes() if process.role != "prepare"]


def _list_ready_processes(history, service, time):
    return [process for process in history.processes if process.service == service and process.role != "prepare" and process.ready_time <= time]


def _has_dependencies(history, process, is_counted):
    """Reports whether, under some plan, each hard dependency has had min_ready ready processes for which `is_counted` holds."""
    def count_machines(service):
        return len({other.machine for other in _list_ready_processes(history, service, process.start_time) if is_counted(process, other)})
    return any(all(count_machines(name) >= plan.services[name].min_ready for name in plan.services[process.service].hard_dependencies)
               for plan in history.list_plans(process.start_time) if process.service in plan.services)


def check_hard_dependencies(history):
    """P1: min_ready instances of each hard dependency were ready, and had not failed longer ago than the bound."""
    def is_recent(process, dependency):
        return process.start_time <= bounds.compute_expiry_time(history, dependency)
    for process in _list_starts(history):
        yield _has_dependencies(history, process, is_recent), process


def check_old_ready_records(history):
    """P1: a start on a rebooted machine does not rest on instances that lost power before that boot."""
    def has_outlasted_boot(process, dependency):
        return history.power_off_times.get(dependency.boot_id, NEVER) > history.boot_times[process.boot_id]
    first_boot_ids = {}
    for process in _list_starts(history):
        first_boot_id = first_boot_ids.setdefault(process.machine, process.boot_id)
        if process.boot_id != first_boot_id:
            yield _has_dependencies(history, process, has_outlasted_boot), process


def check_machine_dependencies(history):
    """P1: a start or a preparation follows its `scope: machine` dependencies in the same boot."""
    def has_finished(service, process):
        return any(other.boot_id == process.boot_id for other in _list_ready_processes(history, service, process.start_time))
    for process in history.list_granted_processes():
        declarations = history.list_declarations(process)
        if any(service.machine_dependencies for service in declarations):
            yield any(all(has_finished(name, process) for name in service.machine_dependencies) for service in declarations), process


def check_soft_dependencies(history):
    """P4: a soft edge is broken only on a cycle. The region's cycles have two edges, and no run reaches soft_timeout."""
    services = history.plans[0].services
    for process in _list_starts(history):
        for name in services[process.service].soft_dependencies if process.service in services else ():
            if process.service not in services[name].hard_dependencies:
                yield bool(_list_ready_processes(history, name, process.start_time)), process, name


def check_refused_services(history):
    """P4: a service on a hard cycle never starts."""
    for process in history.list_granted_processes():
        yield not any(service.is_refused for service in history.list_declarations(process)), process
