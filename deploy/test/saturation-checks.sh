# saturate-machine.sh runs this inside its machine.
set -Eeu
trap 'echo "FAIL: $BASH_COMMAND"; journalctl -b -n 40 --no-pager -u "lumen-*"; sleep 1' ERR
get_agent_pid() { systemctl show --value --property MainPID lumen-agent; }
wait_for_lookup() { timeout 300 sh -c 'until busybox wget -qO- http://10.20.0.5:7480/v1/services/web | grep -q m1; do sleep 1; done' 2>/dev/null; }

mkfifo /run/saturate /run/silent
modprobe virtio_net
ip address add 10.20.0.5/24 dev eth0
ip link set eth0 up && ip link set lo up
timeout 300 sh -c 'until [ "$(wc -l </run/inherited)" = 50 ]; do sleep 1; done' 2>/dev/null
wait_for_lookup
if [[ -e /root/upgrade.deb ]]; then
  instance_pid=$(pidof busybox)
  dpkg -i /root/upgrade.deb >/dev/null
  systemctl restart lumen-agent
  wait_for_lookup
  kill -KILL "$(pidof lumen-state-holder)"
  [[ $(pidof busybox) == "$instance_pid" ]]
  echo "ok: the instance has kept its PID across the upgrade"
fi
sleep 15
[[ $(sort -u /run/inherited) == 'policy 0, nice 0, I/O class none: prio 0, OOM score 0' ]]
echo "ok: the instances have the default priorities"
agent_pid=$(get_agent_pid)
for pid in "$agent_pid" "$(pidof lumen-state-holder)"; do
  echo "$(cat "/proc/$pid/comm"): nice and policy $(cut -d' ' -f19,41 "/proc/$pid/stat"), I/O class $(ionice -p "$pid"), OOM score $(cat "/proc/$pid/oom_score_adj")," $(grep -E '^(Rss|Locked):' "/proc/$pid/smaps_rollup")
done

# 4 connections pipeline lookups beside 2 busy loops of another unit. The agent's budget is 25% of the CPUs.
for index in 1 2; do systemd-run --quiet --unit "loop-$index" sh -c 'while :; do :; done'; done
for index in 1 2 3 4; do
  systemd-run --quiet --unit "flood-$index" bash -c "yes $'GET /v1/services/web HTTP/1.1\\r\\nHost: agent\\r\\n\\r' | busybox nc 10.20.0.5 7480 >/dev/null"
done
sleep 3
# measure_share SECONDS PID...: prints the percentage of both CPUs that the processes use. A tick is 10 ms.
measure_share() {
  count_ticks() { for pid; do cut -d' ' -f14,15 "/proc/$pid/stat"; done | xargs | tr ' ' +; }
  local begin=${EPOCHREALTIME/./} begin_ticks=$(($(count_ticks "${@:2}")))
  sleep "$1"
  echo $((($(count_ticks "${@:2}") - begin_ticks) * 10000 * 100 / 2 / (${EPOCHREALTIME/./} - begin)))
}
agent_percent=$(measure_share 15 "$agent_pid")
echo "in a flood of lookups the agent has $agent_percent% of the CPUs, and the loops $(measure_share 10 $(systemctl show --value --property MainPID loop-1 loop-2))%"
systemctl --quiet is-active flood-1
((agent_percent <= 30))
systemctl stop loop-{1,2} flood-{1..4}

# From here on this shell starts no process, which could take minutes.
echo -1000 >/proc/$$/oom_score_adj
chrt --rr --pid 1 $$
exec 3<>/run/saturate 4<>/run/silent
echo "the load begins"
printf '\n%.0s' {1..50} >&3
policies=
for index in {1..185}; do
  read -r -t 1 -u 4 || read -r -a fields <"/proc/$agent_pid/stat"
  policies+=${fields[40]}
done
echo "the agent's policy in each second, where 2 is SCHED_RR: $policies"
for resource in cpu memory io; do read -r line </proc/pressure/$resource && echo "$resource: $line"; done
while read -r name count; do [[ $name != oom_kill && $name != pgmajfault ]] || echo "$name $count"; done </proc/vmstat
[[ -e /proc/$agent_pid ]]
echo "the load has ended"
read -r -t 1 -u 4 || echo o >/proc/sysrq-trigger
