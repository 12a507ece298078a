"""What the ledger nodes counted: grants, suspensions, and the recovery from the leader's failure."""

import numpy

from common import Json

FAILOVER_WINDOW_MS = 15_000


def count_events(summaries: list[Json], counter: str, begin_seconds: float) -> int | None:
    """Returns the increase from begin_seconds on. A node that was frozen or loaded a snapshot missed entries, so the highest one counts."""
    return max((samples[-1][counter] - max((sample[counter] for sample in samples if sample["seconds"] <= begin_seconds), default=0)
                for samples in (summary["node_samples"] for summary in summaries) if samples), default=None)


def find_resumption(samples: list[Json], freeze_seconds: float, term: int) -> float | None:
    """Returns when a node saw a grant of a later term. That term's first commit also applies the old leader's last wave, which must not count."""
    old_samples = [sample for sample in samples if sample["term"] <= term]
    old_index = old_samples[-1]["commit_index"] if old_samples else 0
    new_samples = [sample for sample in samples if sample["term"] > term and sample["commit_index"] > old_index]
    return next((round(sample["seconds"] - freeze_seconds, 3) for sample in new_samples if sample["grants_total"] > new_samples[0]["grants_total"]), None)


def describe_failover(summaries: list[Json], launch_ms: numpy.ndarray) -> Json | None:
    """launch_ms has every launch. The time until grants resume is an upper bound, by up to two sampling intervals."""
    frozen = [summary for summary in summaries if summary["freeze_seconds"] is not None]
    if not frozen:
        return None
    freeze_seconds, term = frozen[0]["freeze_seconds"], frozen[0]["node_samples"][-1]["term"]
    resumptions = [find_resumption(summary["node_samples"], freeze_seconds, term) for summary in summaries]
    times = numpy.sort(launch_ms[launch_ms > 1000 * freeze_seconds]) - 1000 * freeze_seconds
    gaps = numpy.diff(times[:numpy.searchsorted(times, FAILOVER_WINDOW_MS) + 1], prepend=0)
    return {"freeze_seconds": round(freeze_seconds, 3), "grants_resume_seconds": min((seconds for seconds in resumptions if seconds is not None), default=None),
            "longest_launch_gap_seconds": round(gaps.max() / 1000, 3) if len(gaps) else None}
