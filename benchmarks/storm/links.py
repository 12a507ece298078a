"""A private network namespace, and flows that fill its links. Needs root, ip and tc."""
import ctypes
import os
import socket
import subprocess
import sys
import threading

BLOCK_BYTES = 1 << 16
CLONE_NEWNET = 0x40000000


def run_command(command):
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


def enter_namespace():
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        sys.exit(f"unshare(CLONE_NEWNET): {os.strerror(ctypes.get_errno())}")
    run_command("ip link set lo up")


def send_blocks(connection, stop_event):
    with connection:
        while not stop_event.is_set():
            connection.sendall(bytes(BLOCK_BYTES))


def discard_blocks(connection):
    with connection:
        while connection.recv(BLOCK_BYTES, socket.MSG_WAITALL):
            pass


def connect_flows(address_pairs):
    """Returns the sending and the receiving socket of a TCP flow for each source and destination."""
    flows = []
    for source, destination in address_pairs:
        with socket.create_server((destination, 0)) as listener:
            sender = socket.socket()
            sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
            # Otherwise hundreds of flows fill gigabytes of send buffers at their start, which starves the agents on this host.
            sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, BLOCK_BYTES)
            sender.bind((source, 0))
            sender.connect(listener.getsockname())
            flows.append((sender, listener.accept()[0]))
    return flows


def start_flows(flows):
    """Lets the flows take all the bandwidth that they can get, as image pulls do, until the returned event is set."""
    stop_event = threading.Event()
    for sender, receiver in flows:
        threading.Thread(target=send_blocks, args=(sender, stop_event), daemon=True).start()
        threading.Thread(target=discard_blocks, args=(receiver,), daemon=True).start()
    return stop_event
