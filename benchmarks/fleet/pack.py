#!/usr/bin/python3
"""Creates the cluster of a prepared WORK for the given hosts, and completes WORK/bundle. It can be repeated with other addresses."""

import argparse
import ipaddress

from common import check_requirements, run_main
from options import parse_path
from setup.placement import pack_fleet


def parse_addresses(text: str) -> list[str]:
    return [str(ipaddress.IPv4Address(address)) for address in text.split(",")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=parse_path, help="output of prepare.py")
    parser.add_argument("--ledger-addresses", type=parse_addresses, required=True, metavar="LIST", help="IPv4 addresses of ledger-0, ledger-1, ...")
    parser.add_argument("--machine-addresses", type=parse_addresses, required=True, metavar="LIST", help="IPv4 addresses of machines-0, machines-1, ...")
    arguments = parser.parse_args()
    addresses = arguments.ledger_addresses + arguments.machine_addresses
    if len(set(addresses)) < len(addresses):
        parser.error("each host needs an address of its own")
    check_requirements(programs=["tar"])
    print(f"packed {len(pack_fleet(arguments.work, arguments.ledger_addresses, arguments.machine_addresses))} hosts into {arguments.work / 'bundle'}")


if __name__ == "__main__":
    run_main(main)
