package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/agent/fork"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/testsupport"
)

// describePriorities is a shell command that prints those of the process $1.
const describePriorities = `echo $(cut -d' ' -f19,41 /proc/$1/stat) $(ionice -p $1) $(cat /proc/$1/oom_score_adj)`

var lockedMemoryPattern = regexp.MustCompile(`VmLck:\s+[1-9]`)

func readPriorities(t *testing.T, pid int) (priorities string, hasLockedMemory bool) {
	output, err := exec.CommandContext(t.Context(), "sh", "-c", describePriorities, "sh", strconv.Itoa(pid)).Output()
	requireSuccess(t, err)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	requireSuccess(t, err)
	return strings.TrimSpace(string(output)), lockedMemoryPattern.Match(status)
}

// The test runs itself again with the priorities. Where the OOM score may not be lowered, a raised one stands for it.
// deploy/test/saturate-machine.sh shows their effect.
func TestOnlyTheStateHolderInheritsTheProtection(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	if os.Getenv("IS_PROTECTED") == "" {
		const protect = `renice --priority -1 $$ >/dev/null && ionice -c realtime -n 7 -p $$ || exit 77; chrt --rr --pid 1 $$; echo -1 >/proc/$$/oom_score_adj || echo 1 >/proc/$$/oom_score_adj; IS_PROTECTED=1 exec "$@"`
		command := exec.CommandContext(t.Context(), "sh", "-c", protect, "sh", os.Args[0], "-test.run", "^"+t.Name()+"$")
		output, err := command.CombinedOutput()
		if command.ProcessState.ExitCode() == 77 {
			t.Skipf("cannot raise a priority: %s", output)
		} else if err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	inherited := getProtection()
	inherited.HasNegativeOOMScore = true // this selects the vfork
	getProtection = func() fork.Protection { return inherited }
	protected, _ := readPriorities(t, os.Getpid())
	const unprotected = "0 0 none: prio 0 0"
	for _, serviceType := range []manifest.ServiceType{manifest.TypeDaemon, manifest.TypeOneshot} {
		spec := newShellSpec("set -- $$; " + describePriorities + " >command; " + idleScript)
		spec.Type, spec.Probe.Command = serviceType, []string{"sh", "-c", "set -- $$; " + describePriorities + " >probe"}
		spec.Probe.Interval = testTimeout
		m := launchOne(t, spec)
		if actual := m.readFile("command"); actual != unprotected || serviceType == manifest.TypeDaemon && m.readFile("probe") != unprotected {
			t.Errorf("the %s has the priorities %q, expected %q, also for its probe", serviceType, actual, unprotected)
		}
		if _, isLocked := readPriorities(t, m.openPIDFile("pid").pid); isLocked {
			t.Errorf("the memory of the %s is locked", serviceType)
		}
		marked, err := scanMarkers()
		requireSuccess(t, err)
		withNormalPolicy := strings.Replace(protected, " 2 ", " 0 ", 1)
		for pid, expected := range map[int]string{os.Getpid(): protected, marked[m.buildMarker(region.Grant{})][0]: withNormalPolicy} {
			waitUntil(t, fmt.Sprintf("the priorities %q and locked memory of process %d", expected, pid), func() bool {
				actual, isLocked := readPriorities(t, pid)
				return actual == expected && isLocked
			})
		}
	}
}
