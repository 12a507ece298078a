# shellcheck shell=bash
# Machines for tests beside a real scheduler, on one host. Source this with $work set, and call run_isolated.
# All machines share a bridge with no route out. Each has its own network, mount, PID, cgroup, IPC and UTS
# namespaces, a fresh /run and boot ID, and its own /var/lib. Only $work is writable, and /proc/sys is not.

# list_cgroups prints the type, the controllers, the mount point and this process's directory of each hierarchy.
list_cgroups() {
  local controllers path
  while IFS=: read -r _ controllers path; do
    if [[ -n $controllers ]]; then
      findmnt -rn -t cgroup -O "$controllers" -o TARGET | sed -n "1s|.*|cgroup $controllers & &$path|p"
    else
      findmnt -rn -t cgroup2 -o TARGET | sed -n "1s|.*|cgroup2 rw & &$path|p"
    fi
  done </proc/self/cgroup
}

remove_cgroups() {
  local directory
  while read -r _ _ _ directory; do
    find "$directory" -depth -type d -path "${directory%/}/$(basename "$work")*" -delete
  done <"$work/cgroups"
}

# run_isolated FUNCTION runs a function of the calling script as the first process of the outer namespaces.
run_isolated() {
  list_cgroups >"$work/cgroups"
  export work
  export -f $(compgen -A function)
  unshare --net --pid --mount-proc --kill-child bash -euo pipefail -c "create_bridge; $1"
}

create_bridge() {
  ip link set lo up
  ip link add name region type bridge
  ip address add 10.200.0.254/24 dev region
  ip link set region up
}

# power_on NAME NUMBER DISK FUNCTION boots a machine with the address 10.200.0.NUMBER, and /var/lib and /var/log in DISK.
power_on() {
  local type controllers directory cgroup pid
  mkdir -p "$3"/{lib,log}
  (
    while read -r type controllers _ directory; do
      cgroup=$(mktemp -d "$directory/$(basename "$work")-$1-XXXXXX")
      if [[ $controllers == *cpuset* ]]; then cp "$directory"/cpuset.{cpus,mems} "$cgroup"; fi
      echo "$BASHPID" >"$cgroup/cgroup.procs"
    done <"$work/cgroups"
    exec unshare --net --mount --pid --cgroup --ipc --uts --kill-child bash -euo pipefail -c "set_up_machine $1 $2 '$3'; $4"
  ) >>"$3/log/console" 2>&1 &
  pid=$!
  until [[ $(readlink /proc/$pid/ns/net) != "$(readlink /proc/self/ns/net)" ]]; do sleep 0.01; done
  ip link add name "port-$pid" master region up type veth peer name eth0 netns "$pid"
  machine_pids+=("$pid")
}

# cut_power kills the first process of every machine, and returns when all their processes have ended.
cut_power() {
  local pid first_pids=()
  for pid in "${machine_pids[@]}"; do first_pids+=($(<"/proc/$pid/task/$pid/children")); done
  # Orphaned TCP sockets keep a network namespace alive, and it would answer ARP for the address of the next boot.
  for pid in "${machine_pids[@]}"; do ip link delete "port-$pid"; done
  kill -KILL "${first_pids[@]}"
  wait "${machine_pids[@]}" 2>/dev/null || true
  machine_pids=()
}

set_up_machine() {
  local type controllers target setting
  export machine=$1 address=10.200.0.$2
  mount -t proc proc /proc
  hostname "$machine"
  wait_until 10 ip address add "$address/24" dev eth0
  ip link set lo up
  ip link set eth0 up
  echo 1 >/proc/sys/net/ipv4/ip_forward # of this network namespace
  mount --bind "$work" "$work"
  mount --bind "$3/lib" /var/lib
  mount --bind "$3/log" /var/log
  mount -t tmpfs -o mode=755 tmpfs /run
  mount -t overlay -o "lowerdir=$work/bin:/usr/bin" overlay /usr/bin
  mount --bind -o ro /proc/sys /proc/sys
  # The kubelet insists on the last three values.
  for setting in kernel/random/boot_id="$(</proc/sys/kernel/random/uuid)" vm/overcommit_memory=1 kernel/panic=10 kernel/panic_on_oops=1; do
    echo "${setting#*=}" >"/run/$(basename "${setting%=*}")"
    mount --bind -o ro "/run/$(basename "${setting%=*}")" "/proc/sys/${setting%=*}"
  done
  umount --recursive --lazy /sys
  mount -t sysfs -o ro sysfs /sys
  mount -t tmpfs tmpfs /sys/fs/cgroup
  while read -r type controllers target _; do
    mkdir -p "$target"
    mount -t "$type" -o "$controllers" "$type" "$target"
  done <"$work/cgroups"
  mount -o remount,bind,ro /
  mount --make-rshared /
  export TMPDIR=/run HOME=/run
}

# wait_until SECONDS COMMAND... repeats a command until it succeeds.
wait_until() {
  local deadline=$((SECONDS + $1)) output
  until output=$("${@:2}" 2>&1); do
    if ((SECONDS > deadline)); then
      echo "timeout after $1 s: ${*:2}: $output" >&2
      return 1
    fi
    sleep 0.2
  done
}

# run_forever COMMAND... restarts a program as Restart=always would.
run_forever() { while :; do "$@" || true; sleep 1; done; }

# prepare_work creates $work, with static executables that it builds, or takes from LUMEN_DIRECTORY. KEEP=1 keeps the directory.
prepare_work() {
  work=$(mktemp -d /tmp/lumen-XXXXXX)
  trap 'remove_cgroups; if [[ -n ${KEEP:-} ]]; then echo "kept $work" >&2; else rm -rf "$work"; fi' EXIT
  touch "$work/cgroups"
  mkdir "$work/bin"
  if [[ -n ${LUMEN_DIRECTORY:-} ]]; then
    cp "$LUMEN_DIRECTORY"/{lumen,lumend} "$work/bin"
  else
    CGO_ENABLED=0 go build -C "$repository" -o "$work/bin/" ./cmd/lumen ./cmd/lumend
  fi
  export PATH=$work/bin:$PATH
}
