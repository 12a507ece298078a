package supervisor

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
)

const (
	// maxScanPasses bounds a scan on a host where short-lived processes never cease.
	maxScanPasses = 4
	// killBatchSize bounds the descriptors that KillAll holds.
	killBatchSize = 512
	// killTimeout bounds the wait of KillAll for a process in uninterruptible sleep.
	killTimeout = time.Minute
)

// lastScan lets concurrent callers share one scan.
var lastScan struct {
	sync.Mutex
	startedAt clock.Instant
	pids      map[marker][]int
}

// scanMarkers returns the marked processes and zombies of the host, other than this process, from
// a scan of /proc that began after the call. The caller must not modify the result.
func scanMarkers() (map[marker][]int, error) {
	requestedAt := clock.Now()
	lastScan.Lock()
	defer lastScan.Unlock()
	if lastScan.startedAt > requestedAt {
		return lastScan.pids, nil
	}
	startedAt := clock.Now()
	marked := map[marker][]int{}
	var previous []int
	// A process that vanished between the listing and the read may have forked, so list again.
	for pass, isComplete := 0, false; !isComplete && pass < maxScanPasses; pass++ {
		pids, err := listProcesses()
		if err != nil {
			return nil, err
		}
		slices.Sort(pids)
		isComplete = true
		for _, pid := range pids {
			if _, isKnown := slices.BinarySearch(previous, pid); isKnown {
				continue
			}
			switch m, err := readMarker(pid); {
			case isGone(err):
				isComplete = false
			case err != nil:
				return nil, fmt.Errorf("read the resource limits of PID %d: %w", pid, err)
			case m != marker{} && pid != os.Getpid():
				marked[m] = append(marked[m], pid)
			}
		}
		previous = pids
	}
	lastScan.startedAt, lastScan.pids = startedAt, marked
	return marked, nil
}

// isCarriedBy reports whether pid has the marker m.
func (m marker) isCarriedBy(pid int) (bool, error) {
	actual, err := readMarker(pid)
	return actual == m, err
}

// KillAll sends SIGKILL to every process that agents with the given identities launched, under any
// boot ID, and returns when none is alive. Kill the agents first, or they may launch more.
func KillAll(identities ...string) error {
	isTarget := map[identityHash]bool{}
	for _, identity := range identities {
		isTarget[hashIdentity(identity)] = true
	}
	var previous map[int]marker
	for {
		marked, err := scanMarkers()
		if err != nil {
			return err
		}
		// An entry of the previous scan is now a zombie. Any other may have forked since the listing.
		current := map[int]marker{}
		var targets []int
		for m, pids := range marked {
			if !isTarget[m.identity] {
				continue
			}
			for _, pid := range pids {
				current[pid] = m
				if previous[pid] != m {
					targets = append(targets, pid)
				}
			}
		}
		if len(targets) == 0 {
			return nil
		}
		for batch := range slices.Chunk(targets, killBatchSize) {
			if err := killBatch(batch, current); err != nil {
				return err
			}
		}
		previous = current
	}
}

func killBatch(pids []int, markers map[int]marker) error {
	processes, err := openProcesses(pids, func(pid int) (bool, error) { return markers[pid].isCarriedBy(pid) })
	if err != nil {
		return err
	}
	defer closeProcesses(processes)
	signalProcesses(processes, unix.SIGKILL)
	timeout := time.After(killTimeout)
	for _, p := range processes {
		select {
		case <-p.exited:
		case <-timeout:
			return fmt.Errorf("PID %d is alive %s after SIGKILL", p.pid, killTimeout)
		}
	}
	return nil
}
