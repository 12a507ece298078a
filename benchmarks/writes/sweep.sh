#!/bin/bash
# Usage: sweep.sh etcd|consul DURATION BATCH:RATE...
# Starts 5 nodes on loopback, with synced logs under $TMPDIR, and offers each load to the leader.
# The system's binary must be in PATH, and this directory built with: go build -o writes .
set -eu
system=$1 duration=$2
shift 2
data_directory=$(mktemp -d)
block=127.250.$((RANDOM % 256))
pids=()
trap '{ kill -KILL "${pids[@]}"; wait; } 2>/dev/null || true; rm -rf "$data_directory"' EXIT

start_etcd() {
	local peers
	peers=$(for i in 1 2 3 4 5; do echo "n$i=http://$block.$i:2380"; done | paste -sd,)
	# The write-ahead log is synced before each acknowledgement, so rare backend commits lose nothing.
	exec etcd --name "n$1" --data-dir "$data_directory/$1" --initial-cluster "$peers" \
		--listen-peer-urls "http://$block.$1:2380" --initial-advertise-peer-urls "http://$block.$1:2380" \
		--listen-client-urls "http://$block.$1:2379" --advertise-client-urls "http://$block.$1:2379" \
		--max-txn-ops 4096 --quota-backend-bytes 8589934592 --backend-batch-limit "${BACKEND_BATCH_LIMIT:-1000000}" \
		--logger zap --log-level error
}

find_etcd_leader() {
	for i in 1 2 3 4 5; do
		curl -s -m 1 --noproxy '*' "http://$block.$i:2379/metrics" | grep -q '^etcd_server_is_leader 1' && echo "$block.$i:2379" && return
	done
}

start_consul() {
	exec consul agent -server -node "n$1" -data-dir "$data_directory/$1" -bind "$block.$1" -client "$block.$1" \
		-bootstrap-expect 5 -retry-join "$block.1" -retry-interval 200ms -log-level err \
		-hcl 'performance { raft_multiplier = 1 }' -hcl 'limits { http_max_conns_per_client = 4096 }' -hcl 'disable_update_check = true'
}

find_consul_leader() {
	curl -s -m 1 --noproxy '*' "http://$block.1:8500/v1/status/leader" | tr -d '"' | sed s/:8300/:8500/ | grep :8500
}

export GOGC=400
for node in 1 2 3 4 5; do
	"start_$system" "$node" >>"$data_directory/log" 2>&1 &
	pids+=($!)
done
until leader=$("find_${system}_leader"); do
	((SECONDS < 60)) || { tail "$data_directory/log" >&2; exit 1; }
	sleep 0.2
done
sleep 1
for load; do
	"$(dirname "$0")/writes" -system "$system" -endpoint "$leader" -duration "$duration" -batch "${load%:*}" -rate "${load#*:}"
done
