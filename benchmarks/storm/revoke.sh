#!/bin/bash
# Times how long a revocation, and then the removal of a ledger node, take to reach every agent of a nearly idle region. 40,000 machines need about 16 cores and 30 GiB.
#
# Usage: revoke.sh LUMEN_BINARY MACHINE_COUNT
set -euo pipefail
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
"$1" bench --dir "$work/cluster" --profile --machines "$2" --instances $((10 * $2)) --lookups 0 --copies 1 --rate 100 --duration 1h &
bench=$!

# Profiles begin with the load.
until [[ -e $work/cluster/node-1.pprof ]]; do kill -0 "$bench"; sleep 0.2; done
export LUMEN_CONFIG=$work/cluster/operator.yaml
"$1" certificate issue user/viewer --ca "$work/cluster/ca" --output "$work/viewer" --reason benchmark >/dev/null
TIMEFORMAT='revocation: %1R s'
time "$1" certificate revoke user/viewer --reason benchmark

follower=node-1
if "$1" member list --json | grep -E '"leader": ?"node-1"' >/dev/null; then follower=node-2; fi
TIMEFORMAT='removal of a node: %1R s'
time {
	"$1" member remove "$follower" >/dev/null
	until "$1" member list --json | grep -E '"uninformed_machines": ?\[\]' >/dev/null; do kill -0 "$bench"; sleep 0.2; done
}
"$1" status | grep -i machines || true
