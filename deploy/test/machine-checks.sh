# boot-machine.sh runs this inside its machine, in both boots.
set -Eeu
cd /root
export LUMEN_CONFIG=/root/cluster/operator.yaml
trap 'echo "FAIL: $BASH_COMMAND"; lumen status; journalctl -b -n 40 --no-pager -u "lumen-*"; sleep 1' ERR

get_property() { systemctl show --value --property "$2" "$1"; }
wait_for_state() { timeout 300 sh -c "until lumen status --json | grep -q '\"state\": \"$1\"'; do sleep 2; done"; }
get_instance_pid() { pidof busybox; }

if [[ ! -d cluster ]]; then
  systemd-analyze verify --man=no lumen-server.service lumen-agent.service lumen-gate.service scheduler.service
  [[ $(get_property lumen-agent ConditionResult) == no ]]
  echo "ok: the units are valid, and do nothing without a data directory"

  cat >region.yaml <<'END'
version: 1
region: one-machine
orchestrator: {nodes: [{name: ledger-1, address: 10.20.0.1}]}
domains: [{name: rack, budget_watts: 10}]
machines: [{name: m1, address: 10.20.0.1, domain: rack}]
services: [{name: web, command: [busybox, httpd, -f, -p, "8001"], user: nobody, port: 8001, machines: [m1]}]
END
  lumen init region.yaml --output cluster >/dev/null
  cp -a cluster/nodes/ledger-1 /var/lib/lumen/node
  cp -a cluster/machines/m1 /var/lib/lumen/agent
  sync
  ip address add 10.20.0.1 dev lo
  systemctl stop scheduler
  systemctl start --no-block lumen-server lumen-agent scheduler
  wait_for_state serving
  instance_pid=$(get_instance_pid)

  systemctl restart lumen-agent
  systemctl kill --kill-who=main --signal=KILL lumen-agent lumen-server
  timeout 300 sh -c 'until lumen doctor >/dev/null; do sleep 2; done'
  wait_for_state serving
  [[ $(get_instance_pid) == "$instance_pid" && $(get_property lumen-agent NRestarts) == 1 ]]
  echo "ok: the instance has kept its PID across a restart and a crash of the agent"

  lumen_pids=$(get_property lumen-agent MainPID; get_property lumen-server MainPID)
  systemctl isolate services-stopped.target
  timeout 300 sh -c 'while systemctl --quiet is-active ssh; do sleep 1; done'
  [[ $(get_property lumen-agent MainPID; get_property lumen-server MainPID) == "$lumen_pids" && $(get_instance_pid) == "$instance_pid" ]]
  echo "ok: a target that stops the ordinary services leaves Lumen running"

  systemctl start --no-block scheduler
  lumen handover --reason test
  timeout 300 systemctl start scheduler
  echo "ok: the normal scheduler starts after the handover; cutting the power"
  sleep 1
  echo b >/proc/sysrq-trigger
else
  for unit in lumen-server lumen-agent; do
    (($(get_property $unit ActiveEnterTimestampMonotonic) > 0))
    (($(get_property $unit ActiveEnterTimestampMonotonic) <= $(get_property basic.target ActiveEnterTimestampMonotonic)))
  done
  timeout 300 sh -c 'until journalctl -b -u lumen-server | grep -q "bind failed"; do sleep 1; done'
  echo "ok: both units started before basic.target and before their address existed, on $(date -I)"

  ip address add 10.20.0.1 dev lo
  wait_for_state serving
  get_instance_pid >/dev/null
  [[ $(get_property scheduler ActiveState) == inactive && $(get_property lumen-gate ActiveState) == activating ]]
  echo "ok: the region has left standby and serves, while the gate holds the normal scheduler; all checks have passed"
  sleep 1
fi
