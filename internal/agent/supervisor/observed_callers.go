package supervisor

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"lumen.example/lumen.git/internal/base/region"
)

// unknownCallerID is that of a live process whose record is lost. No caller can have it, so none waits for that process.
const unknownCallerID = "\x00"

// observedCallers is the saved form of callerBindings. Losing its file costs only the probes of the callers that have passed the open gate.
type observedCallers struct {
	Version         int                                `json:"version"`
	BootID          region.BootID                      `json:"boot_id"`
	Callers         map[region.InstanceID]CallerRecord `json:"callers"`
	Passed          []CallerRecord                     `json:"passed,omitempty"`
	CalledTargets   []probeTarget                      `json:"called_targets,omitempty"`
	ScriptListeners []scriptListener                   `json:"script_listeners,omitempty"`
}

func (s *Supervisor) getObservedCallersPath() string {
	return filepath.Join(s.config.Directory, stateDirectoryName, "callers.json")
}

func (s *Supervisor) loadObservedCallers() {
	var saved observedCallers
	content, _ := os.ReadFile(s.getObservedCallersPath())
	if json.Unmarshal(content, &saved) != nil || saved.Version != recordVersion || saved.BootID != s.config.BootID || saved.Callers == nil {
		saved = observedCallers{Callers: map[region.InstanceID]CallerRecord{}}
	}
	for id, caller := range saved.Callers {
		if caller.Service == "" { // an earlier release kept callers by instance only
			caller.Service = s.getSpecs()[id].ServiceName
			saved.Callers[id], saved.Passed = caller, append(saved.Passed, caller)
		}
	}
	s.observedCallers = saved.Callers
	s.bindings = callerBindings{passed: saved.Passed, calledTargets: saved.CalledTargets, scriptListeners: saved.ScriptListeners}
}

// encodeObservedCallers takes the mutex.
func (s *Supervisor) encodeObservedCallers() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b := &s.bindings
	content, _ := json.Marshal(observedCallers{recordVersion, s.config.BootID, s.observedCallers, b.passed, b.calledTargets, b.scriptListeners}) // plain data
	return content
}

// writeObservedCallers saves each difference from written until the supervisor closes. Nothing waits for its disk.
func (s *Supervisor) writeObservedCallers(written []byte) {
	for {
		select {
		case <-s.hasObservedCallers:
		case <-s.ctx.Done():
			return
		}
		content := s.encodeObservedCallers()
		if bytes.Equal(content, written) {
			continue
		}
		if err := renameio.WriteFile(s.getObservedCallersPath(), content, fileMode); err == nil {
			written = content
		} else if s.ctx.Err() == nil {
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
	s.updateCallers(func() { s.bindings.passed = slices.DeleteFunc(s.bindings.passed, caller.isSameCaller) })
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
