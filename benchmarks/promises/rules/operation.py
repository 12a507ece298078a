"""P6, the controls and the handover: what Lumen leaves alone, and what it finishes unattended."""

import region
from history import NEVER

# A ledger node may notice a failed write this long after the disk works again.
_EXIT_DELAY_SECONDS = 2


def check_daemon_exits(history):
    """P6: no Lumen process exits by itself, except a ledger node that cannot write."""
    for boot in history.events["power_on"]:
        yield True, boot
    for event in history.events["daemon_exit"]:
        faults = history.list_faults([event["host"]], event["time"] - _EXIT_DELAY_SECONDS, event["time"])
        yield event["host"] in region.NODES and any(fault["name"] in ("fill_disk", "fail_disk") for fault in faults), event


def check_unordered_stops(history):
    """A healthy, ready instance gets SIGTERM only on an operator's order."""
    for process in history.processes:
        if process.ready_time < NEVER:
            # A preemption may cross the report of readiness.
            was_healthy = process.ready_time + region.PROBE_SECONDS < process.sigterm_time < process.hang_time
            yield not was_healthy or history.find_withdrawal_time(process) <= process.sigterm_time, process


def check_prohibited_starts(history):
    """Nothing starts that is stopped, paused or held."""
    for prohibition in history.events["starts_prohibited"]:
        for process in history.list_granted_processes():
            if process.service in prohibition["services"]:
                yield not prohibition["begin_time"] <= process.start_time <= prohibition["time"], process, prohibition["cause"]


def check_gates(history):
    """A gate opens only after a handover."""
    for gate in history.events["gate_open"]:
        yield history.get_owner(gate["machine"], gate["time"]) != "lumen", gate


def check_starts_behind_open_gates(history):
    """Lumen launches nothing in a boot whose gate has opened."""
    for process in history.list_granted_processes():
        if process.boot_id in history.gate_times:
            yield process.start_time < history.gate_times[process.boot_id], process


def check_fence_actions(history):
    """The fence agent is only asked for the status."""
    for call in history.events["fence_call"]:
        yield call["action"] == "status", call


def check_expectations(history):
    """What a scenario requires to recover does so before its timeout, without an operator."""
    for expectation in history.events["expectation"]:
        yield expectation["is_met"], expectation["description"], f"at {expectation['time']:.3f}"
