"""The operator's commands."""

import itertools
import json
import subprocess
import time

import region

_RETRY_TIMEOUT_SECONDS = 60


class CommandError(Exception):
    """A command that should succeed did not."""


class Operator:
    """Runs `lumen` commands for the cluster in `cluster_directory`, and records them."""

    def __init__(self, lumen, cluster_directory, record):
        self._lumen = lumen
        self.cluster_directory = cluster_directory
        self._manifest_path = record.path.with_name("region.json")
        self._record = record

    def _execute_command(self, *arguments):
        return subprocess.run([self._lumen, *arguments], capture_output=True, text=True,
                              env={"LUMEN_CONFIG": str(self.cluster_directory / "operator.yaml")})

    def try_control(self, *arguments):
        """Runs a command that changes the cluster, and returns its result."""
        result = self._execute_command(*arguments, "--reason", "promise check")
        self._record.write_event("command", arguments=arguments, status=result.returncode, output=result.stdout + result.stderr)
        return result

    def run_control(self, *arguments):
        """Repeats a command until the cluster accepts it."""
        deadline = time.monotonic() + _RETRY_TIMEOUT_SECONDS
        result = self.try_control(*arguments)
        while result.returncode != 0:
            if time.monotonic() > deadline:
                raise CommandError(f"lumen {' '.join(arguments)}: {result.stderr}")
            time.sleep(1)
            result = self.try_control(*arguments)

    def read_json(self, *arguments):
        """Returns the output of a command that only reads, or an empty object if it has none."""
        return json.loads(self._execute_command(*arguments, "--json").stdout or "{}")

    def describe_status(self):
        """Returns the text of `lumen status`."""
        result = self._execute_command("status")
        return result.stdout + result.stderr

    def find_leader(self):
        """Returns the leader's entry of `lumen status`, once there is one."""
        deadline = time.monotonic() + _RETRY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            status = self.read_json("status")
            if status.get("progress"):
                return next(node for node in status["nodes"] if node["name"] == status["leader"])
            time.sleep(0.5)
        raise CommandError(f"lumen status: no leader within {_RETRY_TIMEOUT_SECONDS} s")

    def _write_manifest(self, declarations):
        self._manifest_path.write_text(json.dumps(declarations.build_manifest(self._record.path), indent=1))
        self._record.write_event("plan", **declarations.describe_plan())

    def create_cluster(self, declarations):
        """Runs `lumen init` for the Region `declarations`."""
        self._write_manifest(declarations)
        result = self._execute_command("init", self._manifest_path, "--allow-refused", "--output", self.cluster_directory)
        if result.returncode != 0:
            raise RuntimeError(f"lumen init: {result.stderr}")

    def provision_machine(self, machine, *flags):
        """Runs `lumen provision`."""
        result = self._execute_command("provision", machine, *flags)
        if result.returncode != 0:
            raise CommandError(f"lumen provision {machine}: {result.stderr}")

    def apply_plan(self, declarations, *flags):
        """Runs `lumen apply` for the Region `declarations`."""
        self._change_plan(declarations, "apply", str(self._manifest_path), *flags)

    def roll_back_plan(self, declarations, version, *flags):
        """Runs `lumen rollback` to a `version` that had the Region `declarations`."""
        self._change_plan(declarations, "rollback", str(version), *flags)

    def _change_plan(self, declarations, *arguments):
        self._write_manifest(declarations)
        self.run_control(*arguments, "--allow-refused", "--allow-removal")
        self._record.write_event("plan_active")

    def send_writes(self, stopped):
        """Writes a unique value each second until the event `stopped` is set, and records the acknowledgements."""
        for value in itertools.count(2):
            if stopped.wait(1):
                return
            reason = f"write {value}"
            result = self._execute_command("budget", "set", region.COUNTER_DOMAIN, str(value), "--reason", reason, "--timeout", "5s", "--json")
            if result.returncode == 0:
                self._record.write_event("write", reason=reason, ledger_index=json.loads(result.stdout)["ledger_index"])

    def record_ledger_events(self):
        """Records what `lumen events` lists."""
        self.find_leader()
        self._record.write_event("ledger_events", events=self.read_json("events")["events"])
