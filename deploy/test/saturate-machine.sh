#!/usr/bin/env bash
# Boots a machine with the package under QEMU, whose instances saturate its CPUs, memory and disk. It fails if the ledger, which runs
# outside, suspends that machine, if a lookup there fails, or if a flood of lookups takes over 30% of its CPUs.
# With FORMER_PACKAGE, that one launches the instances, and is then upgraded.
# Run it as root; it needs qemu-system-x86, e2fsprogs, iproute2 and curl. The machine reaches only a private network namespace.
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 IMAGE_DIRECTORY PACKAGE [FORMER_PACKAGE]" >&2; exit 2; }
[[ ${IS_ISOLATED:-} ]] || IS_ISOLATED=1 exec unshare --net --pid --mount-proc --kill-child "$0" "$@"
source "$(dirname "$0")/machine.sh" "$1" "${3:-$2}"
[[ -z ${3:-} ]] || cp "$2" "$root/root/upgrade.deb"

ip tuntap add machine mode tap
for number in 1 2 3 4; do ip address add "10.20.0.$number/24" dev machine; done
ip link set lo up && ip link set machine up

# 50 instances each hold 20 MiB of the machine's 1 GiB, write and read a disk that allows 200 operations a second, and after 30 s run 8 busy loops.
cat >"$root/root/load.sh" <<'END'
echo "policy $(cut -d' ' -f41 /proc/$$/stat), nice $(nice), I/O class $(ionice), OOM score $(cat /proc/self/oom_score_adj)" >>/run/inherited
read -r line </run/saturate
for index in 1 2 3 4 5 6 7 8; do (sleep 30; while :; do :; done) & done
while :; do busybox dd if=/dev/zero of=/dev/null bs=20M; done &
while :; do busybox dd if=/dev/zero of=data bs=256K count=32 conv=fsync; done &
while :; do busybox dd if=/dev/vda of=/dev/null bs=256K count=256 skip=$((BLOCK_INDEX * 150)); done
END
cat >"$work_directory/region.yaml" <<END
version: 1
region: saturated
orchestrator: {nodes: [{name: ledger-1, address: 10.20.0.1}, {name: ledger-2, address: 10.20.0.2}, {name: ledger-3, address: 10.20.0.3}]}
domains: [{name: rack, budget_watts: 1000}]
machines: [{name: m0, address: 10.20.0.4, domain: rack}, {name: m1, address: 10.20.0.5, domain: rack}]
services:
  - {name: web, command: [busybox, httpd, -f, -p, "8001"], port: 8001, machines: [m1]}
  - {name: probed, command: [sleep, infinity], probe: {exec: ["true"]}, machines: [m1]}
$(for index in {1..50}; do echo "  - {name: load-$index, command: [sh, /root/load.sh], env: {BLOCK_INDEX: '$index'}, machines: [m1]}"; done)
END
"$root/usr/bin/lumen" init "$work_directory/region.yaml" --output "$work_directory/cluster" >/dev/null
cp -a "$work_directory/cluster/machines/m1" "$root/var/lib/lumen/agent"
echo 'LUMEN_AGENT_FLAGS=--discovery-address 10.20.0.5' >"$root/etc/default/lumen"
create_disk saturation-checks.sh

for node in "$work_directory"/cluster/nodes/*; do "$root/usr/bin/lumend" server "$node" 2>>"$work_directory/ledger.log" & done
"$root/usr/bin/lumend" agent "$work_directory/cluster/machines/m0" --discovery-address 10.20.0.4 --wait-directory "$work_directory/absent" 2>/dev/null &
touch "$work_directory/console"
drive_options=,throttling.iops-total=200,throttling.bps-total=20000000
boot_machine 2037-01-01 'the load has ended' -smp 2 \
  -netdev tap,id=link,ifname=machine,script=no,downscript=no -device virtio-net-pci,netdev=link,romfile= &
machine_pid=$!

is_running_without() { kill -0 $machine_pid 2>/dev/null && ! grep -q "$1" "$work_directory/console"; }
count_suspensions() { grep -c 'machines suspended' "$work_directory/ledger.log" || true; }
while is_running_without 'the load begins'; do sleep 0.2; done
kill -0 $machine_pid
initial_count=$(count_suspensions) end_seconds=$((SECONDS + 180))
while ((SECONDS < end_seconds)); do
  curl -s --noproxy '*' --max-time 5 -o /dev/null -w '%{http_code} %{time_total}\n' 'http://10.20.0.5:7480/v1/services/web?wait=0s' || true
  sleep 0.2
done >"$work_directory/lookups"
suspension_count=$(($(count_suspensions) - initial_count)) failure_count=$(grep -cv '^200' "$work_directory/lookups" || true)
echo "in 180 s: $suspension_count suspensions; $failure_count of $(wc -l <"$work_directory/lookups") lookups failed; the slowest took $(sort -k2 -n "$work_directory/lookups" | tail -1 | cut -d' ' -f2) s"
wait $machine_pid
((suspension_count + failure_count == 0))
