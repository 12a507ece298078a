package supervisor

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// notifyTokenVariable holds a secret of one grant. Any user can copy a marker, but not another user's environment.
const notifyTokenVariable = "LUMEN_NOTIFY_TOKEN"

// A senderRule tells the processes of a grant from those that have copied its marker.
type senderRule struct {
	UserID     uint32 `json:"user_id"`
	MainPID    int    `json:"main_pid"`
	StartTicks uint64 `json:"start_ticks"`
	Token      string `json:"token"`
}

// admitsSender is true for every sender if the launch has recorded no token.
func (r senderRule) admitsSender(sender unix.Ucred) bool {
	return r.Token == "" || sender.Uid == r.UserID || r.descendsFromMain(int(sender.Pid)) ||
		slices.Contains(readEnvironment(int(sender.Pid)), notifyTokenVariable+"="+r.Token)
}

// descendsFromMain also accepts an orphan in the session of the main process.
func (r senderRule) descendsFromMain(pid int) bool {
	if main, err := readStat(r.MainPID); err != nil || main.Starttime != r.StartTicks {
		return false
	}
	for stat, err := readStat(pid); err == nil; stat, err = readStat(stat.PPID) {
		if stat.Session == r.MainPID {
			return true
		}
	}
	return false
}

func readEnvironment(pid int) []string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid)) // empty after an exit
	return strings.Split(string(content), "\x00")
}

// isPrivilegedUser reports whether a user can control the agent anyway.
func isPrivilegedUser(userID uint32) bool { return userID == 0 || int(userID) == os.Geteuid() }

// runsAsServiceUser reports whether the real user of pid is privileged or that of spec.
func runsAsServiceUser(pid int, spec Spec) bool {
	entry, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	status, err := entry.NewStatus()
	if userID, _ := parseID(status.UIDs[0]); err == nil && !isPrivilegedUser(userID) {
		owner, _ := lookUpAccount(spec.User) // an unknown user has no process
		return owner.credential != nil && owner.credential.Uid == userID
	}
	return err == nil
}
