"""What the hosts spent: the states of their CPUs, their traffic, and the CPU time of each program."""

import collections

import numpy

from common import Json

# Columns of /proc/stat. Packets are processed in soft interrupts.
CPU_STATES = {"user": [0, 1], "kernel": [2], "interrupts": [5, 6], "disk_wait": [4], "stolen": [7], "idle": [3]}


def describe_period(summaries: list[Json], origin_seconds: float, begin_seconds: float, end_seconds: float) -> Json:
    """Returns the shares of the hosts' CPU states, and the extremes of any host. The period counts from origin_seconds."""
    cpu_seconds, peaks, available_mib = [], [numpy.zeros(2)], []
    for summary in summaries:
        times = numpy.array([sample["seconds"] - origin_seconds for sample in summary["host_samples"]])
        counters = numpy.array([[*sample["cpu_seconds"], sample["sent_bytes"], sample["loopback_bytes"]] for sample in summary["host_samples"]])
        cpu_seconds.append([numpy.diff(numpy.interp([begin_seconds, end_seconds], times, column))[0] for column in counters.T[:8]])
        is_included = (times[1:] > begin_seconds) & (times[:-1] < end_seconds)
        peaks.append((numpy.diff(counters[:, 8:], axis=0) * 8e-6 / numpy.diff(times)[:, None])[is_included].max(axis=0, initial=0))
        available_mib.append(min(sample["available_mib"] for sample in summary["host_samples"]))
    by_host = numpy.array(cpu_seconds)
    busy_shares = 1 - by_host[:, 3:5].sum(axis=1) / numpy.maximum(1e-9, by_host.sum(axis=1))
    sent_mbit, loopback_mbit = numpy.max(peaks, axis=0).round(1).tolist()
    return {"begin_seconds": round(begin_seconds, 1), "end_seconds": round(end_seconds, 1),
            "shares": {state: round(by_host[:, columns].sum() / max(1e-9, by_host.sum()), 4) for state, columns in CPU_STATES.items()},
            "busiest_host_share": round(busy_shares.max(), 4), "peak_sent_mbit_s": sent_mbit, "peak_loopback_mbit_s": loopback_mbit, "least_available_mib": min(available_mib)}


def sum_counts(summaries: list[Json], key: str) -> Json:
    """Returns the sums of the hosts' mappings under key, largest first."""
    return {name: round(count, 1) for name, count in sum((collections.Counter(summary[key]) for summary in summaries), collections.Counter()).most_common()}
