#!/usr/bin/env python3
"""Prints the manifest of a drill across hosts: one ledger node, one power domain and one machine on each.

Usage: generate-hosts.py ADDRESS ADDRESS ADDRESS [ADDRESS...]
The first three hosts run the ledger. Instances are sleeping processes, in layers that take about 2 minutes in all.
"""

import json
import sys

LAYER_COUNT = 30
SERVICES_PER_LAYER = 4
LEDGER_SIZE = 3

addresses = sys.argv[1:]
if len(addresses) < LEDGER_SIZE:
    sys.exit(__doc__)
hosts = [{"name": f"m{number}", "address": address, "domain": f"pd-{number}"} for number, address in enumerate(addresses, 1)]


def build_service(layer, index):
    return {
        "name": f"s{layer}-{index}",
        "machines": [host["name"] for host in hosts],
        "min_ready": len(hosts) // 2 + 1,
        "depends_on": [f"s{layer - 1}-{(index + step) % SERVICES_PER_LAYER}" for step in (0, 1) if layer > 0],
        "start_watts": 100,
        "start_estimate": "2s",
        "command": ["sleep", "3600"],
        "probe": {"running": f"{1000 + 500 * index}ms"},
    }


manifest = {
    "version": 1,
    "region": "hosts",
    "orchestrator": {"nodes": [{"name": f"ledger-{number}", "address": address} for number, address in enumerate(addresses[:LEDGER_SIZE], 1)]},
    "domains": [{"name": "site", "budget_watts": 250 * len(hosts)}] + [{"name": host["domain"], "parent": "site", "budget_watts": 300} for host in hosts],
    "machines": hosts,
    "services": [build_service(layer, index) for layer in range(LAYER_COUNT) for index in range(SERVICES_PER_LAYER)],
}
json.dump(manifest, sys.stdout, indent=1)
