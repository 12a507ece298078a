#!/bin/bash
# Runs three copies of deploy/nomad/example.nomad.hcl under real Nomad, through a crash, a restart of the agent, standby
# without a ledger, and a power cut. It fails unless they start one at a time, and web after db.
#
# Needs root, Go, Python and Nomad.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/../..")
export repository
source "$repository/benchmarks/isolation.sh"

write_files() {
  cat >"$work/region.yaml" <<END
version: 1
region: nomad
orchestrator: {nodes: [{name: ledger, address: 10.200.0.1}]}
domains: [{name: site, budget_watts: 1}]
machines: [{name: host, address: 10.200.0.1, domain: site}]
services:
  - {name: db, type: gated, machines: [host]}
  - {name: cache, type: gated, machines: [host]}
  - {name: web, type: gated, machines: [host], depends_on: [db]}
END
  cat >"$work/nomad.hcl" <<END
data_dir = "/var/lib/nomad"
bind_addr = "10.200.0.1"
disable_update_check = true
consul {
  auto_advertise = false
  server_auto_join = false
  client_auto_join = false
}
server {
  enabled = true
  bootstrap_expect = 1
}
client {
  enabled = true
  network_interface = "eth0"
  cpu_total_compute = 1000
  options = {"fingerprint.denylist" = "env_aws,env_gce,env_azure,env_digitalocean,consul,vault", "driver.allowlist" = "raw_exec"}
}
plugin "raw_exec" {
  config {
    enabled = true
  }
}
END
  # A start takes a second. The program then listens on the address of --listen.
  cat >"$work/bin/task" <<END
#!/bin/bash
echo "+\$NOMAD_JOB_NAME" >>"$work/starts"
sleep 1
echo "-\$NOMAD_JOB_NAME" >>"$work/starts"
exec -a "task-\$NOMAD_JOB_NAME" /usr/bin/python3 -m http.server --bind "\${2%:*}" "\${2#*:}"
END
  chmod +x "$work/bin/task"
  lumen init "$work/region.yaml" --output "$work/cluster" >/dev/null
}

boot_machine() {
  mkdir /run/lumen
  run_forever lumend server "$work/cluster/nodes/ledger" &
  run_forever lumend agent "$work/cluster/machines/host" &
  run_forever nomad agent -config "$work/nomad.hcl"
}

run_lumen() { lumen "$@" --config "$work/cluster/operator.yaml"; }

# signal_program SIGNAL PATTERN sees only the processes of this test's PID namespace.
signal_program() { kill "-$1" $(pgrep -f "^$2"); }

has_starts() { (($(grep -c '^-' "$work/starts") >= $1)); }

is_serving() { run_lumen status --json | grep -q '"ready": *3\b'; }

# check_starts STEP COUNT PATTERN waits for COUNT starts, and requires the whole log to match a regular expression.
check_starts() {
  local starts
  wait_until 120 has_starts "$2"
  starts=$(xargs <"$work/starts")
  echo "$1: $starts"
  [[ $starts =~ ^($3)$ ]]
  rm "$work/starts"
}

check_promises() {
  local db='\+db -db' cache='\+cache -cache' web='\+web -web' name
  local serial_order="$db $cache $web|$db $web $cache|$cache $db $web"
  export NOMAD_ADDR=http://10.200.0.1:4646
  power_on host 1 "$work/disk" boot_machine
  wait_until 60 bash -c 'nomad node status | grep -w ready'
  for name in web cache db; do
    sed "s|/usr/local/bin/web|/usr/bin/task|; s/\"web\"/\"$name\"/g" "$repository/deploy/nomad/example.nomad.hcl" | nomad job run -detach - &>/dev/null
  done
  check_starts "first start" 3 "$serial_order"

  wait_until 30 is_serving
  signal_program KILL "lumend agent"
  signal_program KILL "task-(db|cache)"
  check_starts "crash of the agent and two tasks" 2 "$db $cache|$cache $db"

  wait_until 30 run_lumen handover --reason test
  sleep 2
  signal_program STOP "lumend (server|agent)"
  nomad job restart -yes -on-error=fail web >/dev/null
  check_starts "standby without a ledger or an agent" 1 "$web"

  cut_power
  power_on host 1 "$work/disk" boot_machine
  check_starts "power cut" 3 "$serial_order"
  wait_until 30 is_serving
  cut_power
}

prepare_work
write_files
run_isolated check_promises
