package main

import (
	"os"
	"os/exec"
	"testing"
)

// The stub of systemctl reports every unit as active, and none as loaded. tests/regression/package/05 uses real systemd.
const missingDiskScript = `set -e
mount -t tmpfs tmpfs /etc; mount -t tmpfs tmpfs /var/lib
printf '#!/bin/sh\necho active\n' >/etc/systemctl; chmod +x /etc/systemctl; PATH=/etc:$PATH
print_status() { timeout $1 sh -c "$SCRIPT" sh agent >/dev/null && printf 0, || printf $?,; }
mount_disk() { mkdir -p /var/lib/lumen; mount -t tmpfs tmpfs /var/lib/lumen; }
print_status 30
mount_disk; mkdir /var/lib/lumen/agent; touch /var/lib/lumen/agent/key.pem; print_status 30
umount /var/lib/lumen; print_status 1
mount_disk; print_status 30`

func TestDirectoryIsAwaitedWhileItsLastFileSystemIsMissing(t *testing.T) {
	if exec.CommandContext(t.Context(), "unshare", "--mount", "true").Run() != nil {
		t.Skip("it needs a mount namespace")
	}
	command := exec.CommandContext(t.Context(), "unshare", "--mount", "--propagation", "private", "sh", "-c", missingDiskScript)
	command.Env = append(os.Environ(), "SCRIPT="+readFiles(t, "deploy/systemd/await-directory"))
	if output, err := command.CombinedOutput(); err != nil || string(output) != "0,0,124,0," {
		t.Errorf("exit statuses = %q (%v), expected a timeout only while the disk is unmounted", output, err)
	}
}
