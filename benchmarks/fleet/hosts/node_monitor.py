"""Samples the counters of this host's ledger node, and freezes it if it leads when the grants reach a given count."""

import http.client
import os
import re
import signal
import ssl
import time
from pathlib import Path

from common import Json
from hosts.usage import get_program, list_pids

METRIC_PATTERN = re.compile(r"^lumen_ledger_(ready|leader|term|commit_index|grants_total|suspensions_total) (\S+)$", re.MULTILINE)
INTERVAL_SECONDS, FAILOVER_INTERVAL_SECONDS = 1, 0.1
# A node's counters include the log that it replays. For the freeze, grants count from this long after it has a leader.
REPLAY_SECONDS = 2


class NodeMonitor:
    def __init__(self, bundle: Path, endpoint: str, epoch: float, has_used_disk: bool, freeze_grant_count: float | None) -> None:
        context = ssl.create_default_context(cafile=bundle / "operator/ca.pem")
        context.load_cert_chain(bundle / "operator/certificate.pem", bundle / "operator/key.pem")
        self.connection = http.client.HTTPSConnection(endpoint, context=context, timeout=10)
        self.epoch, self.has_used_disk, self.freeze_grant_count = epoch, has_used_disk, freeze_grant_count
        self.samples: list[Json] = []
        self.freeze_seconds: float | None = None

    def read_metrics(self) -> Json:
        """Returns no metric while the node does not answer."""
        try:
            self.connection.request("GET", "/metrics")
            return {name: int(float(value)) for name, value in METRIC_PATTERN.findall(self.connection.getresponse().read().decode())}
        except (OSError, http.client.HTTPException):
            self.connection.close()
            return {}

    def freeze_node(self) -> None:
        """Like a power cut, and unlike SIGKILL, SIGSTOP closes no connection."""
        os.kill(next(pid for pid in list_pids() if get_program(pid) == "nodes"), signal.SIGSTOP)
        self.freeze_seconds = time.time() - self.epoch

    def run(self) -> None:
        while self.has_used_disk and not self.read_metrics().get("ready"):
            time.sleep(FAILOVER_INTERVAL_SECONDS)
        replayed_count, was_below_count = None if self.has_used_disk else 0, False
        while self.freeze_seconds is None:
            if metrics := self.read_metrics():
                self.samples.append(metrics | {"seconds": round(time.time() - self.epoch, 3)})
                if replayed_count is None and self.samples[-1]["seconds"] >= self.samples[0]["seconds"] + REPLAY_SECONDS:
                    replayed_count = metrics["grants_total"]
                if self.freeze_grant_count and replayed_count is not None:
                    # Only the node that leads when the count is crossed is frozen, and not its successor.
                    is_below_count = metrics["grants_total"] - replayed_count < self.freeze_grant_count
                    if metrics["leader"] and was_below_count and not is_below_count:
                        self.freeze_node()
                    was_below_count = is_below_count and metrics["leader"]
            time.sleep(FAILOVER_INTERVAL_SECONDS if self.freeze_grant_count else INTERVAL_SECONDS)
