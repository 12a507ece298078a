package supervisor

import (
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/agent/fork"
)

// A childTable starts and reaps the children of this process. It makes the process a subreaper,
// so what an exited instance leaves behind is found among the children, without a scan of /proc.
type childTable struct {
	// mutex excludes reaping while a child is forked or children are listed: the kernel
	// may skip an entry of the list if another is removed meanwhile.
	mutex       sync.Mutex
	started     map[int]bool    // children that the holder of their handle reaps; the others are orphans
	programs    []*fork.Program // those that a child may still use
	isSubreaper bool            // false on a kernel without CONFIG_PROC_CHILDREN
}

// children is global because SIGCHLD and the subreaper attribute are.
var children = childTable{started: map[int]bool{}}

// initializeChildren checks the kernel's features and starts to reap orphans.
var initializeChildren = sync.OnceValue(func() error {
	pidfd, err := unix.PidfdOpen(os.Getpid(), 0)
	if err != nil {
		return fmt.Errorf("pidfd_open, which needs Linux 5.3: %w", err)
	}
	unix.Close(pidfd)
	if err := checkMarkerLimits(); err != nil {
		return err
	}
	fork.Initialize()
	slowMonitorThread()
	_, err = os.Stat("/proc/thread-self/children")
	children.isSubreaper = err == nil && unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == nil
	if children.isSubreaper {
		exits := make(chan os.Signal, 1)
		signal.Notify(exits, unix.SIGCHLD)
		go func() {
			for range exits {
				// After an error, the next SIGCHLD reaps what is left.
				_, _ = children.findOrphans(func(int) (bool, error) { return false, nil })
			}
		}()
	}
	return nil
})

// release ends the caller's ownership of a child, and returns nil if it exited with status 0.
// A child that still runs is reaped later, as an orphan.
func (t *childTable) release(pid int) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.started, pid)
	return reapChild(pid)
}

func reapChild(pid int) error {
	var status syscall.WaitStatus
	if reapedPID, _ := syscall.Wait4(pid, &status, unix.WNOHANG, nil); reapedPID != pid {
		return fmt.Errorf("process %d has not exited", pid)
	}
	return fork.ConvertWaitStatus(status)
}

// findOrphans returns the orphans that match, and reaps all that have exited. The result includes
// those just reaped, because their own children may have been reparented after the listing.
func (t *childTable) findOrphans(match func(pid int) (bool, error)) ([]int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pids, err := listChildren(os.Getpid())
	if err != nil {
		return nil, err
	}
	var matches []int
	for _, pid := range slices.DeleteFunc(pids, func(pid int) bool { return t.started[pid] }) {
		isMatch, err := match(pid)
		if err != nil && !isGone(err) {
			return nil, err
		}
		if isMatch {
			matches = append(matches, pid)
		}
		if isMatch || isReparented(pid) {
			_ = reapChild(pid)
		}
	}
	return matches, nil
}

// isReparented is false for a child that os/exec may have started, whose status is not ours to take.
func isReparented(pid int) bool {
	if sessionID := readSessionID(pid); sessionID != pid && sessionID != readSessionID(0) {
		return true
	}
	m, _ := readMarker(pid)
	return m != marker{}
}

// listChildren returns the children of all threads of pid.
func listChildren(pid int) ([]int, error) {
	threadIDs, err := listNumericEntries(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		return nil, err
	}
	var pids []int
	for _, threadID := range threadIDs {
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, threadID))
		if err != nil && !isGone(err) {
			return nil, err
		}
		pids = append(pids, parseNumbers(strings.Fields(string(content)))...)
	}
	return pids, nil
}

// listNumericEntries returns the numeric entries of a directory in /proc.
func listNumericEntries(path string) ([]int, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	return parseNumbers(names), err
}

func parseNumbers(names []string) []int {
	numbers := make([]int, 0, len(names))
	for _, name := range names {
		if number, err := strconv.Atoi(name); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}
