"""Samples whether a host's agents answer a lookup at once, from a fresh view."""

import contextlib
import http.client
import math
import random
import time
from concurrent.futures import ThreadPoolExecutor

from common import Json

DISCOVERY_PORT = 7480
INTERVAL_SECONDS, TIMEOUT_SECONDS = 0.05, 1
REGISTRATION_SECONDS = 10


class LookupSampler:
    """A lookup counts from REGISTRATION_SECONDS after the machine's boot, once its service has had an answer with an instance on this host.

    Before that, a refusal is correct: the agent is not registered, or all of the service's records are from before the power cut.
    """

    def __init__(self, epoch: float, machines: list[Json]) -> None:
        self.epoch = epoch
        self.machines = [machine for machine in machines if machine["sampled_service"]]
        self.listed_services: set[str] = set()
        self.samples: list[tuple[float, int]] = []  # seconds and HTTP status, which is 0 without an answer

    def look_up(self, machine: Json) -> None:
        service, seconds, status = machine["sampled_service"], time.time() - self.epoch, 0
        is_counted = service in self.listed_services
        connection = http.client.HTTPConnection(machine["address"], DISCOVERY_PORT, timeout=TIMEOUT_SECONDS)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", f"/v1/services/{service}?limit=1&wait=0s")
            response = connection.getresponse()
            if b'"index"' in response.read():
                self.listed_services.add(service)
            status = response.status
        if is_counted:
            self.samples.append((round(seconds, 2), status))

    def run(self) -> None:
        # One thread for each lookup in flight: slow answers must not thin out the samples.
        executor = ThreadPoolExecutor(2 * round(TIMEOUT_SECONDS / INTERVAL_SECONDS))
        while self.machines:
            machine = random.choice(self.machines)
            if time.time() > machine.get("boot_time", math.inf) + REGISTRATION_SECONDS:
                executor.submit(self.look_up, machine)
            time.sleep(INTERVAL_SECONDS)
