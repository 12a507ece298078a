package supervisor

import (
	"context"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/manifest"
)

// StopStatus says whether Lumen may still stop an instance, which the normal scheduler may have started again.
type StopStatus uint8

// Behind an open gate, a stop is unconfirmed without a fresh view, and obsolete without an order.
const (
	StopValid StopStatus = iota
	StopUnconfirmed
	StopObsolete
)

// confirmStopOrder returns false if stop_command must not be repeated. The grant then closes, and the instance is observed.
// That does not apply to a replacement, which nothing would observe, or while a process of the grant lives, which its end would kill.
func (a *attempt) confirmStopOrder(ctx context.Context) bool {
	getStatus := a.supervisor.config.GetStopStatus
	if getStatus == nil || a.spec.Type != manifest.TypeExternal || a.grant.Instance.IsReplacement() {
		return true
	}
	if pids, err := a.tree.listMembers(); err != nil {
		return true
	} else if members, err := identifyMembers(pids, a.tree.contains); err != nil || len(members) > 0 {
		return true
	}
	status := getStatus(a.grant)
	for status == StopUnconfirmed && clock.Sleep(ctx, minStopRetryDelay) {
		status = getStatus(a.grant)
	}
	if status == StopObsolete {
		a.logger.Warn("stop_command is not repeated after a handover; the instance is left to the normal scheduler")
	}
	return status == StopValid
}
