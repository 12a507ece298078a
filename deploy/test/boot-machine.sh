#!/usr/bin/env bash
# Boots a machine with the package twice under QEMU, with a power cut between, and runs machine-checks.sh in it.
# Run it as root; it needs qemu-system-x86 and e2fsprogs. The machine has no network device.
set -euo pipefail
image=${1:?usage: $0 IMAGE_DIRECTORY PACKAGE} package=${2:?usage: $0 IMAGE_DIRECTORY PACKAGE}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
root=$work_directory/root units=$work_directory/root/etc/systemd/system

cp -a "$image" "$root"
cp "$package" "$root/root/lumen.deb"
cp "$(dirname "$0")/machine-checks.sh" "$root/root/"
chroot "$root" dpkg -i /root/lumen.deb
printf '[Unit]\nIgnoreOnIsolate=yes\nSuccessAction=poweroff-immediate\nFailureAction=poweroff-immediate
[Service]\nExecStart=/bin/bash /root/machine-checks.sh\nStandardOutput=tty\n' >"$units/checks.service"
printf '[Service]\nExecStart=/bin/sleep infinity\n' >"$units/scheduler.service"
install -D -m 644 -t "$units/scheduler.service.d" "$root/usr/share/lumen/lumen-gate.conf"
printf '[Unit]\nAllowIsolate=yes\nRequires=sysinit.target\n' >"$units/services-stopped.target"
ln -s ../checks.service ../scheduler.service "$units/multi-user.target.wants/"
mke2fs -q -t ext4 -d "$root" "$work_directory/disk" 2G

# boot_machine DATE EXPECTED_LINE
boot_machine() {
  timeout 900 qemu-system-x86_64 -accel tcg -m 1024 -nic none -display none -serial stdio -no-reboot -rtc "base=$1" \
    -drive "file=$work_directory/disk,format=raw,if=virtio" -kernel "$root"/boot/vmlinuz-* -initrd "$work_directory/initrd" \
    -append 'root=/dev/vda rootfstype=ext4 rw console=ttyS0 quiet panic=-1 systemd.show_status=false systemd.getty_auto=no' </dev/null |
    tee "$work_directory/console"
  grep -q "$2" "$work_directory/console"
}
chroot "$root" mktirfs -m no -M no --include-modules=virtio_pci,virtio_blk,ext4 -o /root/initrd "$(ls "$root/lib/modules")"
mv "$root/root/initrd" "$work_directory/"
boot_machine 2037-01-01 'cutting the power'
boot_machine 1970-01-02 'all checks have passed'
