"""What the ledger nodes counted: grants, suspensions, and the recovery from the leader's failure."""

import math

import numpy

from analysis.schedule import to_seconds
from common import Json

FAILOVER_WINDOW_MS = 15_000


def count_events(summaries: list[Json], counter: str, begin_seconds: float) -> int | None:
    """Returns the increase from begin_seconds on. On a used disk, a counter's first sample is that of the replayed log.

    A node that was frozen or loaded a snapshot missed entries, so the highest increase counts.
    """
    increases = []
    for summary in summaries:
        if samples := summary["node_samples"]:
            earlier_values = [sample[counter] for sample in samples if sample["seconds"] <= begin_seconds]
            increases.append(samples[-1][counter] - max([samples[0][counter] if summary["has_used_disk"] else 0, *earlier_values]))
    return max(increases, default=None)


def find_resumption(samples: list[Json], term: int) -> tuple[float, float]:
    """Returns when a node saw the first commit of a later term, and a grant after it. That commit also applies the old leader's last wave, which must not count."""
    old_index = max((sample["commit_index"] for sample in samples if sample["term"] <= term), default=0)
    new_samples = [sample for sample in samples if sample["term"] > term and sample["commit_index"] > old_index]
    return (min((sample["seconds"] for sample in new_samples), default=math.inf),
            min((sample["seconds"] for sample in new_samples if sample["grants_total"] > new_samples[0]["grants_total"]), default=math.inf))


def describe_failover(summaries: list[Json], launch_ms: numpy.ndarray) -> Json | None:
    """launch_ms has every launch."""
    frozen = [summary for summary in summaries if summary["freeze_seconds"] is not None]
    if not frozen:
        return None
    freeze_seconds, term = frozen[0]["freeze_seconds"], frozen[0]["node_samples"][-1]["term"]
    commit_ms, grant_ms = 1000 * (numpy.min([find_resumption(summary["node_samples"], term) for summary in summaries], axis=0) - freeze_seconds)
    times = numpy.sort(launch_ms[launch_ms > 1000 * freeze_seconds]) - 1000 * freeze_seconds
    gaps = numpy.diff(times[:numpy.searchsorted(times, FAILOVER_WINDOW_MS) + 1], prepend=0)
    return {"freeze_seconds": round(freeze_seconds, 3), "commits_resume_seconds": to_seconds(commit_ms), "grants_resume_seconds": to_seconds(grant_ms),
            "longest_launch_gap_seconds": round(gaps.max() / 1000, 3) if len(gaps) else None}
