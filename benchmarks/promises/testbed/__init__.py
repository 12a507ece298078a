"""Runs a cluster of the `lumen` binary on hosts made of namespaces, with its clients and its faults."""
