package supervisor

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/transport"
)

// unknownCallerID is that of a live process whose record is lost. No caller can have it, so none waits for that process.
const unknownCallerID = "\x00"

// observedCallers are the callers that have passed the open gate. Losing their file costs only their probes.
type observedCallers struct {
	Version int                                `json:"version"`
	BootID  region.BootID                      `json:"boot_id"`
	Callers map[region.InstanceID]CallerRecord `json:"callers"`
	Passed  []CallerRecord                     `json:"passed,omitempty"` // without those that are to expire
}

func (s *Supervisor) getObservedCallersPath() string {
	return filepath.Join(s.config.Directory, stateDirectoryName, "callers.json")
}

func (s *Supervisor) loadObservedCallers() (map[region.InstanceID]CallerRecord, []CallerRecord) {
	var saved observedCallers
	content, _ := os.ReadFile(s.getObservedCallersPath())
	if json.Unmarshal(content, &saved) != nil || saved.Version != recordVersion || saved.BootID != s.config.BootID || saved.Callers == nil {
		return map[region.InstanceID]CallerRecord{}, nil
	}
	for id, caller := range saved.Callers {
		if caller.Service == "" { // an earlier release kept callers by instance only
			caller.Service = s.getSpecs()[id].ServiceName
			saved.Callers[id], saved.Passed = caller, append(saved.Passed, caller)
		}
	}
	return saved.Callers, saved.Passed
}

// writeObservedCallers runs until the supervisor closes. Nothing waits for its disk.
func (s *Supervisor) writeObservedCallers() {
	for {
		select {
		case <-s.hasObservedCallers:
		case <-s.ctx.Done():
			return
		}
		s.mutex.Lock()
		passed := slices.DeleteFunc(slices.Clone(s.matching.passed), func(caller CallerRecord) bool { return s.matching.expiryTimes[caller] != 0 })
		content, _ := json.Marshal(observedCallers{recordVersion, s.config.BootID, s.observedCallers, passed}) // plain data
		s.mutex.Unlock()
		if err := renameio.WriteFile(s.getObservedCallersPath(), content, fileMode); err != nil {
			s.config.Logger.Warn("cannot save the addresses of callers", "error", err)
		}
	}
}

func (s *Supervisor) saveObservedCallers() {
	select {
	case s.hasObservedCallers <- struct{}{}:
	default:
	}
}

// NotePassedCaller implements GatedRunner.
func (s *Supervisor) NotePassedCaller(caller CallerRecord) {
	s.updateCallers(func() {
		for _, a := range s.attempts {
			if a.gated.latest.isSameCaller(caller) && !a.gated.isTracked {
				a.gated.exited.set()
				a.gated.restarted.set()
			}
		}
		for _, o := range s.observations {
			if o.attempt.gated.latest.isSameCaller(caller) {
				o.attempt.gated.hasLostReadiness = false // it starts again
			}
		}
		s.promoteCaller(caller)
	})
}

// ForgetCaller implements GatedRunner.
func (s *Supervisor) ForgetCaller(caller CallerRecord) {
	s.updateCallers(func() { s.matching.passed = slices.DeleteFunc(s.matching.passed, caller.isSameCaller) })
}

// ClaimAddress implements GatedRunner. An address that the host lacks belongs to one pod at a time, so its earlier holder has been
// deleted, and a probe would reach the new one (P5). Callers with disjoint ports may instead be two services of one guest.
func (s *Supervisor) ClaimAddress(caller CallerRecord) {
	if !caller.Address.IsValid() || caller.Address == s.config.Address || transport.MayHaveAddress(caller.Address) {
		s.claimDynamicPort(caller)
		return
	}
	ports := s.listCallerPorts(caller)
	isDisplaced := func(earlier CallerRecord) bool {
		if earlier.Address != caller.Address || earlier.isSameCaller(caller) {
			return false
		}
		earlierPorts := s.listCallerPorts(earlier)
		return len(ports) == 0 || len(earlierPorts) == 0 || slices.ContainsFunc(earlierPorts, func(port uint16) bool { return slices.Contains(ports, port) })
	}
	s.updateCallers(func() {
		s.matching.passed = slices.DeleteFunc(s.matching.passed, isDisplaced)
		for _, a := range s.attempts {
			if isDisplaced(a.gated.latest) && !a.gated.isTracked {
				a.gated.exited.set()
			}
		}
	})
}

// claimDynamicPort forgets the callers of other services at the same host address and port, unless the plan declares
// that port for them. A scheduler assigns such a port again only after its task has ended.
func (s *Supervisor) claimDynamicPort(caller CallerRecord) {
	if caller.Port == 0 {
		return
	}
	s.updateCallers(func() {
		s.matching.passed = slices.DeleteFunc(s.matching.passed, func(earlier CallerRecord) bool {
			return earlier.Port == caller.Port && !strings.EqualFold(earlier.Service, caller.Service) &&
				cmp.Or(earlier.Address, s.config.Address) == cmp.Or(caller.Address, s.config.Address) &&
				!slices.Contains(s.listCallerPorts(CallerRecord{Service: earlier.Service}), earlier.Port)
		})
	})
}

// listCallerPorts returns the ports at which caller may serve or be probed.
func (s *Supervisor) listCallerPorts(caller CallerRecord) []uint16 {
	ports := []uint16{caller.Port}
	for _, spec := range s.getSpecs() {
		if strings.EqualFold(spec.ServiceName, caller.Service) {
			ports = append(ports, cmp.Or(caller.Port, spec.Port), spec.Probe.Port)
		}
	}
	return slices.DeleteFunc(ports, func(port uint16) bool { return port == 0 })
}

// ListCallerIDs implements GatedRunner.
func (s *Supervisor) ListCallerIDs() map[region.InstanceID]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ids := map[region.InstanceID]string{}
	for instance, a := range s.attempts {
		if a.gated.callerID != "" || a.gated.isTracked {
			ids[instance] = cmp.Or(a.gated.callerID, unknownCallerID)
		}
	}
	return ids
}
