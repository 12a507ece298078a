#!/bin/bash
# Tests the life cycle of a real Kubernetes cluster with Lumen: import, outage, handover, sync, rolling update, moved pod,
# outage of a rack, a deleted pod with hostNetwork, namesakes, a changed probe, and a second full outage. It prints a line for each step, and exits with 1 at the first that fails.
# The 5 machines boot systemd with the unchanged files of deploy/. No recovery gets an operator command.
#
# Needs systemd, and what power-cut.sh needs.
# With FORMER_SOURCE, a checkout of an earlier release, it begins with that release and its policy, and upgrades in standby.
# Usage: [CNI_DIRECTORY=/usr/lib/cni] [CGROUP_DRIVER=cgroupfs|systemd] [FORMER_SOURCE=CHECKOUT] [LUMEN_DIRECTORY=STATIC_EXECUTABLES] [KEEP=1] life-cycle.sh
set -euo pipefail
repository=$(realpath "$(dirname "$0")/../..")
export here=$repository/benchmarks/kubernetes repository start_limit=3 LEVEL_COUNT=4 LEVEL_WIDTH=3 pod_count=16 unit_count=12
source "$repository/benchmarks/isolation.sh"
source "$here/cluster.sh"

# write_units writes all units of the machines. Empty targets replace those of the distribution.
write_units() {
  local name units=$work/units
  mkdir -p "$units/service.d" "$work/share/lumen"
  cp "$repository"/deploy/systemd/*.{service,target} "$units"
  cp "$repository"/deploy/systemd/{await-directory,lumen-wait.conf} "$work/share/lumen"
  for name in local-fs sysinit basic shutdown; do printf '[Unit]\nDefaultDependencies=no\n' >"$units/$name.target"; done
  local common_units="local-fs.target basic.target lumen-server.service lumen-agent.service"
  printf '[Unit]\nWants=%s\n' "$common_units $(echo {etcd,apiserver,controller-manager,scheduler,lumen-sync}.service)" >"$units/control.target"
  printf '[Unit]\nWants=%s\n' "$common_units containerd.service kubelet.service" >"$units/node.target"
  printf '[Service]\nStandardOutput=append:/var/log/%%p.log\n' >"$units/service.d/log.conf"
  for name in etcd apiserver controller-manager scheduler containerd kubelet; do
    cat >"$units/$name.service" <<END
[Service]
Environment="PATH=$PATH" HOME=/run TMPDIR=/run
PassEnvironment=address
ExecStart=$here/component.sh $work \${address} $name
Restart=always
RestartSec=1
KillMode=process
Delegate=yes
END
    mkdir "$units/$name.service.d"
    ln -s /usr/share/lumen/lumen-wait.conf "$units/$name.service.d/zz-lumen-wait.conf"
  done
}

# write_base_file declares the gated units. With the default watts, a budget is a limit on concurrent starts.
write_base_file() {
  cat >"$work/base.yaml" <<END
version: 1
region: kubernetes
orchestrator:
  nodes: [{name: control, address: 10.200.0.10}, {name: node1, address: 10.200.0.1}, {name: node3, address: 10.200.0.3}]
domains:
  - {name: site, budget_watts: $start_limit}
$(for rack in a b c; do echo "  - {name: rack-$rack, parent: site, budget_watts: $start_limit}"; done)
machines:
  - {name: control, address: 10.200.0.10, domain: rack-a}
  - {name: node1, address: 10.200.0.1, domain: rack-b}
  - {name: node2, address: 10.200.0.2, domain: rack-b}
  - {name: node3, address: 10.200.0.3, domain: rack-c}
  - {name: node4, address: 10.200.0.4, domain: rack-c}
services:
  - {name: etcd, type: gated, machines: [control], port: 2379, probe: {http: /health}}
  - {name: apiserver, type: gated, machines: [control], depends_on: [etcd], port: 6443}
  - {name: controller-manager, type: gated, machines: [control], depends_on: [apiserver], port: 10257}
  - {name: scheduler, type: gated, machines: [control], depends_on: [apiserver], port: 10259}
  - {name: containerd, type: gated, machines: [node1, node2, node3, node4], probe: {exec: [test, -S, /run/containerd/containerd.sock]}}
  - {name: kubelet, type: gated, machines: [node1, node2, node3, node4], depends_on: [apiserver, {service: containerd, scope: machine}], port: 10248, probe: {http: /healthz}}
END
}

# boot_systemd is the first process of a machine. Its /dev has no console or disk of the host.
boot_systemd() {
  mkdir /run/devices
  cp -a /dev/{null,zero,full,random,urandom,tty} /run/devices
  mount -t tmpfs -o mode=755 tmpfs /dev
  cp -a /run/devices/* /dev
  ln -s null /dev/kmsg # the kubelet opens it
  ln -s /var/log/console /dev/console
  hostname >/run/hostname
  if [[ -e /etc/hostname ]]; then mount --bind /run/hostname /etc/hostname; fi
  mount -t overlay -o "lowerdir=$work/share:/usr/share" overlay /usr/share
  if [[ $machine != control ]]; then set_up_node 4; fi
  exec env -i container=other address="$address" SYSTEMD_UNIT_PATH="$work/units" SYSTEMD_GENERATOR_PATH=/run/none \
    setpriv --bounding-set -sys_module,-sys_time,-sys_boot /lib/systemd/systemd --unit "${machine%[0-9]}.target"
}

power_on_machines() {
  local name number
  for name; do
    number=${name/control/10}
    power_on "$name" "${number#node}" "$work/disks/$name" boot_systemd
    pids_by_machine[$name]=${machine_pids[-1]}
  done
}

cut_machines() {
  local name
  machine_pids=()
  for name; do machine_pids+=("${pids_by_machine[$name]}"); done
  cut_power
}

run_on_machine() { nsenter --all --target "$(pgrep -P "${pids_by_machine[$1]}")" "${@:2}"; }

# poll_until SECONDS COMMAND... is wait_until with an interval of 2 s.
poll_until() { wait_until "$1" run_with_backoff "${@:2}"; }

run_with_backoff() { "$@" || { sleep 2 && false; }; }

# check_status STATE [SYNC_STATE] also requires that the plan has an instance for each unit and pod, and that all are ready.
check_status() {
  { lumen status --json || true; } | python3 -c '
import json, sys
progress = json.load(sys.stdin)["progress"] or sys.exit("no current data")
# The instance that was added for a moved pod counts in place of the one that a later plan declares.
ready_count = progress["instances"]["ready"] + progress["replacements"]["ready"]
actual = [str(progress["instances"]["total"]), str(ready_count), progress["state"], (progress["plan"]["sync"] or {}).get("state")]
expected = sys.argv[1:]
if actual[:len(expected)] != expected:
    sys.exit(f"total, ready, state and sync state are {actual}, expected {expected}")' $((unit_count + pod_count)){,} "$@"
}

check_pods() {
  kubectl get pods --no-headers | awk -v expected="$pod_count" '{print} $2 == "1/1" && $3 == "Running" {ready++} END {exit !(ready == expected && NR == expected)}'
}

check_open_gates() {
  local name
  for name in "${!pids_by_machine[@]}"; do run_on_machine "$name" test -L /run/lumen/gate-open || return 1; done
}

# check_confirmation START_SECONDS requires that the sync has confirmed the plan since $SECONDS had that value.
check_confirmation() {
  local age_seconds
  age_seconds=$({ lumen status --json || true; } | grep -oP '"confirmation_age_seconds": \K\d+') && ((age_seconds < SECONDS - $1))
}

# wait_for_standby [SYNC_STATE]
wait_for_standby() {
  poll_until 240 check_open_gates
  poll_until 240 check_pods
  if (($# > 0)); then poll_until 120 check_confirmation "$SECONDS"; fi
  poll_until 120 check_status standby "$@"
}

check_ready_events() { (($(grep -c ' ready ' "$work/shared/events") >= $1)); }

# recover_machines NAME... cuts and restores their power, and checks the starts that the pods themselves recorded.
recover_machines() {
  local lost_count
  kubectl get pods -o json >"$work/pods-before-outage.json"
  lost_count=$(grep -cE "\"nodeName\": \"($(IFS='|' && echo "$*"))\"" "$work/pods-before-outage.json")
  cut_machines "$@"
  : >"$work/shared/events"
  sleep 10
  power_on_machines "$@"
  poll_until 300 check_ready_events "$lost_count"
  "$here/application.py" check "$work/shared/events" "$work/pods-before-outage.json" "$@"
}

get_node() { kubectl get pods --selector "app=$1" -o 'jsonpath={.items[*].spec.nodeName}'; }

# move_pod WORKLOAD NODE has the scheduler place the only pod of WORKLOAD on NODE.
move_pod() {
  kubectl cordon --selector "kubernetes.io/hostname!=$2" >/dev/null
  kubectl delete pod --selector "app=$1" >/dev/null
  poll_until 120 check_pods
  kubectl uncordon node{1,2,3,4} >/dev/null
  [[ $(get_node "$1") == "$2" ]]
}

install_cluster() {
  local name level
  lumen init "$work/base.yaml" --output "$work/cluster" >/dev/null
  for name in control node{1,2,3,4}; do
    mkdir -p "$work/disks/$name/lib/lumen"
    cp -a "$work/cluster/machines/$name" "$work/disks/$name/lib/lumen/agent"
    if [[ -d $work/cluster/nodes/$name ]]; then cp -a "$work/cluster/nodes/$name" "$work/disks/$name/lib/lumen/node"; fi
  done
  mkdir "$work/shared"
  power_on_machines control node{1,2,3,4}
  poll_until 240 kubectl wait --for condition=Ready node/node{1,2,3,4}
  poll_until 120 lumen handover --reason "Kubernetes serves"
  kubectl create namespace shop >/dev/null
  kubectl apply -f "${FORMER_SOURCE:-$repository}/deploy/kubernetes/lumen-wait.yaml" >/dev/null
  kubectl label namespace shop lumen.example/gated=true >/dev/null
  poll_until 120 bash -c 'kubectl run test --image localhost/workload:1 --dry-run=server -o json | grep lumen-wait'
  for ((level = 0; level < LEVEL_COUNT; level++)); do
    "$here/application.py" level $level | kubectl apply -f - >/dev/null
    poll_until 180 kubectl rollout status --timeout 60s deployment,statefulset
  done
}

import_application() {
  # The hostPath volume of the event log implies replace: never. recover_with_outdated_plan moves this workload.
  printf '  - {name: l1-2.shop, replace: always}\nservice_defaults: {supervisor: kubelet}\n' >>"$work/base.yaml"
  kubectl get nodes,pods,persistentvolumes --namespace shop -o json >"$work/pods.json"
  lumen import kubernetes "$work/pods.json" --base "$work/base.yaml" >"$work/region.yaml"
  lumen apply "$work/region.yaml" --reason "the application" >/dev/null
  wait_for_standby
}

recover_region() {
  recover_machines control node{1,2,3,4}
  poll_until 120 check_status serving
}

hand_over_region() {
  lumen handover --reason "the region serves" >/dev/null
  wait_for_standby
}

install_former_release() {
  mv "$work/bin" "$work/upgrade"
  CGO_ENABLED=0 go build -C "$FORMER_SOURCE" -o "$work/bin/" ./cmd/lumen ./cmd/lumend
}

# upgrade_cluster follows CHANGELOG.md. The pods stay as the former policy has admitted them.
upgrade_cluster() {
  local name program unit
  for program in lumen lumend; do
    cp "$work/upgrade/$program" "$work/bin/$program.new"
    mv "$work/bin/$program"{.new,}
    for name in "${!pids_by_machine[@]}"; do run_on_machine "$name" mount --bind {"$work/bin",/usr/bin}/"$program"; done
  done
  for unit in lumen-server lumen-agent lumen-sync; do
    for name in "${!pids_by_machine[@]}"; do
      run_on_machine "$name" systemctl try-restart "$unit"
      poll_until 120 check_status standby
    done
  done
  kubectl apply -f "$repository/deploy/kubernetes/lumen-wait.yaml" >/dev/null
  wait_for_standby current
}

read_secret() { kubectl get secret --namespace kube-system lumen-sync -o "jsonpath={.data.$1}" | base64 -d | grep .; }

# start_sync follows docs/sync.md. The sync's first change adds handover_after.
start_sync() {
  local directory=$work/disks/control/lib/lumen/sync
  lumen certificate issue user/sync --role operator --ca "$work/cluster/ca" --output "$directory" --reason "plan sync" >/dev/null
  lumen certificate issue issuer/sync --ca "$work/cluster/ca" --output "$directory/ca" --reason "new machines" >/dev/null
  sed '/^orchestrator:/a\  handover_after: 45s' "$work/base.yaml" >"$directory/base.yaml"
  kubectl apply -f "$repository/deploy/kubernetes/lumen-sync.yaml" >/dev/null
  poll_until 60 read_secret token
  read_secret token >"$directory/token"
  cp "$work/api.crt" "$directory"
  cat >"$directory/kubeconfig" <<END
clusters: [{name: site, cluster: {server: "https://10.200.0.10:6443", certificate-authority: api.crt}}]
users: [{name: sync, user: {tokenFile: token}}]
contexts: [{name: sync, context: {cluster: site, user: sync}}]
current-context: sync
END
  run_on_machine control systemctl start lumen-sync
  wait_for_standby current
}

# roll_out_update replaces every pod, and changes its readiness probe from HTTP to TCP.
roll_out_update() {
  local level patch='{"spec": {"template": {"spec": {"containers": [{"name": "main", "readinessProbe": {"httpGet": null, "tcpSocket": {"port": 8080}}}]}}}}'
  for ((level = 0; level < LEVEL_COUNT; level++)); do
    "$here/application.py" level $level | kubectl patch -f - --patch "$patch" >/dev/null
    poll_until 180 kubectl rollout status --timeout 60s deployment,statefulset
  done
  wait_for_standby current
}

# move_pods puts a dependency and its dependent on different machines of the rack that recover_rack cuts.
move_pods() {
  move_pod l1-1 node3
  move_pod l2-1 node4
  wait_for_standby current
}

recover_rack() {
  recover_machines node3 node4
  wait_for_standby current
}

# check_listing SERVICE COUNT
check_listing() {
  run_on_machine control curl --silent --fail --noproxy '*' "http://127.0.0.1:7480/v1/services/$1?limit=0&wait=1s" | python3 -c '
import json, sys
instances = json.load(sys.stdin)["instances"] or []
if len(instances) != int(sys.argv[1]):
    sys.exit(f"discovery lists {instances}, expected {sys.argv[1]} instances")' "$2"
}

# create_workload KIND NAME [SPEC_FIELDS] creates one pod on node1.
create_workload() {
  kubectl create -f - >/dev/null <<END
apiVersion: apps/v1
kind: $1
metadata: {name: $2}
spec:
  selector: {matchLabels: {app: extra}}
  template:
    metadata: {labels: {app: extra}}
    spec: {nodeName: node1, automountServiceAccountToken: false, volumes: [{name: shared, emptyDir: {}}], ${3:-}
      containers: [{name: main, image: "localhost/workload:1", args: [extra], ports: [{containerPort: 8080}],
        readinessProbe: {httpGet: {path: /, port: 8080}, periodSeconds: 2}, volumeMounts: [{name: shared, mountPath: /shared}]}]}
END
  pod_count=$((pod_count + 1)) poll_until 120 check_pods
}

# delete_host_network_pod has another program take the pod's port, first while the pod restarts and then after its deletion.
delete_host_network_pod() {
  local start_server=(run_on_machine node1 systemd-run --quiet --unit other /usr/bin/python3 -m http.server 8080 --directory /run/cni)
  create_workload Deployment edge "hostNetwork: true,"
  poll_until 120 check_listing edge.shop 1
  run_on_machine control systemctl stop lumen-sync
  run_on_machine node1 sh -c 'kill -KILL $(pgrep --full --exact "/workload extra")'
  "${start_server[@]}"
  poll_until 30 check_listing edge.shop 0
  check_absence edge.shop
  run_on_machine node1 systemctl stop other
  poll_until 180 check_listing edge.shop 1
  kubectl delete deployment edge --cascade=foreground >/dev/null
  "${start_server[@]}"
  poll_until 30 check_listing edge.shop 0
  check_absence edge.shop
  run_on_machine node1 systemctl stop other
  run_on_machine control systemctl start lumen-sync
  wait_for_standby current
}

# check_absence SERVICE requires for 15 s that discovery lists no instance, although node1 answers at its port.
check_absence() {
  poll_until 30 curl --silent --fail --noproxy '*' http://10.200.0.1:8080/
  for _ in {1..15}; do
    check_listing "$1" 0
    sleep 1
  done
}

check_set_aside() { [[ $(lumen status || true) == *"$1"* ]]; }

# refuse_namesakes adds a StatefulSet with the name of a Deployment, on its node. Its pod gets no instance, also not while that is free.
refuse_namesakes() {
  local expected="ReplicaSet shop/l3-2 and StatefulSet shop/l3-2 both have the name l3-2.shop"
  move_pod l3-2 node1
  wait_for_standby current
  create_workload StatefulSet l3-2
  kubectl get nodes,pods,persistentvolumes -o json >"$work/namesakes.json"
  if lumen import kubernetes "$work/namesakes.json" --base "$work/base.yaml" >"$work/refusal" 2>&1; then return 1; fi
  grep --quiet "$expected" "$work/refusal"
  poll_until 120 check_set_aside "$expected"
  check_status standby current
  run_on_machine control systemctl stop lumen-sync
  kubectl cordon --selector kubernetes.io/hostname >/dev/null
  kubectl delete pod --selector app=l3-2 >/dev/null
  sleep 10
  check_listing l3-2.shop 0
  kubectl uncordon node{1,2,3,4} >/dev/null
  kubectl delete statefulset l3-2 --cascade=foreground >/dev/null
  run_on_machine control systemctl start lumen-sync
  wait_for_standby current
}

# change_probe gives a pod another port and probe, which the plan lacks until the sync starts with the next boot.
change_probe() {
  run_on_machine control systemctl stop lumen-sync
  kubectl cordon --selector "kubernetes.io/hostname!=$(get_node l3-1)" >/dev/null
  kubectl patch deployment l3-1 --patch '{"spec": {"template": {"spec": {"containers": [{"name": "main", "env": [{"name": "PORT", "value": "9090"}],
    "ports": [{"name": "web", "containerPort": 9090}], "readinessProbe": {"tcpSocket": null,
    "httpGet": {"path": "/$(POD)", "port": "web", "httpHeaders": [{"name": "X-Quoted", "value": "\"a\\b\""}]}}}]}}}}' >/dev/null
  poll_until 180 kubectl rollout status --timeout 60s deployment/l3-1
  kubectl uncordon node{1,2,3,4} >/dev/null
  poll_until 120 check_pods
  sleep 20 # the probe of the plan would have failed by now
  check_status standby
}

# recover_with_outdated_plan also moves a pod while the sync is stopped.
recover_with_outdated_plan() {
  if [[ $(get_node l1-2) == node1 ]]; then move_pod l1-2 node2; else move_pod l1-2 node1; fi
  recover_machines control node{1,2,3,4}
}

await_automatic_handover() { wait_for_standby current; }

recover_all_machines() {
  recover_machines control node{1,2,3,4}
  await_automatic_handover
}

print_failure() {
  echo "FAIL $step"
  lumen status || true
  kubectl get pods -o wide --request-timeout 10s || true
}

run_steps() {
  export KUBECONFIG=$work/kubeconfig HOME=$work LUMEN_CONFIG=$work/cluster/operator.yaml
  declare -gA pids_by_machine
  trap print_failure EXIT
  for step; do
    local start_seconds=$SECONDS
    "$step"
    echo "pass $step ($((SECONDS - start_seconds)) s)"
  done
  trap - EXIT
  cut_machines "${!pids_by_machine[@]}"
}

prepare_work
upgrade_steps=
if [[ -n ${FORMER_SOURCE:-} ]]; then
  install_former_release
  upgrade_steps="upgrade_cluster recover_all_machines"
fi
write_image localhost/workload:1
write_kubernetes_files
write_units
write_base_file
run_isolated "run_steps install_cluster import_application recover_region hand_over_region start_sync $upgrade_steps roll_out_update move_pods \
  recover_rack delete_host_network_pod refuse_namesakes change_probe recover_with_outdated_plan await_automatic_handover"
