package supervisor

import (
	"cmp"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/transport"
)

// unknownCallerID is that of a live process whose record is lost. No caller can have it, so none waits for that process.
const unknownCallerID = "\x00"

// observedCallers are the latest callers that have passed the open gate. Losing their file costs only their probes.
type observedCallers struct {
	Version int                                `json:"version"`
	BootID  region.BootID                      `json:"boot_id"`
	Callers map[region.InstanceID]CallerRecord `json:"callers"`
}

func (s *Supervisor) getObservedCallersPath() string {
	return filepath.Join(s.config.Directory, stateDirectoryName, "callers.json")
}

func (s *Supervisor) loadObservedCallers() map[region.InstanceID]CallerRecord {
	var saved observedCallers
	content, _ := os.ReadFile(s.getObservedCallersPath())
	if json.Unmarshal(content, &saved) != nil || saved.Version != recordVersion || saved.BootID != s.config.BootID || saved.Callers == nil {
		return map[region.InstanceID]CallerRecord{}
	}
	return saved.Callers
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
		content, _ := json.Marshal(observedCallers{recordVersion, s.config.BootID, s.observedCallers}) // plain data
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

// SetObservedCaller implements GatedRunner. It ends an untracked attempt of the instance, which would probe the former address.
func (s *Supervisor) SetObservedCaller(instance region.InstanceID, caller CallerRecord) {
	s.mutex.Lock()
	s.observedCallers[instance] = caller
	if a := s.attempts[instance]; a != nil && !a.gated.isTracked {
		a.gated.exited.set()
	}
	s.mutex.Unlock()
	s.restartObservations(instance)
}

// ClaimAddress implements GatedRunner. An address that the host lacks belongs to one pod at a time, so its
// earlier holder has been deleted, and a probe would reach the new one (P5).
func (s *Supervisor) ClaimAddress(caller CallerRecord) {
	if !caller.Address.IsValid() || caller.Address == s.config.Address || transport.MayHaveAddress(caller.Address) {
		return
	}
	var displaced []region.InstanceID
	s.mutex.Lock()
	for instance, earlier := range s.observedCallers {
		if earlier.Address == caller.Address && earlier.ID != caller.ID {
			delete(s.observedCallers, instance)
			displaced = append(displaced, instance)
		}
	}
	for _, a := range s.attempts {
		if a.gated.address == caller.Address && a.gated.callerID != caller.ID && !a.gated.isTracked {
			a.gated.exited.set()
		}
	}
	s.mutex.Unlock()
	if len(displaced) > 0 {
		s.restartObservations(displaced...)
	}
}

// restartObservations follows a change of the observed callers of instances.
func (s *Supervisor) restartObservations(instances ...region.InstanceID) {
	s.mutex.Lock()
	observed := slices.Collect(maps.Keys(s.observations))
	s.mutex.Unlock()
	s.saveObservedCallers()
	s.Observe(slices.DeleteFunc(slices.Clone(observed), func(id region.InstanceID) bool { return slices.Contains(instances, id) }))
	s.Observe(observed)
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
	for instance, caller := range s.observedCallers {
		ids[instance] = caller.ID
	}
	return ids
}
