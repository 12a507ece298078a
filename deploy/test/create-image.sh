#!/usr/bin/env bash
# Creates the minimal Debian root directory that follow-guide.sh and boot-machine.sh start from. Run it as root.
# It has no name or time service, and no Lumen.
set -euo pipefail
mmdebstrap --variant=essential \
  --include=systemd,systemd-sysv,iproute2,busybox,openssh-server,linux-image-cloud-amd64,tiny-initramfs \
  bookworm "${1:?usage: $0 IMAGE_DIRECTORY}"
