package supervisor

import (
	"cmp"
	"errors"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Inspector tells an operator about the instances of a Runner. Its methods are safe for concurrent use.
type Inspector interface {
	// GetDiagnosis returns what this agent process has seen of the instance's failures.
	GetDiagnosis(region.InstanceID) Diagnosis
	// ReadLog returns a part of the instance's output.
	ReadLog(region.InstanceID, client.LogQuery) (client.LogChunk, error)
	// CheckLaunches returns, by instance, what would make a launch, an exec probe or a stop_command
	// fail now. It starts nothing, and its errors quote no command.
	CheckLaunches() map[region.InstanceID]error
}

// Diagnosis outlasts an attempt, since a crash loop is in its next attempt when the operator asks.
type Diagnosis struct {
	ProbeFailure error  // nil if the latest probe succeeded; may wrap a *probe.OutputError
	LastExit     string // empty until an attempt has ended
	LaunchWait   string // the file or process for which a launch in progress waits
}

var errUnknownStatus = errors.New("unknown exit status, because an earlier agent launched the process")

// GetDiagnosis implements Inspector.
func (s *Supervisor) GetDiagnosis(instance region.InstanceID) Diagnosis {
	s.diagnosisMutex.Lock()
	defer s.diagnosisMutex.Unlock()
	return s.diagnoses[instance]
}

func (a *attempt) updateDiagnosis(update func(*Diagnosis)) {
	s := a.supervisor
	s.diagnosisMutex.Lock()
	defer s.diagnosisMutex.Unlock()
	diagnosis := s.diagnoses[a.grant.Instance]
	update(&diagnosis)
	s.diagnoses[a.grant.Instance] = diagnosis
}

func (a *attempt) noteExit(description string) {
	a.updateDiagnosis(func(diagnosis *Diagnosis) { diagnosis.LastExit = description })
}

// describeExit says how the released main process ended.
func (a *attempt) describeExit(hasSucceeded bool) string {
	description := "exit status 0"
	if a.spec.Type == manifest.TypeGated {
		description = "an exit whose status only its own supervisor knows"
	} else if !hasSucceeded {
		description = cmp.Or(a.tree.exitError, errUnknownStatus).Error()
	}
	if a.record.KillAt != 0 {
		description += ", after the agent stopped it"
	}
	return description
}

// EmulationInspector is the Inspector of a Runner that starts no processes.
type EmulationInspector struct{}

// GetDiagnosis implements Inspector.
func (EmulationInspector) GetDiagnosis(region.InstanceID) Diagnosis { return Diagnosis{} }

// ReadLog implements Inspector.
func (EmulationInspector) ReadLog(region.InstanceID, client.LogQuery) (client.LogChunk, error) {
	return client.LogChunk{}, errors.New("the instance is emulated inside its agent, and has no output")
}

// CheckLaunches implements Inspector.
func (EmulationInspector) CheckLaunches() map[region.InstanceID]error { return nil }
