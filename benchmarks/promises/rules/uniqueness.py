"""P3: nothing runs twice, and nothing that was acknowledged is lost."""

import collections

from history import NEVER

_FIRST_REPLACEMENT_INDEX = 20_000_000


def _pair_with_predecessors(processes, get_key):
    """Yields each process with the earlier ones that have its key."""
    groups = collections.defaultdict(list)
    for process in sorted(processes, key=lambda process: process.start_time):
        yield process, groups[get_key(process)]
        groups[get_key(process)].append(process)


def _get_placement(process):
    return process.service, process.machine, process.port


def _get_service_and_boot(process):
    return process.service, process.boot_id


def check_one_process(history):
    """A placement has one process at a time, its preparation included."""
    for process, predecessors in _pair_with_predecessors(history.processes, _get_placement):
        if history.needs_grant(process):
            yield not any(other.is_running(process.start_time) for other in predecessors), process


def check_ports(history):
    """No process starts while another has its machine and port, as a replacement that is being evicted does."""
    servers = [process for process in history.processes if process.port and process.role != "prepare"]
    for process, predecessors in _pair_with_predecessors(servers, lambda process: (process.machine, process.port)):
        if history.needs_grant(process):
            yield not any(other.is_running(process.start_time) for other in predecessors), process


def check_replacement_indexes(history):
    """A replacement has a LUMEN_INDEX of its own range, which no other running process of its service has."""
    daemons = [process for process in history.processes if process.role == "daemon"]
    for process, predecessors in _pair_with_predecessors(daemons, lambda process: (process.service, process.index)):
        if process.index >= _FIRST_REPLACEMENT_INDEX:
            yield not any(other.is_running(process.start_time) for other in predecessors), process, process.index
        else:
            yield any(process.machine in service.machines for service in history.list_declarations(process)), process, process.index


def check_listed_indexes(history):
    """The instances of an answer have distinct indexes."""
    for answer in (lookup for lookup in history.events["lookup"] if "indexes" in lookup):
        yield len(set(answer["indexes"])) == len(answer["indexes"]), answer


def check_single_instances(history):
    """The only instance of a service has one process in the region, across moves, fences and replacements."""
    for process, predecessors in _pair_with_predecessors(history.processes, lambda process: process.service):
        is_single = all(len(service.machines) == 1 and service.replace != "always" for service in history.list_declarations(process))
        if is_single and history.needs_grant(process):
            yield not any(other.is_running(process.start_time) for other in predecessors), process


def check_placements(history):
    """A process runs where a plan declares it, unless its service permits replacements."""
    for process in history.list_granted_processes():
        yield any(service.port == process.port and (process.machine in service.machines or service.replace != "never")
                  for service in history.list_declarations(process)), process


def check_generations(history):
    """Each launch of a placement has a higher generation than the earlier ones."""
    launches = [process for process in history.processes if process.role in ("daemon", "oneshot")]
    for process, predecessors in _pair_with_predecessors(launches, _get_placement):
        yield all(other.generation < process.generation for other in predecessors), process


def check_oneshots(history):
    """A oneshot that has finished does not run again in that boot."""
    for process, predecessors in _pair_with_predecessors(history.processes, _get_service_and_boot):
        if process.role == "oneshot":
            yield all(other.ready_time == NEVER for other in predecessors), process


def check_preparations(history):
    """A preparation runs at most once a boot, and never after its instance has started."""
    for process, predecessors in _pair_with_predecessors(history.processes, _get_service_and_boot):
        if process.role == "prepare":
            yield not predecessors, process


def check_acknowledged_writes(history):
    """Each acknowledged control has exactly one event at the end, at the index of its acknowledgement."""
    indexes_by_reason = collections.defaultdict(list)
    for listing in history.events["ledger_events"]:
        for event in listing["events"]:
            indexes_by_reason[event["reason"]].append(event["ledger_index"])
    for write in history.events["write"]:
        yield indexes_by_reason[write["reason"]] == [write["ledger_index"]], write
