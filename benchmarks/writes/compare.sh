#!/bin/bash
# Usage: compare.sh LUMEN_BINARY [ROUND_COUNT]
# Alternates etcd, Consul and Lumen, each at rates around its limit. See sweep.sh for what it needs.
set -eu
lumen=$1 directory=$(dirname "$0")
for _ in $(seq "${2:-3}"); do
	# An overloaded system ends its sweep with missing records.
	"$directory/sweep.sh" etcd 3s ${ETCD_LOADS:-1024:75000 1024:100000 1024:125000 2048:150000} || true
	"$directory/sweep.sh" consul 3s ${CONSUL_LOADS:-64:30000 64:50000} || true
	for load in ${LUMEN_LOADS:-2000:1000000 2000:1250000}; do
		machine_count=${load%:*} rate=${load#*:}
		echo "lumen, $machine_count machines:"
		# Each instance reports once, so 3 s at a high rate need more than the full region's instances.
		instance_count=$((3 * rate > 2100000 ? 3 * rate : 2100000))
		"$lumen" bench --machines "$machine_count" --instances "$instance_count" --rate "$rate" --duration 3s --lookups 0 --copies 1
	done
done
