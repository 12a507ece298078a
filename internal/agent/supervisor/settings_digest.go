package supervisor

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/manifest"
)

// A main process carries a digest of the settings that judge it, in the soft RLIMIT_LOCKS that
// markMainProcess has freed. If both saved copies are lost, it shows whether the active plan has the same.
const (
	digestTag  = 0b10
	digestBits = tagShift
)

var errSettingsLost = errors.New("no probe can make it ready: the settings of its grant are lost, and the plan has others; stop and start it")

// computeDigest returns, for the probePort 0, the digest of the releases that omitted the probe's port.
func (s *Spec) computeDigest(probePort uint16) uint64 {
	text := fmt.Sprintf("%d %v %q %q %q %v", s.Port, s.Warmup, s.Probe.Kind, s.Probe.Target, s.Probe.Command, s.Probe.Running)
	if probePort != 0 {
		text += fmt.Sprint(" ", probePort)
	}
	return digestTag<<tagShift | hashText(text, digestBits)
}

// storeDigest does nothing for the digest 0, or if the marker of pid still needs RLIMIT_LOCKS.
func storeDigest(pid int, digest uint64) {
	var residentSet unix.Rlimit
	if digest != 0 && unix.Prlimit(pid, unix.RLIMIT_RSS, nil, &residentSet) == nil && residentSet.Cur>>tagShift == mainPIDTag {
		_ = unix.Prlimit(pid, unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: digest, Max: unix.RLIM_INFINITY}, nil) // as the read above
	}
}

// discardLaterSettings leaves an adopted process in the phase that the ledger has, if it was launched with other settings
// than those of a.spec. Their probe can then withdraw it, and never makes it ready.
// Without a digest, the first successful probe decides.
func (a *attempt) discardLaterSettings() {
	if a.tree.main == nil {
		return
	}
	var locks unix.Rlimit
	if unix.Prlimit(a.tree.main.pid, unix.RLIMIT_LOCKS, nil, &locks) != nil || locks.Cur>>tagShift != digestTag ||
		a.spec.Probe.Port != 0 && locks.Cur == a.spec.computeDigest(0) {
		base := a.supervisor.config.BaseGeneration // 0 in a plan of the first release
		if a.spec.HasChangedLaunch && !a.isExternal() && (base == 0 || a.grant.Generation < base) {
			a.record.IsProbeUnverified = true
		}
		return
	}
	if locks.Cur == a.spec.computeDigest(a.spec.Probe.Port) {
		return
	}
	a.probeSource = a.buildPlanProbe()
	a.hasSpec, a.spec.Probe, a.spec.Warmup = false, manifest.NewProbe(manifest.ProbeNotify), maxExtension
	a.record.TimeoutAt, a.record.WarmAt = 0, clock.Now().Add(a.spec.Warmup)
	a.updateDiagnosis(func(diagnosis *Diagnosis) { diagnosis.ProbeFailure = errSettingsLost })
	a.logger.Error("cannot judge an adopted instance", "error", errSettingsLost)
}
