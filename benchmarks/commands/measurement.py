"""Times commands and HTTP requests, and prints one CSV row for each."""
import csv
import http.client
import os
import pathlib
import re
import ssl
import statistics
import subprocess
import sys
import threading
import time

# The rooflines' constants, for one core. They are round figures, not measurements of this host.
PARSE_BYTES_PER_SECOND = 500e6
SCAN_SECONDS_PER_INSTANCE = 24 / 10e9  # a placement and a record, at 10 GB/s
EVENT_SECONDS_PER_INSTANCE = 3 * 100e-9  # grant, ready and warm, with a cache miss each
HANDSHAKE_SECONDS = 1.4e-3  # both ends
FILE_SECONDS = 20e-6  # to create one

MAX_REPEATED_SECONDS = 10


def wait_until(condition, timeout_seconds=900, interval_seconds=0.05):
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {timeout_seconds} s")
        time.sleep(interval_seconds)
    return result


def send_request(endpoint, path, credential_directory=None):
    """Returns the status and the body of a GET. Without credential_directory it uses plain HTTP."""
    connection = http.client.HTTPConnection(endpoint)
    if credential_directory:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.load_verify_locations(f"{credential_directory}/ca.pem")
        context.load_cert_chain(f"{credential_directory}/certificate.pem", f"{credential_directory}/key.pem")
        connection = http.client.HTTPSConnection(endpoint, context=context)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read()
    except OSError as error:
        return 0, str(error).encode()
    finally:
        connection.close()


def read_peak_mebibytes(pids):
    return max((int(re.search(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text())[1]) >> 10 for pid in pids), default="")


def reset_peak_memory(pid):
    pathlib.Path(f"/proc/{pid}/clear_refs").write_text("5")


class Timer:
    def __init__(self, lumen, timeout_seconds):
        self.lumen, self.timeout_seconds = lumen, timeout_seconds
        self.node_pids, self.agent_pids, self.failure_count = [], [], 0
        self.writer = csv.writer(sys.stdout, lineterminator="\n")
        self.writer.writerow("operation runs median_s max_s cpu_s peak_mib node_peak_mib agent_peak_mib target roofline_s failure".split())

    def time_action(self, name, roofline_seconds, action, target="none stated", repeats=1, delay_seconds=0):
        """action returns its resource usage or None, and its failure or "". A slow one is not repeated."""
        for pid in self.node_pids + self.agent_pids:
            reset_peak_memory(pid)
        durations, failure = [], ""
        while len(durations) < repeats and sum(durations) < MAX_REPEATED_SECONDS and not failure:
            time.sleep(delay_seconds)
            start_time = time.monotonic()
            usage, failure = action()
            durations.append(time.monotonic() - start_time)
        self.failure_count += bool(failure)
        self.writer.writerow([
            name, len(durations), f"{statistics.median(durations):.3f}", f"{max(durations):.3f}",
            *([f"{usage.ru_utime + usage.ru_stime:.2f}", usage.ru_maxrss >> 10] if usage else ["", ""]),
            read_peak_mebibytes(self.node_pids), read_peak_mebibytes(self.agent_pids), target, f"{roofline_seconds:.2g}", failure,
        ])
        sys.stdout.flush()

    def time_command(self, name, roofline_seconds, arguments="", **options):
        """The command line is name, less a final remark in parentheses, and then arguments."""
        self.time_action(name, roofline_seconds, lambda: self.run_command(f"{name.split(' (')[0]} {arguments}"), **options)

    def run_command(self, arguments):
        reset_peak_memory("self")  # a child inherits it
        with open("stdout", "w") as output, open("stderr", "w") as errors:
            process = subprocess.Popen([self.lumen, *arguments.split()], stdin=subprocess.DEVNULL, stdout=output, stderr=errors)
        watchdog = threading.Timer(self.timeout_seconds, process.kill)
        watchdog.start()
        try:
            _, status, usage = os.wait4(process.pid, 0)
            process.returncode = os.waitstatus_to_exitcode(status)
        finally:
            watchdog.cancel()
            process.kill()
        # Exit status 1 reports findings, such as a silent machine.
        return usage, "" if process.returncode in (0, 1) else f"exit {process.returncode}: " + " ".join(pathlib.Path("stderr").read_text()[-200:].split())

    def time_request(self, name, roofline_seconds, *request, **options):
        def send():
            status, body = send_request(*request)
            return None, "" if status == 200 else f"status {status}: {body[:200].decode().strip()}"
        self.time_action(name, roofline_seconds, send, repeats=3, **options)
