package systemd_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/importer"
	"lumen.example/lumen.git/internal/manifest/importer/systemd"
)

const daemonSection = "[Service]\nExecStart=/bin/sleep infinity\n"

// host is a directory of units, which real systemd can boot in its own namespaces.
type host struct {
	t         *testing.T
	directory string
	pid       int
}

// newHost writes files below the unit directory. The content "-> TARGET" makes a link, and @ROOT@ is the host's directory.
func newHost(t *testing.T, files map[string]string) *host {
	t.Helper()
	t.Parallel()
	h := &host{t: t, directory: t.TempDir()}
	h.writeFiles(map[string]string{"sysinit.target": "[Unit]\nDefaultDependencies=no\n", "multi-user.target": "[Unit]\n", "../share/empty": ""})
	h.writeFiles(files)
	return h
}

func (h *host) checkError(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func (h *host) writeFiles(files map[string]string) {
	h.t.Helper()
	for name, content := range files {
		path := filepath.Join(h.directory, "etc", name)
		h.checkError(os.MkdirAll(filepath.Dir(path), 0o755))
		if target, isLink := strings.CutPrefix(strings.ReplaceAll(content, "@ROOT@", h.directory), "-> "); isLink {
			h.checkError(os.Symlink(target, path))
		} else {
			h.checkError(os.WriteFile(path, []byte(target), 0o755))
		}
	}
}

// importUnits is importManifest with the services by name.
func (h *host) importUnits(base string, units ...string) (map[string]manifest.Service, string) {
	h.t.Helper()
	declared, notes := h.importManifest(base, units...)
	services := map[string]manifest.Service{}
	for _, service := range declared.Services {
		services[service.Name] = service
	}
	return services, notes
}

// importManifest also returns the notes. It merges base unless that is empty.
func (h *host) importManifest(base string, units ...string) (*manifest.Manifest, string) {
	h.t.Helper()
	return h.importWithOptions(base, systemd.Options{Units: units, IsExternal: true})
}

func (h *host) importWithOptions(base string, options systemd.Options) (*manifest.Manifest, string) {
	h.t.Helper()
	options.Paths = []string{filepath.Join(h.directory, "etc")}
	imported, err := systemd.Import(options)
	h.checkError(err)
	if base != "" {
		h.writeFiles(map[string]string{"../base.yaml": base})
		base = filepath.Join(h.directory, "base.yaml")
	}
	declared, err := importer.BuildManifest(imported, base)
	h.checkError(err)
	var notes strings.Builder
	for _, note := range imported.Notes {
		notes.WriteString(note.String() + "\n")
	}
	return declared, notes.String()
}

// createCgroup returns a new cgroup, which is removed after the test.
func (h *host) createCgroup() *os.File {
	mounts, err := procfs.GetMounts()
	h.checkError(err)
	index := slices.IndexFunc(mounts, func(mount *procfs.MountInfo) bool { return mount.FSType == "cgroup2" })
	if index < 0 {
		h.t.Skip("booting systemd needs a cgroup2 mount")
	}
	path, err := os.MkdirTemp(mounts[index].MountPoint, "lumen-test-")
	if err != nil {
		h.t.Skipf("booting systemd needs root and a writable cgroup2 mount: %v", err)
	}
	cgroup, err := os.Open(path)
	h.checkError(err)
	h.t.Cleanup(func() {
		var directories []string
		h.checkError(filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() {
				directories = append(directories, path)
			}
			return err
		}))
		for _, directory := range slices.Backward(directories) {
			h.waitUntil("the removal of "+directory, func() bool { return os.Remove(directory) == nil })
		}
		h.checkError(cgroup.Close())
	})
	return cgroup
}

func (h *host) bootSystemd() {
	h.t.Helper()
	if _, err := exec.LookPath("systemd-run"); err != nil || testing.Short() {
		h.t.Skip("it boots systemd, which must be installed, and is slow")
	}
	boot := exec.CommandContext(h.t.Context(), "unshare", "--cgroup", "testdata/boot-systemd.sh", h.directory)
	boot.Stderr, boot.SysProcAttr = os.Stderr, &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWPID | syscall.CLONE_NEWNS | syscall.CLONE_NEWNET | syscall.CLONE_NEWIPC | syscall.CLONE_NEWUTS,
		UseCgroupFD: true, CgroupFD: int(h.createCgroup().Fd()),
	}
	if err := boot.Start(); err != nil {
		h.t.Skipf("booting systemd needs new namespaces: %v", err)
	}
	h.t.Cleanup(func() { _ = boot.Wait() }) // the context's end kills it
	h.pid = boot.Process.Pid
	// Until then, the namespace still has the host's /run, with the socket of the host's systemd.
	h.waitUntil("the start of systemd", func() bool {
		name, _ := os.ReadFile("/proc/" + strconv.Itoa(h.pid) + "/comm")
		return string(name) == "systemd\n"
	})
	h.waitUntil("the socket of systemd", func() bool { return h.buildCommand("systemctl", "show-environment").Run() == nil })
}

// cutPower returns once every process of the boot has ended.
func (h *host) cutPower() {
	h.t.Helper()
	h.checkError(syscall.Kill(h.pid, syscall.SIGKILL))
	h.waitUntil("the end of systemd", func() bool {
		_, err := os.Stat("/proc/" + strconv.Itoa(h.pid) + "/ns/mnt")
		state, _ := os.ReadFile("/proc/" + strconv.Itoa(h.pid) + "/status")
		return err != nil && strings.Contains(string(state), "zombie")
	})
}

func (h *host) buildEnterCommand() []string {
	return []string{"nsenter", "--target", strconv.Itoa(h.pid), "--all"}
}

func (h *host) buildCommand(arguments ...string) *exec.Cmd {
	command := slices.Concat(h.buildEnterCommand(), []string{"timeout", "60"}, arguments)
	return exec.CommandContext(h.t.Context(), command[0], command[1:]...)
}

func (h *host) runCommand(arguments ...string) {
	h.t.Helper()
	if output, err := h.buildCommand(arguments...).CombinedOutput(); err != nil {
		h.t.Fatalf("%q: %v\n%s", arguments, err, output)
	}
}

func (h *host) getState(unit string) string {
	output, _ := h.buildCommand("systemctl", "is-active", "--", unit).Output()
	return strings.TrimSpace(string(output))
}

func (h *host) checkStates(expected string, units ...string) {
	h.t.Helper()
	for _, unit := range units {
		if actual := h.getState(unit); actual != expected {
			h.t.Errorf("%s is %s, expected %s", unit, actual, expected)
		}
	}
}

func (h *host) waitForState(expected, unit string) {
	h.t.Helper()
	h.waitUntil(unit+" to be "+expected, func() bool { return h.getState(unit) == expected })
}

func (h *host) waitUntil(subject string, condition func() bool) {
	h.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			h.t.Fatalf("timeout while waiting for %s", subject)
		}
	}
}
