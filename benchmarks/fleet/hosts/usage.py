"""Samples a host's CPUs, memory and network, and adds up the CPU time of its programs."""

import collections
import contextlib
import os
import re
import time
from pathlib import Path

from common import Json

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PROGRAMS_BY_ARGUMENT = {"agent": "agents", "server": "nodes"}
PROGRAMS_BY_EXECUTABLE = {"instance": "instances", "lumen-state-holder": "holders", "machine_init": "inits"}


def sample_host(cpus: set[int]) -> Json:
    """Returns counters. cpu_seconds has the first 8 columns of /proc/stat, summed over cpus."""
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines() if re.match(r"cpu\d", line)]
    ticks = [sum(int(row[column]) for row in rows if int(row[0][3:]) in cpus) for column in range(1, 9)]
    links = {name.strip(): fields.split() for name, fields in (line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])}
    return {"cpu_seconds": [count / TICKS_PER_SECOND for count in ticks],
            "available_mib": int(re.search(r"MemAvailable:\s+(\d+)", Path("/proc/meminfo").read_text())[1]) >> 10,
            "loopback_bytes": int(links.pop("lo")[8]), "sent_bytes": sum(int(fields[8]) for fields in links.values())}


def list_pids() -> list[int]:
    """Returns the other processes of this PID namespace."""
    return [int(name) for name in os.listdir("/proc") if name.isdigit() and int(name) != os.getpid()]


def get_program(pid: int) -> str:
    executable, first_argument, *_ = Path(f"/proc/{pid}/cmdline").read_text().split("\0") + [""]
    name = os.path.basename(executable)
    return PROGRAMS_BY_ARGUMENT.get(first_argument, "other") if name == "lumend" else PROGRAMS_BY_EXECUTABLE.get(name, "other")


def sum_cpu_seconds() -> dict[str, float]:
    """Returns the CPU time of all other processes of this PID namespace by program, and that of their reaped children as `exited`."""
    seconds = collections.Counter()
    for pid in list_pids():
        with contextlib.suppress(OSError):  # The process has exited.
            # This is clock_getcpuclockid. /proc counts whole ticks, which would round most instances to 0.
            own_seconds = time.clock_gettime(~pid << 3 | 2)
            seconds[get_program(pid)] += own_seconds
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
            seconds["exited"] += (int(fields[13]) + int(fields[14])) / TICKS_PER_SECOND
    return dict(seconds)
