# The QEMU machine of boot-machine.sh and power-off-machine.sh, which source this file with their arguments.
image=${1:?usage: $0 IMAGE_DIRECTORY PACKAGE} package=${2:?usage: $0 IMAGE_DIRECTORY PACKAGE}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
root=$work_directory/root units=$work_directory/root/etc/systemd/system

cp -a "$image" "$root"
cp "$package" "$root/root/lumen.deb"
chroot "$root" dpkg -i /root/lumen.deb
chroot "$root" mktirfs -m no -M no --include-modules=virtio_pci,virtio_blk,ext4 -o /root/initrd "$(ls "$root/lib/modules")"
mv "$root/root/initrd" "$work_directory/"

# create_disk SCRIPT: the machine runs SCRIPT in each boot, and loses its power when that ends.
create_disk() {
  cp "$(dirname "$0")/$1" "$root/root/checks.sh"
  printf '[Unit]\nDefaultDependencies=no\nAfter=basic.target\nIgnoreOnIsolate=yes\nSuccessAction=poweroff-immediate\nFailureAction=poweroff-immediate
[Service]\nExecStart=/bin/bash /root/checks.sh\nStandardOutput=tty\n' >"$units/checks.service"
  ln -s ../checks.service "$units/multi-user.target.wants/"
  mke2fs -q -t ext4 -d "$root" "$work_directory/disk" 2G
}

# boot_machine DATE EXPECTED_LINE [QEMU_ARGUMENT...]
# Without norandmaps, the emulator stalls a CPU for tens of seconds under memory pressure (journal/agent-protection.md).
boot_machine() {
  timeout 900 qemu-system-x86_64 -accel tcg -m 1024 -nic none -display none -serial stdio -no-reboot -rtc "base=$1" \
    -drive "file=$work_directory/disk,format=raw,if=virtio${drive_options:-}" -kernel "$root"/boot/vmlinuz-* -initrd "$work_directory/initrd" "${@:3}" \
    -append 'root=/dev/vda rootfstype=ext4 rw console=ttyS0 quiet norandmaps panic=-1 systemd.show_status=false systemd.getty_auto=no' </dev/null |
    tee "$work_directory/console"
  grep -q "$2" "$work_directory/console"
}
