"""A cluster of hosts, with its clients and its record."""

import concurrent.futures
import subprocess
import tempfile
import threading

import history
import record
import region
from testbed import boot, commands, daemon, disk, lookups, namespaces, network, supervisors


class Cluster:
    """The cluster of one run, which takes over the calling process's network and mounts.

    A scenario sets `region` and `has_scheduler` before `create_hosts`. The hosts end with this process.
    """

    def __init__(self, lumen, lumend, output_directory, declarations):
        namespaces.isolate_process()
        network.create_router()
        self.lumend = str(lumend)
        self.region = declarations
        self.has_scheduler = False
        # The machines on which, from their next boot, the normal scheduler runs without `lumen gate`.
        self.ungated_machines = []
        # The (service, machine) pairs that neither the normal scheduler nor a gated service's supervisor starts.
        self.retired_instances = set()
        self.record = record.RecordWriter(output_directory / record.EVENTS_FILE)
        self.lookup_record = record.RecordWriter(output_directory / record.LOOKUPS_FILE)
        self.boots, self.daemons, self.lookup_clients = {}, {}, {}
        # The images are in memory, so that concurrent runs do not delay each other's syncs.
        self._image_directory = output_directory / "images"
        self._image_directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", self._image_directory], check=True)
        self.operator = commands.Operator(str(lumen), self._image_directory / "cluster", self.record)
        self._log_files = {host: open(output_directory / f"{host}.log", "ab") for host in region.HOSTS}
        self._reader = record.RecordReader(self.record.path)
        self._history = history.History()
        self._history_lock = threading.Lock()
        self._writes_stopped = threading.Event()
        self._writer = threading.Thread(target=self.operator.send_writes, args=(self._writes_stopped,), daemon=True)

    def create_hosts(self):
        """Creates the cluster, and a disk with each host's data directory. No host has power yet."""
        self.operator.create_cluster(self.region)
        for host in region.NODES + self.region.machines:
            self.install_disk(host)
        self._writer.start()

    def install_disk(self, host):
        """Gives `host`, which has no power, a new disk with the data directory that the operator has written for it."""
        image_path = self._image_directory / f"{host}.img"
        image_path.unlink(missing_ok=True)
        with tempfile.TemporaryDirectory(dir=self._image_directory) as content_directory:
            (self.operator.cluster_directory / ("nodes" if host in region.NODES else "machines") / host).rename(f"{content_directory}/lumen")
            disk.create_image(image_path, content_directory)

    def _boot_host(self, host):
        new_boot = boot.Boot(host, self._image_directory / f"{host}.img", self._log_files[host])
        self.record.write_event("power_on", host=host, boot_id=new_boot.boot_id)
        network.connect_host(new_boot)
        self.daemons[host] = daemon.Daemon(new_boot, self.lumend, self.record)
        if host in region.MACHINES:
            self.lookup_clients[host] = lookups.LookupClient(self, new_boot)
            supervisors.start_supervisors(self, new_boot)
        self.boots[host] = new_boot

    def restore_power(self, hosts):
        """Boots `hosts` together."""
        with concurrent.futures.ThreadPoolExecutor(len(hosts)) as executor:
            list(executor.map(self._boot_host, hosts))

    def cut_power(self, hosts):
        """Cuts the power of those of `hosts` that have it."""
        boots = {host: self.boots.pop(host) for host in hosts if host in self.boots}
        network.disable_links(boots)
        for host, ended_boot in boots.items():
            ended_boot.cut_power()
            self.record.write_event("power_off", host=host, boot_id=ended_boot.boot_id)
        network.delete_links(boots)
        for ended_boot in boots.values():
            ended_boot.release_resources()

    def read_history(self):
        """Returns the History of the run so far, without the lookups."""
        with self._history_lock:
            self._history.add_events(self._reader.read_events())
        return self._history

    def list_processes(self, service=None, machine=None):
        """Returns the running processes of instances, optionally of one service or machine."""
        return [process for process in self.read_history().processes
                if process.end_time == history.NEVER and service in (None, process.service) and machine in (None, process.machine)]

    def finish_record(self):
        """Ends the operator's writes, and records which of them the ledger holds."""
        self._writes_stopped.set()
        self._writer.join()
        self.operator.record_ledger_events()
