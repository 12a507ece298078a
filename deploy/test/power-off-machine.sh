#!/usr/bin/env bash
# Row D9: boots a machine with the package under QEMU, runs power-off-checks.sh in it, and checks what its instance
# has saved during systemctl poweroff. Run it as root; it needs qemu-system-x86 and e2fsprogs. The machine has no network device.
set -euo pipefail
source "$(dirname "$0")/machine.sh" "$@"

mkdir "$root/srv/store"
mke2fs -q -t ext4 "$work_directory/store" 16M
create_disk power-off-checks.sh
boot_machine 2037-01-01 'powering off' -drive "file=$work_directory/store,format=raw,if=virtio"
if [[ $(debugfs -R 'cat /saved' "$work_directory/store") != saved ]]; then
  echo "FAIL: the instance's data is not on its own file system; under the mount point: $(debugfs -R 'cat /srv/store/saved' "$work_directory/disk")"
  exit 1
fi
echo "ok: the instance saved its data before its file system was unmounted"
