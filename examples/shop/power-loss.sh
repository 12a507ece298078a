#!/bin/bash
# Runs the shop through a power loss that drops unsynced writes. Its disks are one loop-mounted ext4
# image, and a copy of that image lacks what is only in the file system's page cache. Needs root.
#
# Usage: power-loss.sh LUMEN_BINARY [on|off]   (PostgreSQL's fsync; with off, expect lost orders)
set -euo pipefail
example=$(dirname "$0") lumen=$1 fsync=${2:-on} url=http://127.2.0.1:8080/orders work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
chmod go+x "$work"
mkdir "$work/disk"
mkfs.ext4 -q "$work/image" 2G >/dev/null
sed "s/FSYNC: \"on\"/FSYNC: \"$fsync\"/" "$example/region.yaml" >"$work/region.yaml"

boot_shop() {
  ip link set lo up
  mount -o loop "$1" "$work/disk"
  cat /proc/sys/kernel/random/uuid >"$work/boot_id"
  mount --bind "$work/boot_id" /proc/sys/kernel/random/boot_id
  "$example/boot.sh" "$lumen" "$work/region.yaml" "$work/disk/shop" >/dev/null 2>&1 &
}

wait_for_orders() { until (($(wc -l <"$work/journal") >= $1)); do sleep 0.1; done; }

write_until_power_loss() {
  boot_shop "$work/image"
  touch "$work/journal"
  "$example/orders.sh" write $url "$work/journal" &
  wait_for_orders 20
  if [[ $fsync == off ]]; then sync --file-system "$work/disk"; fi # Otherwise PostgreSQL does not even restart.
  wait_for_orders 100
  # Only this PID namespace is listed. Its processes end with this shell.
  (($$ == 1))
  kill -STOP $(ps --no-headers -o pid --deselect -p 1) 2>/dev/null || true
  sleep 0.5 # for writes that the disk has already accepted
  cp "$work/image" "$work/after-loss"
}

check_recovery() {
  boot_shop "$work/after-loss"
  "$example/orders.sh" check $url "$work/journal"
  "$lumen" report --config "$work/disk/shop/operator.yaml" --output "$work/report.html"
}

export example fsync lumen url work
export -f boot_shop wait_for_orders write_until_power_loss check_recovery
for step in write_until_power_loss check_recovery; do
  timeout --signal KILL 5m unshare --net --pid --mount-proc --kill-child bash -euc $step
done
