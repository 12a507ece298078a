package probe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"syscall"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/manifest"
)

// History is what is known of an instance when its probes begin.
type History uint8

const (
	// MayBeReady is an instance that may have run for long. If its first round passes, no delay applies.
	MayBeReady History = iota
	// IsStarting is an instance that has not been ready since its grant.
	IsStarting
	// WasReady is an instance that has passed its delays, and its probes with once.
	WasReady
)

// A Sequence runs a tcp, http or grpc probe and those in its also, and keeps their progress through one start. It is not
// safe for concurrent use.
//
// Invariant: it passes no earlier than the kubelet's probes would, from the same answers (journal/kubelet-probes.md).
type Sequence struct {
	History History
	checks  []checkProgress // of the probe, and then of each in its also
}

type checkProgress struct {
	// The delay ends at delayEnd, and the successes count from successEnd. Each is clock.Never until it has begun.
	delayEnd, successEnd clock.Instant
	hasPassed            bool
	failureCount         int
}

var unstartedCheck = checkProgress{delayEnd: clock.Never, successEnd: clock.Never}

// Check runs one round. instance has the address and the port of the probes that declare none. A probe that the end of ctx
// interrupts changes no progress.
func (s *Sequence) Check(ctx context.Context, instance netip.AddrPort, settings *manifest.Probe) error {
	for len(s.checks) <= len(settings.Also) {
		progress := checkProgress{hasPassed: s.History == WasReady}
		if s.History == IsStarting {
			progress = unstartedCheck
		}
		s.checks = append(s.checks, progress)
	}
	var failure error
	hasRestarted := false
	for _, isOnce := range []bool{true, false} {
		isHeld := failure != nil
		for index := range s.checks {
			check, progress := settings, &s.checks[index]
			if index > 0 {
				check = &settings.Also[index-1]
			}
			if check.IsOnce != isOnce || isOnce && progress.hasPassed {
				continue
			}
			endpoint := netip.AddrPortFrom(cmp.Or(check.Address, instance.Addr()), cmp.Or(check.Port, settings.Port, instance.Port()))
			wasListening := progress.delayEnd != clock.Never
			err := progress.awaitDelay(ctx, endpoint, check)
			if err == nil && !isHeld {
				if err = checkOnce(ctx, endpoint, check); err == nil || ctx.Err() == nil {
					err = progress.noteResult(err, check, settings.FailureThreshold)
				}
			}
			if err != nil && ctx.Err() != nil {
				return cmp.Or(failure, err)
			}
			// A closed port is the only sign of a restart. The other containers of a pod that is still starting keep their progress.
			if failure = cmp.Or(failure, err); errors.Is(err, syscall.ECONNREFUSED) {
				hasRestarted, *progress = hasRestarted || wasListening && !isOnce, unstartedCheck
			}
		}
	}
	for index := range s.checks {
		if s.History == MayBeReady && failure != nil || hasRestarted && index > 0 && settings.Also[index-1].IsOnce {
			s.checks[index] = unstartedCheck
		}
	}
	s.History = IsStarting // it applies only to the first round
	return failure
}

// awaitDelay fails until initial_delay has passed.
func (p *checkProgress) awaitDelay(ctx context.Context, endpoint netip.AddrPort, check *manifest.Probe) error {
	if check.InitialDelay == 0 {
		return nil
	}
	if p.delayEnd == clock.Never {
		if err := CheckTCP(ctx, endpoint, check.Timeout); err != nil {
			return err
		}
		p.delayEnd = clock.Now().Add(check.InitialDelay)
	}
	if remaining := p.delayEnd.Sub(clock.Now()); remaining > 0 {
		return fmt.Errorf("%s listens, and %v of initial_delay remain", endpoint, remaining.Round(time.Second))
	}
	return nil
}

// noteResult applies success_duration, which begins again once failureThreshold failures have made the instance unready.
func (p *checkProgress) noteResult(failure error, check *manifest.Probe, failureThreshold int) error {
	now := clock.Now()
	if _, isSocketError := errors.AsType[syscall.Errno](failure); !isSocketError {
		p.delayEnd = min(p.delayEnd, now)
	}
	if failure != nil {
		if p.failureCount++; !p.hasPassed || p.failureCount >= failureThreshold {
			p.hasPassed, p.successEnd = false, clock.Never
		}
		return failure
	}
	p.failureCount, p.successEnd = 0, min(p.successEnd, now.Add(check.SuccessDuration))
	if p.hasPassed = now >= p.successEnd; !p.hasPassed {
		return fmt.Errorf("the probe passes, and %v of success_duration remain", p.successEnd.Sub(now).Round(time.Second))
	}
	return nil
}

func checkOnce(ctx context.Context, endpoint netip.AddrPort, check *manifest.Probe) error {
	switch {
	case check.Kind == manifest.ProbeGRPC:
		return CheckGRPC(ctx, endpoint, check.Timeout, check.Target)
	case check.Kind != manifest.ProbeHTTP:
		return CheckTCP(ctx, endpoint, check.Timeout)
	case check.UsesTLS || check.IsLikeKubelet || len(check.Headers) > 0:
		return CheckRequest(ctx, endpoint, check)
	default:
		return CheckHTTP(ctx, endpoint, check.Timeout, check.Target)
	}
}
