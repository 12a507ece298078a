"""Limits a host's link with tc, and fills it with other traffic."""

import contextlib
import socket
import threading

from testbed import network

# A FIFO queue without priorities, so that Lumen's packets wait and are dropped like all others.
_QUEUE = "root tbf rate 4mbit burst 16kb latency 200ms"
_FLOW_COUNT = 16
_BLOCK = bytes(65536)


def _transfer_blocks(transfer_block):
    with contextlib.suppress(OSError):
        while transfer_block():
            pass


def _start_flow(sender, receiver):
    # Cubic keeps the queue full, whatever the kernel's default is.
    sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    for transfer_block in (lambda: sender.send(_BLOCK), lambda: receiver.recv(len(_BLOCK), socket.MSG_WAITALL)):
        threading.Thread(target=_transfer_blocks, args=(transfer_block,), daemon=True).start()


def _close_connection(connection):
    with connection, contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def fill_link(boot):
    """Limits both directions of the host's link, and saturates each with TCP flows."""
    with contextlib.ExitStack() as stack:
        network.run_batch("tc", [f"qdisc add dev {boot.host} {_QUEUE}"])
        stack.callback(network.run_batch, "tc", [f"qdisc delete dev {boot.host} root"])
        boot.call_inside(lambda: network.run_batch("tc", [f"qdisc add dev {network.HOST_INTERFACE} {_QUEUE}"]))
        stack.callback(boot.call_inside, lambda: network.run_batch("tc", [f"qdisc delete dev {network.HOST_INTERFACE} root"]))
        listener = stack.enter_context(socket.create_server((network.ROUTER_ADDRESS, 0)))
        flows = []
        for flow_index in range(2 * _FLOW_COUNT):
            host_end = boot.call_inside(socket.socket)
            host_end.connect(listener.getsockname())
            router_end, _ = listener.accept()
            stack.callback(_close_connection, host_end)
            stack.callback(_close_connection, router_end)
            flows.append((host_end, router_end) if flow_index % 2 else (router_end, host_end))
        for sender, receiver in flows:
            _start_flow(sender, receiver)
        yield


@contextlib.contextmanager
def starve_link(boot):
    """Delivers only packets with DSCP CS5 to the host, as a switch with strict priorities and no capacity left does."""
    device = f"dev {boot.host}"
    network.run_batch("tc", [
        f"qdisc add {device} root handle 1: htb default 2",
        f"class add {device} parent 1: classid 1:1 htb rate 10mbit",
        f"class add {device} parent 1: classid 1:2 htb rate 10mbit",
        f"qdisc add {device} parent 1:2 bfifo limit 1",
        f"filter add {device} parent 1: protocol ip priority 1 u32 match ip dsfield 0xa0 0xfc flowid 1:1",
        f"filter add {device} parent 1: protocol arp priority 2 u32 match u32 0 0 flowid 1:1"])
    try:
        yield
    finally:
        network.run_batch("tc", [f"qdisc delete {device} root"])
