#!/usr/bin/env bash
# Runs the commands of docs/deployment.md in a container, against three others that boot systemd and SSH.
# Each has its own network namespace. Run it as root; it needs systemd-container and iproute2.
set -euo pipefail
image=$(realpath "${1:?usage: $0 IMAGE_DIRECTORY PACKAGE_DIRECTORY}")
package_directory=$(realpath "${2:?usage: $0 IMAGE_DIRECTORY PACKAGE_DIRECTORY}")
work_directory=${3:-$(mktemp -d)}
# Each container's systemd needs a cgroup of its own to track its units.
hierarchies=$(findmnt --noheadings --list --output TARGET,FSTYPE,OPTIONS --types cgroup,cgroup2 | awk '/cgroup2|name=systemd/ { print $1 }')
cgroup=lumen-test-${work_directory##*.}

remove_test_state() {
  rm -rf "$work_directory"
  for hierarchy in $hierarchies; do
    find "$hierarchy/$cgroup" -depth -type d -delete
  done
}

if (($# < 3)); then
  # Every mount, link and process of the inner call ends with these namespaces.
  trap remove_test_state EXIT
  unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$image" "$package_directory" "$work_directory"
  exit
fi
[[ $$ == 1 ]]
test_directory=$(realpath "$(dirname "$0")")
cd "$work_directory"
readonly operator=100 reboot_status=133

# run_container NUMBER ARGUMENT... runs the host 10.20.0.NUMBER.
run_container() (
  for hierarchy in $hierarchies; do
    mkdir -p "$hierarchy/$cgroup/$BASHPID"
    echo "$BASHPID" >"$hierarchy/$cgroup/$BASHPID/cgroup.procs"
  done
  exec systemd-nspawn --quiet --register=no --keep-unit --resolv-conf=off --link-journal=no \
    --directory "host-$1" --network-namespace-path "/run/netns/host-$1" "${@:2}"
)

boot_host() {
  until run_container "$1" --console=read-only --boot >/dev/null || (($? != reboot_status)); do :; done
}

mount -t tmpfs tmpfs /run
ip link add name switch up type bridge
for number in $operator 1 2 3; do
  host=host-$number
  mkdir "$host" "$host.upper" "$host.work"
  mount -t overlay overlay -o "lowerdir=$image,upperdir=$host.upper,workdir=$host.work" "$host"
  install -d -m 700 "$host/root/.ssh"
  ((number != operator)) || chroot "$host" ssh-keygen -q -t ed25519 -N '' -f /root/.ssh/id_ed25519
  cp "host-$operator/root/.ssh/id_ed25519.pub" "$host/root/.ssh/authorized_keys"
  printf 'StrictHostKeyChecking accept-new\nLogLevel ERROR\n' >"$host/root/.ssh/config"
  ip netns add "$host"
  ip link add "$host" up master switch type veth peer eth0 netns "$host"
  ip -netns "$host" -batch - <<<"address add 10.20.0.$number/24 dev eth0
link set eth0 up
link set lo up"
  ((number == operator)) || boot_host "$number" &
done

cp "$package_directory"/lumen_1.0.[01]_amd64.deb "host-$operator/root/"
sed -n '/^```yaml$/,/^```$/{/^```/!p}' "$test_directory/../../docs/describe.md" >"host-$operator/root/region.yaml"
{
  cat "$test_directory/guide-checks.sh"
  sed -n '/^```sh$/,/^```$/{/^```/!p}; s/^<!-- test: \(.*\) -->$/\1/p' "$test_directory/../../docs/deployment.md"
} >"host-$operator/root/guide.sh"
run_container $operator --console=pipe --as-pid2 --chdir=/root timeout 600 bash -eu guide.sh </dev/null
echo "PASS: the guide ends in a cold start and a rolling upgrade"
