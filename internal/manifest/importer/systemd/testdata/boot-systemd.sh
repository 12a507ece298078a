#!/bin/sh
# Becomes systemd, with only the units of $1/etc. Run it as process 1 of new PID, mount, cgroup, network,
# IPC and UTS namespaces. Only $1 stays writable, and $1/share appears as /usr/share.
set -eu
[ $$ = 1 ]
mount --make-rprivate /
mount --bind "$1" "$1"
mount --bind "$1/etc" /etc/systemd/system
mount --bind "$1/share" /usr/share
for directory in /run /lib/systemd/system /lib/systemd/system-generators; do mount -t tmpfs tmpfs $directory; done
mkdir /run/dev
for device in null zero random urandom; do cp -a /dev/$device /run/dev/; done
mount --bind /run/dev /dev
mount -t proc proc /proc
mount --bind -o ro /proc/sys /proc/sys
mount -t sysfs -o ro sysfs /sys
mount -t cgroup2 cgroup2 /sys/fs/cgroup
mount -o remount,bind,ro /
exec env -i container=test /lib/systemd/systemd --system --unit=multi-user.target --log-target=null
