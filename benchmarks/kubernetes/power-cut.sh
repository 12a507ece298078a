#!/bin/bash
# Cuts the power of two real Kubernetes clusters, one with Lumen and one without, and times their recoveries in turn.
# Each has a control plane machine and 3 nodes, and runs application.py. It prints CSV, and fails if Lumen breaks
# the order or the budget, or if a pod is evicted.
#
# Needs root, Go, Python, openssl, etcd, the programs of Kubernetes 1.34, containerd, runc and the CNI plugins.
# Usage: [CNI_DIRECTORY=/usr/lib/cni] [MODES="lumen plain"] [LATE_SECONDS=0] power-cut.sh [RUN_COUNT]
# LATE_SECONDS delays one node. With 400, Kubernetes evicts its pods unless they have the tolerations of the policy.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/../..")
export here=$repository/benchmarks/kubernetes repository run_count=${1:-3} modes=${MODES:-lumen plain} start_limit=10
source "$repository/benchmarks/isolation.sh"
source "$here/cluster.sh"

# write_base_file declares what Lumen starts itself. With the default watts, the budget is a limit on concurrent starts.
write_base_file() {
  declare_component() {
    echo "  - {name: $1, command: [$here/component.sh, $work, '\${LUMEN_ADDRESS}', $1], env: {PATH: '$PATH', HOME: /run, TMPDIR: /run}, start_estimate: 3s, $2}"
  }
  cat <<END
version: 1
region: kubernetes
orchestrator: {nodes: [{name: ledger1, address: 10.200.0.1}, {name: ledger2, address: 10.200.0.2}, {name: ledger3, address: 10.200.0.3}]}
domains: [{name: site, budget_watts: $start_limit}]
machines:
  - {name: control, address: 10.200.0.10, domain: site}
$(for number in 1 2 3; do echo "  - {name: node$number, address: 10.200.0.$number, domain: site}"; done)
services:
END
  declare_component etcd "machines: [control], port: 2379, probe: {http: /health}"
  declare_component apiserver "machines: [control], depends_on: [etcd], probe: {exec: [kubectl, --kubeconfig, $work/kubeconfig, get, --raw, /readyz]}"
  declare_component controller-manager "machines: [control], depends_on: [apiserver], port: 10257"
  declare_component scheduler "machines: [control], depends_on: [apiserver], port: 10259"
  declare_component containerd "machines: [node1, node2, node3], probe: {exec: [ctr, version]}"
  declare_component kubelet "machines: [node1, node2, node3], depends_on: [apiserver, {service: containerd, scope: machine}], port: 10248, probe: {http: /healthz}"
}

# boot_machine MODE is the first process of a machine.
boot_machine() {
  local components=(etcd apiserver controller-manager scheduler) component
  if [[ $machine != control ]]; then
    components=(containerd kubelet)
    set_up_node 3
  fi
  if [[ $1 == plain ]]; then
    for component in "${components[@]}"; do run_forever "$here/component.sh" "$work" "$address" "$component" & done
  else
    mkdir /run/lumen
    if [[ $machine != control ]]; then run_forever lumend server "$work/cluster/nodes/ledger${machine#node}" & fi
    run_forever lumend agent "$work/cluster/machines/$machine" &
    lumend gate "$work/cluster/machines/$machine" & # the evidence that nothing else starts what Lumen does
  fi
  wait
}

# power_on_cluster MODE [SECONDS] powers node3 on that much later.
power_on_cluster() {
  rm -rf "$work/shared"
  mkdir "$work/shared"
  power_on control 10 "$work/$1/control" "boot_machine $1"
  for number in 1 2 3; do
    if ((number == 3)); then sleep "${2:-0}"; fi
    power_on "node$number" "$number" "$work/$1/node$number" "boot_machine $1"
  done
}

run_lumen() { lumen "$@" --config "$work/cluster/operator.yaml"; }

list_pods() { kubectl get pods -o custom-columns=:metadata.uid,:spec.nodeName,:metadata.deletionTimestamp --no-headers | sort; }

hand_over() { wait_until 120 run_lumen handover --reason "the region serves"; }

# install_application MODE leaves a cluster that was running normally when its power was cut.
install_application() {
  if [[ $1 == lumen ]]; then
    write_base_file >"$work/base.yaml"
    lumen init "$work/base.yaml" --output "$work/cluster" >/dev/null
  fi
  power_on_cluster "$1"
  wait_until 180 kubectl wait --for condition=Ready node/node{1,2,3}
  kubectl create namespace shop >/dev/null
  wait_until 60 kubectl get serviceaccount default
  if [[ $1 == lumen ]]; then
    hand_over
    kubectl apply -f "$repository/deploy/kubernetes/lumen-wait.yaml" >/dev/null
    kubectl label namespace shop lumen.example/gated=true >/dev/null
    wait_until 60 bash -c 'kubectl run test --image localhost/workload:1 --dry-run=server -o json | grep lumen-wait'
  fi
  for level in 0 1 2 3 4 5; do
    "$here/application.py" level $level | kubectl apply -f - >/dev/null
    wait_until 180 kubectl rollout status --watch --timeout 30s deployment,statefulset
  done
  list_pods >"$work/$1/pods"
  if [[ $1 == lumen ]]; then
    kubectl get nodes,pods --all-namespaces -o json >"$work/pods.json"
    if grep -q tolerationSeconds "$work/pods.json"; then echo "a pod would be evicted from a late node" >&2 && return 1; fi
    echo "service_defaults: {supervisor: kubelet}" >>"$work/base.yaml"
    lumen import kubernetes "$work/pods.json" --base "$work/base.yaml" >"$work/region.yaml"
    run_lumen apply "$work/region.yaml" --reason "the application" >/dev/null
    sleep 5 # for the agents to store the plan
  fi
  cut_power
}

# check_standby_start requires that a pod starts while the whole ledger is frozen, and prints how long its init container ran.
check_standby_start() {
  local servers
  servers=$(pgrep -f '^lumend server') # only this PID namespace is listed
  kill -STOP $servers
  sleep 6
  kubectl run standby --image localhost/workload:1 >/dev/null
  kubectl wait --for condition=Ready pod/standby --timeout 30s >/dev/null
  kubectl get pod standby -o jsonpath='# standby, no ledger: lumen-wait ran from {.status.initContainerStatuses[0].state.terminated.startedAt} to {.status.initContainerStatuses[0].state.terminated.finishedAt}{"\n"}'
  kubectl delete pod standby --grace-period 1 >/dev/null
  kill -CONT $servers
}

time_recovery() {
  local start_time=$EPOCHREALTIME figures restart_count peak_count early_count eviction_count
  power_on_cluster "$1" "${LATE_SECONDS:-0}"
  wait_until 1200 "$here/application.py" measure "$work/shared/events" "$start_time"
  figures=$("$here/application.py" measure "$work/shared/events" "$start_time")
  eviction_count=$(list_pods | comm -23 "$work/$1/pods" - | wc -l)
  echo "$1,$2,$figures,$eviction_count"
  if [[ $1 == lumen ]]; then
    IFS=, read -r _ _ _ restart_count peak_count early_count <<<"$figures"
    ((restart_count == 0 && peak_count <= start_limit && early_count == 0 && eviction_count == 0))
    hand_over
    if (($2 == run_count)); then check_standby_start; fi
  fi
  wait_until 120 kubectl wait --for condition=Ready pods --all
  cut_power
}

compare_recoveries() {
  export KUBECONFIG=$work/kubeconfig HOME=$work
  for mode in $modes; do install_application "$mode"; done
  echo mode,run,first_start_seconds,serving_seconds,all_ready_seconds,restarts,peak_starts,early_starts,evictions
  for run in $(seq "$run_count"); do
    for mode in $modes; do time_recovery "$mode" "$run"; done
  done
}

prepare_work
write_image localhost/workload:1
write_kubernetes_files
run_isolated compare_recoveries
