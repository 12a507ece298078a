# follow-guide.sh puts this before the guide's commands. The guide's "test:" comments call these functions.

# Prints, for each host, its boot ID and its instance's PID and start time. The containers share one kernel, and so one clock.
list_instances() {
  for host in $hosts; do
    ssh root@$host 'echo $(cat /proc/sys/kernel/random/boot_id) $(grep -hs "(busybox)" /proc/[0-9]*/stat | cut -d" " -f1,6,22 | busybox awk "\$1 == \$2 { print \$1, \$3 }")'
  done
}

expect_success() {
  "${@:2}" || { echo "FAIL: $1" >&2; exit 1; }
  echo "ok: $1"
}

record_instances() {
  list_instances | tee instances.txt
  expect_success "each host runs one instance" test "$(wc -w <instances.txt)" = 9
}

expect_cold_start() {
  mv instances.txt earlier.txt
  record_instances
  expect_success "each host has rebooted" test "$(cut -d' ' -f1 earlier.txt instances.txt | sort -u | wc -l)" = 6
  expect_success "store started before web" test "$(sort -snk3 instances.txt | head -1)" = "$(head -1 instances.txt)"
}

expect_upgrade_without_restart() {
  wait_until_serving
  expect_success "all nodes and agents run version $1" test "$(lumen doctor | grep -c "_versions  *3 on $1\$")" = 2
  expect_success "each instance has kept its PID and start time" test "$(list_instances)" = "$(cat instances.txt)"
}

for number in 1 2 3; do
  until ssh root@10.20.0.$number true 2>/dev/null; do sleep 1; done
done
