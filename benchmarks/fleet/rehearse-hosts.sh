#!/usr/bin/env bash
# Plays the README's steps for many hosts on this one, as root. Each host is a network namespace on a private bridge.
# Usage: rehearse-hosts.sh BUILD REGION WORK MACHINE_HOST_COUNT [OPTION OF prepare.py]...
set -euo pipefail
(($# >= 4)) || { sed -n 's/^# Usage/usage/p' "$0" >&2; exit 2; }
[[ ${IS_ISOLATED:-} ]] || IS_ISOLATED=1 exec unshare --net --mount "$0" "$@"
scripts=$(dirname "$0") work=$3 bundle=$3/bundle machine_host_count=$4

"$scripts/prepare.py" "$1" "$2" "$work" "${@:5}"
ledger_host_count=$(find "$work/cluster/nodes" -mindepth 1 -maxdepth 1 | wc -l)
"$scripts/pack.py" "$work" --ledger-addresses "$(seq -s, -f 10.9.1.%g "$ledger_host_count")" --machine-addresses "$(seq -s, -f 10.9.2.%g "$machine_host_count")"

namespaces=$work/namespaces
mkdir "$namespaces"
ip link add bridge up type bridge
ip address add 10.9.0.1/16 dev bridge
hosts=()
add_host() {
  touch "$namespaces/$1"
  unshare --net="$namespaces/$1" ip link set lo up
  ip link add "$1" up master bridge type veth peer name eth0 netns "$namespaces/$1"
  nsenter --net="$namespaces/$1" sh -c "ip address add $2/16 dev eth0 && ip link set eth0 up"
  "$scripts/host.py" install "$bundle" "$1" "$work/data/$1"
  hosts+=("$1")
}
for index in $(seq "$ledger_host_count"); do add_host "ledger-$((index - 1))" "10.9.1.$index"; done
for index in $(seq "$machine_host_count"); do add_host "machines-$((index - 1))" "10.9.2.$index"; done

trap 'jobs -pr | xargs -r kill; wait' EXIT
start_hosts() {
  epoch=$(($(date +%s) + 4))
  for host in "${hosts[@]}"; do nsenter --net="$namespaces/$host" "$scripts/host.py" run "$bundle" "$host" "$work/data/$host" --epoch "$epoch" "$@" & done
}
stop_hosts() {
  for host in "${hosts[@]}"; do "$scripts/host.py" stop "$work/data/$host" & done
  wait
}
start_hosts --instant
"$scripts/operate.py" "$bundle" --epoch "$epoch" --power-cut-share 0.85 --timeout 300
stop_hosts
start_hosts --output "$work/results"
"$scripts/operate.py" "$bundle" --epoch "$epoch" --output "$work/results" --timeout 600
stop_hosts
"$scripts/analyze.py" "$work" "$work/results" --json "$work/figures.json"
