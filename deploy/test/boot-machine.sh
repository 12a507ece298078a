#!/usr/bin/env bash
# Boots a machine with the package twice under QEMU, with a power cut between, and runs machine-checks.sh in it.
# Run it as root; it needs qemu-system-x86 and e2fsprogs. The machine has no network device.
set -euo pipefail
source "$(dirname "$0")/machine.sh" "$@"

printf '[Service]\nExecStart=/bin/sleep infinity\n' >"$units/scheduler.service"
install -D -m 644 -t "$units/scheduler.service.d" "$root/usr/share/lumen/lumen-gate.conf"
printf '[Unit]\nAllowIsolate=yes\nRequires=sysinit.target\n' >"$units/services-stopped.target"
ln -s ../scheduler.service "$units/multi-user.target.wants/"
create_disk machine-checks.sh
boot_machine 2037-01-01 'cutting the power'
boot_machine 1970-01-02 'all checks have passed'
