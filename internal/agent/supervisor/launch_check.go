package supervisor

import (
	"fmt"
	"path/filepath"

	"lumen.example/lumen.git/internal/base/region"
)

// CheckLaunches implements Inspector.
func (s *Supervisor) CheckLaunches() map[region.InstanceID]error {
	problems := map[region.InstanceID]error{}
	for instance := range s.getSpecs() {
		if err := s.newAttempt(s.newRecord(region.Grant{Instance: instance}, region.PhaseIdle)).checkCommands(); err != nil {
			problems[instance] = err
		}
	}
	return problems
}

func (a *attempt) checkCommands() error {
	for _, field := range []struct {
		name       string
		arguments  []string
		isRequired bool
	}{{"command", a.spec.Command, !a.isExternal()}, {"probe", a.spec.Probe.Command, false}, {"stop_command", a.spec.StopCommand, false}} {
		if field.isRequired || len(field.arguments) > 0 {
			if _, err := a.buildCommand(field.arguments); err != nil {
				return fmt.Errorf("%s: %w", field.name, err)
			}
		}
	}
	owner, err := a.getAccount()
	if config := &a.supervisor.config; err == nil && config.AgentDirectory != "" {
		// A launch opens the path from the agent's directory down.
		return checkSearchable(owner.credential, filepath.Join(config.Directory, "..", ".."))
	}
	return err
}
