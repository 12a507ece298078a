package supervisor

import (
	"context"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
)

// A member identifies a process without a descriptor, since an instance may have more processes than the agent has descriptors.
type member struct {
	pid        int
	startTicks uint64 // 0 if it was hidden
	traits     processTraits
}

// identifyMembers returns those of pids that are alive and pass verify.
func identifyMembers(pids []int, verify func(pid int) (bool, error)) (members []member, _ error) {
	for _, pid := range pids {
		m := member{pid: pid}
		p, err := openProcess(pid, func(pid int) (bool, error) {
			stat, err := readStat(pid)
			if m.startTicks, m.traits = stat.Starttime, readTraits(pid); err != nil && !isHidden(pid) {
				return false, err
			}
			return verify(pid)
		})
		if err != nil {
			return nil, err
		}
		if p != nil {
			p.close()
			members = append(members, m)
		}
	}
	return members, nil
}

// open returns nil if the process has exited.
func (m member) open() (*process, error) {
	return openProcess(m.pid, func(pid int) (bool, error) {
		stat, err := readStat(pid)
		if m.startTicks == 0 || err != nil && isHidden(pid) {
			return readTraits(pid) == m.traits, nil
		}
		return stat.Starttime == m.startTicks, err
	})
}

// sendSignals returns false if no descriptor was free for a process that may be alive.
func (m member) sendSignals(signals ...unix.Signal) (isDone bool) {
	p, err := m.open()
	if p != nil {
		defer p.close()
		for _, signal := range signals {
			p.sendSignal(signal)
		}
	}
	return err == nil
}

// awaitMembers returns the members from the first one that had not exited when ctx ended.
func awaitMembers(ctx context.Context, members []member) []member {
	for len(members) > 0 && ctx.Err() == nil {
		switch p, err := members[0].open(); {
		case err != nil:
			clock.Sleep(ctx, exitPollInterval)
		case p == nil:
			members = members[1:]
		default:
			waitForExits(ctx, []*process{p})
			p.close()
		}
	}
	return members
}
