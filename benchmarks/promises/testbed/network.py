"""The network of a run. The harness's namespace is a router, with one link to each host."""

import collections
import pathlib
import re
import subprocess
import time

import region

ROUTER_ADDRESS = "192.0.2.254"
HOST_INTERFACE = "eth0"
_SAMPLE_SECONDS = 2


def run_batch(program, commands):
    """Runs `commands` of `ip` or `tc` in the calling thread's network namespace."""
    subprocess.run([program, "-batch", "-"], input="".join(f"{command}\n" for command in commands), text=True, check=True)


def create_router():
    """Makes this namespace forward packets. Those for a host without power vanish, without an ICMP error."""
    pathlib.Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    run_batch("ip", ["link set lo up", "route add blackhole default"])


def connect_host(boot):
    """Links the host of `boot` to the router, whose interface has the host's name."""
    address = region.ADDRESSES[boot.host]
    run_batch("ip", [f"link add name {boot.host} type veth peer name {HOST_INTERFACE} netns {boot.pid}", f"link set dev {boot.host} up",
                     f"address add {ROUTER_ADDRESS}/32 dev {boot.host}", f"route add {address}/32 dev {boot.host}"])
    commands = ["link set lo up", f"address add {address}/32 dev {HOST_INTERFACE}", f"link set {HOST_INTERFACE} up",
                f"route add default via {ROUTER_ADDRESS} dev {HOST_INTERFACE} onlink"]
    boot.call_inside(lambda: run_batch("ip", commands))


def disable_links(hosts):
    """Takes the links down, so that no peer sees a connection close when the hosts' processes end."""
    run_batch("ip", [f"link set dev {host} down" for host in hosts])


def delete_links(hosts):
    """Frees the interfaces' names for the next boot."""
    run_batch("ip", [f"link delete dev {host}" for host in hosts])


def change_blackholes(action, paths):
    """Adds or deletes, by `action`, rules that drop the packets of each (source, destination) pair of hosts."""
    run_batch("ip", [f"rule {action} from {region.ADDRESSES[source]} to {region.ADDRESSES[destination]} blackhole"
                     for source, destination in paths])


def _read_received_bytes(boot, port):
    """Returns the bytes that the host of `boot` has received from `port` of each other host, on its open connections."""
    command = ["ss", "--tcp", "--info", "--numeric", "--oneline", "state", "established", f"dport = :{port}"]
    listing = boot.call_inside(lambda: subprocess.run(command, check=True, capture_output=True, text=True).stdout)
    byte_counts = collections.Counter()
    for address, byte_count in re.findall(rf"([\d.]+):{port}\b.* bytes_received:(\d+)", listing):
        byte_counts[region.HOSTS_BY_ADDRESS[address]] += int(byte_count)
    return byte_counts


def measure_received_bytes(boots, port):
    """Returns, for each host of `boots`, a Counter of the bytes that arrive from `port` of each host within _SAMPLE_SECONDS."""
    initial_counts = {host: _read_received_bytes(boot, port) for host, boot in boots.items()}
    time.sleep(_SAMPLE_SECONDS)
    return {host: _read_received_bytes(boot, port) - initial_counts[host] for host, boot in boots.items()}
