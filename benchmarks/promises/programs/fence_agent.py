"""A mock fence agent with the ClusterLabs interface: fence_agent.py EVENTS_FILE.

It reads the machines' power, and its own mode, from the record. Every mode but `working` and `delayed` is a defect that proves nothing.
"""

import json
import sys
import time

# The output and exit status of each defective mode, whatever the power is.
DEFECTS = {"usage_error": ("usage: fence_agent", 2), "wrong_status": ("Status: OFF", 1), "hung": ("", 1)}


def read_state(path, machine):
    """Returns the agent's mode, and whether `machine` has power."""
    mode, has_power = "working", False
    with open(path) as lines:
        for event in (json.loads(line) for line in lines if line.endswith("\n")):
            if event["kind"] == "fence_mode":
                mode = event["mode"]
            elif event["kind"] in ("power_on", "power_off") and event["host"] == machine:
                has_power = event["kind"] == "power_on"
    return mode, has_power


def main():
    path = sys.argv[1]
    options = dict(line.strip().split("=", 1) for line in sys.stdin if "=" in line)
    machine = options["nodename"]
    mode, has_power = read_state(path, machine)
    event = {"kind": "fence_call", "time": time.clock_gettime(time.CLOCK_BOOTTIME), "action": options["action"], "machine": machine, "mode": mode}
    with open(path, "a") as record:
        record.write(json.dumps(event) + "\n")
    # `delayed` then reports a reading that may no longer be true.
    while mode in ("hung", "delayed") and read_state(path, machine)[0] == mode:
        time.sleep(0.5)
    output, status = DEFECTS.get(mode, ("Status: ON", 0) if has_power else ("Status: OFF", 2))
    print(output)
    sys.exit(status)


main()
