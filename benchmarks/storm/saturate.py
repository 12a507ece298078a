#!/usr/bin/env python3
"""Runs a command in a network namespace whose loopback traffic shares one link. Needs root, ip and tc.

The link is a single FIFO queue, so it ignores the priority of packets.
Usage: saturate.py MBIT_PER_SECOND COMPETING_FLOW_COUNT COMMAND...
"""
import subprocess
import sys

from links import connect_flows, enter_namespace, run_command, start_flows

rate, flow_count, command = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
enter_namespace()
run_command(f"tc qdisc add dev lo root tbf rate {rate}mbit burst 1mb latency 50ms")
start_flows(connect_flows([("127.0.0.1", "127.0.0.1")] * flow_count))
status = subprocess.run(command, check=False).returncode
sys.stderr.write(run_command("tc -s qdisc show dev lo"))
sys.exit(status)
