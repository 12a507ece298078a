#!/usr/bin/env python3
"""Runs a command in a network namespace whose loopback traffic shares one link. Needs root, ip and tc.

The link is a single FIFO queue, so it ignores the priority of packets.
Usage: saturate.py MBIT_PER_SECOND COMPETING_FLOW_COUNT COMMAND...
"""
import ctypes
import os
import socket
import subprocess
import sys
import threading

BLOCK_BYTES = 1 << 16
CLONE_NEWNET = 0x40000000


def send_blocks(connection):
    while True:
        connection.sendall(bytes(BLOCK_BYTES))


def discard_blocks(connection):
    while connection.recv(BLOCK_BYTES):
        pass


def start_flows(flow_count):
    """Starts TCP flows that take all the bandwidth that they can get, as image pulls do."""
    listener = socket.create_server(("127.0.0.1", 0))
    for _ in range(flow_count):
        sender = socket.socket()
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        sender.connect(listener.getsockname())
        threading.Thread(target=send_blocks, args=(sender,), daemon=True).start()
        threading.Thread(target=discard_blocks, args=(listener.accept()[0],), daemon=True).start()


def main():
    rate, flow_count, command = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        sys.exit(f"unshare(CLONE_NEWNET): {os.strerror(ctypes.get_errno())}")
    subprocess.run("ip link set lo up".split(), check=True)
    subprocess.run(f"tc qdisc add dev lo root tbf rate {rate}mbit burst 1mb latency 50ms".split(), check=True)
    start_flows(flow_count)
    status = subprocess.run(command, check=False).returncode
    subprocess.run("tc -s qdisc show dev lo".split(), stdout=sys.stderr, check=True)
    sys.exit(status)


main()
