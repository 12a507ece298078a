"""P5: what answers list, and how old they are. Age counts until a lookup was sent, so a slow client cannot cause a violation."""

import bisect
import collections
import itertools

import region
from history import NEVER, STALENESS_SECONDS
from rules import bounds

# The time that a machine gets to be confirmed again after its fault has ended.
_RECONNECT_SECONDS = 15
# None is a lookup without a reply.
_DOCUMENTED_STATUSES = {"http": (None, 200, 503), "dns": (None, 0, 2)}
_UNKNOWN_NAME_STATUSES = {"http": 404, "dns": 3}
_HARMLESS_FAULTS = (*bounds.LINK_FAULTS, "freeze_disk", "throttle_disk", "fill_disk", "fail_disk")


def _list_answers(history, field="machines"):
    return [lookup for lookup in history.events["lookup"] if field in lookup]


def _list_servers(history):
    return [process for process in history.processes if process.role not in ("oneshot", "prepare") and process.ready_time < NEVER]


def _match_entries(history):
    """Yields each answer and listed machine, with the expiry times of the processes there that were ready before the reply."""
    servers = collections.defaultdict(list)
    for process in _list_servers(history):
        servers[process.service, process.machine].append((process, bounds.compute_expiry_time(history, process)))
    for answer in _list_answers(history):
        for machine in answer["machines"]:
            yield answer, machine, [expiry_time for process, expiry_time in servers[answer["service"], machine]
                                    if process.ready_time <= answer["time"] and process.port in answer.get("ports", [process.port])]


def _match_healthy_processes(history):
    """Yields each process with the answers for which it was recorded ready, still served, and was neither removed nor stopped."""
    answers_by_service = collections.defaultdict(list)
    for answer in _list_answers(history):
        answers_by_service[answer["service"]].append(answer)
    servers = _list_servers(history)
    for process in servers:
        answers = answers_by_service[process.service]
        # Until the earlier processes of this placement have expired, a listing may mean one of those.
        own_time = max([process.ready_time] + [bounds.compute_expiry_time(history, other) for other in servers
                                               if (other.service, other.machine) == (process.service, process.machine)
                                               and other.start_time < process.start_time])
        recorded_time = next((answer["time"] for answer in answers if answer["send_time"] > own_time and process.machine in answer["machines"]), NEVER)
        end_time = min(process.failure_time, history.find_withdrawal_time(process))
        for answer in answers:
            if recorded_time + STALENESS_SECONDS < answer["send_time"] and answer["time"] < end_time:
                yield process, answer


def _may_be_suspended(history, machine, answer):
    """Reports whether a fault of `machine` may have kept the leader from hearing it."""
    own_faults = history.list_faults([machine], answer["send_time"] - _RECONNECT_SECONDS, answer["time"])
    return any(fault["name"] not in _HARMLESS_FAULTS for fault in own_faults)


def check_only_ready_instances(history):
    """An answer lists only instances that have been ready, with their ports."""
    for answer, machine, expiry_times in _match_entries(history):
        yield bool(expiry_times), machine, answer


def check_failed_instances(history):
    """An instance that has died or hung leaves all answers within the bound."""
    for answer, machine, expiry_times in _match_entries(history):
        if expiry_times:
            yield answer["send_time"] <= max(expiry_times), machine, answer


def check_healthy_instances(history):
    """A healthy instance stays in all answers, also beside faults of other hosts, and of its own machine's disk and bandwidth."""
    for process, answer in _match_healthy_processes(history):
        is_listed = process.machine in answer["machines"]
        if is_listed or not _may_be_suspended(history, process.machine, answer):
            yield is_listed, process, answer


def check_empty_answers(history):
    """An answer never says "none" while an instance serves, even on a silent machine."""
    for process, answer in _match_healthy_processes(history):
        yield bool(answer["machines"]), process, answer


def check_staleness(history):
    """An answer is at most age_ms old, which is at most 5 s: no client had seen a later ledger index before then."""
    answers = _list_answers(history, "ledger_index")
    observations = sorted((event["time"], event["ledger_index"]) for event in answers + history.events["write"])
    highest_indexes = [0, *itertools.accumulate((index for _, index in observations), max)]
    for answer in answers:
        # age_ms is a whole number.
        proof_time = answer["send_time"] - (answer["age_ms"] + 1) / 1000
        known_index = highest_indexes[bisect.bisect_left(observations, (proof_time, 0))]
        yield answer["age_ms"] <= STALENESS_SECONDS * 1000 and answer["ledger_index"] >= known_index, answer, known_index


def check_one_content(history):
    """All answers for a service at one ledger index are equal."""
    first_answers = {}
    for answer in _list_answers(history, "ledger_index"):
        first_answer = first_answers.setdefault((answer["service"], answer["ledger_index"]), answer)
        yield first_answer["machines"] == answer["machines"], first_answer, answer


def check_majority(history):
    """Lookups wait once two of the three ledger nodes have been down for 5 s."""
    faults = [fault for fault in history.events["fault"]
              if fault["host"] in region.NODES and fault["name"] in ("kill_daemon", "pause_daemon", "cut_power")]
    outages = [(max(first["injected_time"], second["injected_time"]) + STALENESS_SECONDS, min(first["repair_time"], second["repair_time"]))
               for first, second in itertools.combinations(faults, 2) if first["host"] != second["host"]]
    for lookup in history.events["lookup"]:
        if any(begin_time < lookup["send_time"] and lookup["time"] < end_time for begin_time, end_time in outages):
            yield "machines" not in lookup, lookup


def check_statuses(history):
    """A reply has a documented status, and denies only a name that is not declared."""
    for lookup in history.events["lookup"]:
        if lookup["status"] == _UNKNOWN_NAME_STATUSES[lookup["protocol"]]:
            yield any(lookup["service"] not in plan.services for plan in history.list_plans(lookup["send_time"], lookup["time"])), lookup
        else:
            yield lookup["status"] in _DOCUMENTED_STATUSES[lookup["protocol"]], lookup


def check_availability(history):
    """No lookup fails or waits in an interval for which the scenario requires that. A refused service has no answer.

    check_statuses judges the denial of a name, which a plan change may be adding or removing.
    """
    refused_services = {service.name for plan in history.plans for service in plan.services.values() if service.is_refused}
    lookups = [lookup for lookup in history.events["lookup"]
               if lookup["service"] not in refused_services and lookup["status"] != _UNKNOWN_NAME_STATUSES[lookup["protocol"]]]
    for interval in history.events["answers_required"]:
        for lookup in lookups:
            if lookup["client"] in interval["clients"] and interval["begin_time"] <= lookup["send_time"] and lookup["time"] <= interval["time"]:
                yield "machines" in lookup, lookup
