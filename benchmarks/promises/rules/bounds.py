"""How long a failure may stay in answers and gates, by docs/guarantees.md."""

import region
from history import STALENESS_SECONDS

_MACHINE_TIMEOUT_SECONDS = 4
_DEAD_SECONDS = _MACHINE_TIMEOUT_SECONDS + STALENESS_SECONDS
_HUNG_SECONDS = region.PROBE_FAILURE_THRESHOLD * 2 * region.PROBE_SECONDS + STALENESS_SECONDS
# The documented allowance is 13 s, for syncs slower than those of any scenario.
_FAILOVER_SECONDS = 6
# These faults excuse nothing: slowness must not look like death.
LINK_FAULTS = ("fill_link", "starve_link")


def compute_expiry_time(history, process):
    """Returns the last time at which Lumen may treat `process` as ready."""
    expiry_time = min(min(process.sigterm_time, process.end_time) + _DEAD_SECONDS, process.hang_time + _HUNG_SECONDS)
    ledger_faults = history.list_faults(region.NODES, process.failure_time, expiry_time)
    return expiry_time + _FAILOVER_SECONDS * any(fault["name"] not in LINK_FAULTS for fault in ledger_faults)
