#!/bin/bash
# Compares the lookups per second of one Lumen agent, CoreDNS and one Consul agent: the same answers
# on the same cores. Needs coredns and consul on PATH.
#
# PROFILE_DIRECTORY receives a perf profile of each saturated server.
# Usage: compare.sh [LUMEN_BINARY...]   (absolute paths; the default is a build of this checkout)
source "$(dirname "$0")/processes.sh"
: "${SERVER_CORES:=2}" "${SERVICES:=500}" "${SIZES:=3 5 8 2 16 3 32}" "${DURATION:=3s}" "${ROUNDS:=3}"
: "${COREDNS_PLUGINS:=hosts file file+cache}"
server_cpus=0-$((SERVER_CORES - 1))
build_program benchmarks/lookups
if (($# == 0)); then build_program cmd/lumen && set -- "$work/lumen"; fi
generator_cpus=$SERVER_CORES-$(($(nproc) / 2))
taskset -pc "$(($(nproc) * 3 / 4))-$(($(nproc) - 1))" $$ >/dev/null
cd "$work"

block=127.$((RANDOM % 100 + 100)).$((RANDOM % 256))
address=$block.1
machine_count=$(tr ' ' '\n' <<<"$SIZES" | sort -n | tail -1)
awk -v services="$SERVICES" -v sizes="$SIZES" -v machines="$machine_count" -v block="$block" 'BEGIN {
  size_count = split(sizes, size)
  for (s = 0; s < services; s++) for (i = 0; i < size[s % size_count + 1]; i++) {
    m = (s + i) % machines + 1
    printf "service-%d,m%d,%s.%d,%d\n", s, m, block, m, 10000 + s
  }
}' >expected.csv

start_lumen_cluster() {
  { echo service,machine,port && cut -d, -f1,2,4 expected.csv; } >instances.csv
  {
    echo "version: 1"
    echo "instances_file: instances.csv"
    echo "orchestrator: {nodes: [{name: ledger, address: $block.200}]}"
    echo "domains: [{name: site, budget_watts: 1000000}]"
    echo "machines:"
    for m in $(seq "$machine_count"); do echo "  - {name: m$m, address: $block.$m, domain: site}"; done
    echo "services:"
    for s in $(seq 0 $((SERVICES - 1))); do echo "  - {name: service-$s, $instance_fields}"; done
  } >region.yaml
  "$1" init region.yaml --output cluster >/dev/null
  start_process "$1" server cluster/nodes/ledger
  for m in $(seq 2 "$machine_count"); do start_process "$1" agent "cluster/machines/m$m" --discovery-address "$block.$m"; done
}

consul_flags=(-log-level err -hcl 'disable_update_check = true')
start_consul_server() {
  local url=http://$block.201:8500
  start_process consul agent -dev -node server -bind "$block.201" -client "$block.201" "${consul_flags[@]}"
  until curl -s --noproxy '*' "$url/v1/status/leader" | grep -q 8300; do kill -0 $! && sleep 0.2 || exit; done
  awk -F, -v url="$url" '{
    if (NR > 1) print "next"
    printf "url %s/v1/catalog/register\nnoproxy *\nfail\nrequest PUT\n", url
    printf "data {\"Node\":\"%s\",\"Address\":\"%s\",\"Service\":{\"Service\":\"%s\",\"Port\":%d}}\n", $2, $3, $1, $4
  }' expected.csv | curl -sS --config - >/dev/null
}

write_corefile() {
  awk -F, '{print $3, $1 ".service.lumen"}' expected.csv >hosts
  { echo 'lumen. 60 SOA ns.lumen. root.lumen. 1 60 60 60 60' && awk '{print $2 ". 60 A", $1}' hosts; } >zone
  echo "lumen:7453 {"
  echo "bind $address"
  case $1 in
    hosts*) printf 'hosts hosts {\nreload 0\nno_reverse\n}\n' ;;
    file*) echo "file zone" ;;
  esac
  if [[ $1 == *+cache ]]; then echo "cache 5"; fi
  echo "}"
} >Corefile

start_measured_server() {
  start_process taskset -c "$server_cpus" "$@"
  server=$!
}
stop_measured_server() { kill "$server" && wait "$server" || true; }
measure_endpoint() {
  printf '%-20s' "$1"
  taskset -c "$generator_cpus" ./lookups -protocol "$2" -endpoint "$address:$3" -pid "$server" -instances expected.csv -duration "$DURATION" \
    -profile "${PROFILE_DIRECTORY:+$PROFILE_DIRECTORY/${1// /-}.perf}"
}

start_lumen_cluster "$1"
start_consul_server
for _ in $(seq "$ROUNDS"); do
  for binary; do
    start_measured_server "$binary" agent cluster/machines/m1 --discovery-address "$address"
    measure_endpoint "${binary##*/} DNS" dns 7453
    measure_endpoint "${binary##*/} HTTP" lumen 7480
    stop_measured_server
  done
  start_measured_server ./lookups -serve -endpoint "$address:7453"
  measure_endpoint "UDP echo" echo 7453
  stop_measured_server
  for plugins in $COREDNS_PLUGINS; do
    write_corefile "$plugins"
    start_measured_server coredns -quiet -conf Corefile
    measure_endpoint "CoreDNS $plugins" dns 7453
    stop_measured_server
  done
  start_measured_server consul agent -node client -data-dir consul -bind "$address" -client "$address" -join "$block.201" "${consul_flags[@]}"
  measure_endpoint "Consul HTTP" consul 8500
  stop_measured_server
done
