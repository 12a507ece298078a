#!/bin/bash
# Runs lumen bench, confines its ledger nodes to some CPUs when the load begins, and 10 s later stops them all for 5 s.
#
# Usage: overload.sh LUMEN_BINARY NODE_CPU_LIST BENCH_FLAG...
set -euo pipefail
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
"$1" bench --dir "$work/cluster" --profile "${@:3}" &
bench=$!

# Profiles begin with the load, and the nodes are the first processes.
until [[ -e $work/cluster/node-1.pprof ]]; do kill -0 "$bench"; sleep 0.2; done
directories=("$work"/cluster/nodes/*)
mapfile -t nodes < <(pgrep -P "$bench" | head -n "${#directories[@]}")
for node in "${nodes[@]}"; do taskset --all-tasks --pid --cpu-list "$2" "$node" >/dev/null; done
sleep 10
kill -STOP "${nodes[@]}"
sleep 5
kill -CONT "${nodes[@]}"
wait "$bench"
