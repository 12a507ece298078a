#!/bin/sh
# The first process of a host: init.sh BOOT_ID DISK_IMAGE. It ends, and the host with it, when its standard input closes.
set -e
mount -t tmpfs tmpfs /run
mkdir /run/disk /run/units
echo "$1" >/run/boot_id
mount --bind /run/boot_id /proc/sys/kernel/random/boot_id
mount -o loop,noatime "$2" /run/disk
echo booted
# With SIGCHLD ignored, the kernel reaps the orphans.
exec env --ignore-signal=CHLD cat
